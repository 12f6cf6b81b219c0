package claim

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"filippo.io/edwards25519"
)

// Offsets in a Claim.
const (
	claimBlockKey   = 1
	claimVersion    = claimBlockKey + 32
	claimServingKey = claimVersion + 8
	claimSignature  = claimServingKey + 32
	// ClaimSize is the length of every claim.
	ClaimSize = claimSignature + ed25519.SignatureSize
)

// The kind is hashed into the address, so a door can never stand for a block.
const (
	kindBlock = 1
	kindDoor  = 2
)

// ErrForged is returned for anything whose signature or token does not hold.
var ErrForged = errors.New("signature or token does not match")

// Claim puts a serving key in charge of a block: kind, block key, version,
// serving key, and the block key's signature.
type Claim [ClaimSize]byte

// Hash identifies a claim or beacon, and breaks ties: the lower one wins.
type Hash [32]byte

// Sign makes a claim on the key's block. Use a fresh serving key each time.
func (k BlockKey) Sign(n Network, version uint64, serving ServingKey) Claim {
	return k.sign(n, kindBlock, version, serving)
}

// SignRanked is Sign for a claim with a given Rank. It draws serving keys until one gives that, which takes 256 on average.
func (k BlockKey) SignRanked(n Network, version uint64, rank byte, draw func() ServingKey) (Claim, ServingKey) {
	private := ed25519.NewKeyFromSeed(k[:])
	for {
		serving := draw()
		if c := signClaim(private, n, kindBlock, version, serving); c.Rank() == rank {
			return c, serving
		}
	}
}

func (k BlockKey) sign(n Network, kind byte, version uint64, serving ServingKey) Claim {
	return signClaim(ed25519.NewKeyFromSeed(k[:]), n, kind, version, serving)
}

func signClaim(private ed25519.PrivateKey, n Network, kind byte, version uint64, serving ServingKey) Claim {
	c := Claim{kind}
	copy(c[claimBlockKey:], private[ed25519.SeedSize:])
	binary.BigEndian.PutUint64(c[claimVersion:], version)
	copy(c[claimServingKey:], public(serving))
	copy(c[claimSignature:], ed25519.Sign(private, c.signed(n)))
	return c
}

func (c *Claim) signed(n Network) []byte { return join("wick claim 1", n[:], c[:claimSignature]) }
func (c *Claim) blockKey() []byte        { return c[claimBlockKey:claimVersion] }
func (c *Claim) servingKey() []byte      { return c[claimServingKey:claimSignature] }

func (c *Claim) knownKind() bool { return c[0] == kindBlock || c[0] == kindDoor }

// Verify reports whether the block's own key signed c for this network.
func (c *Claim) Verify(n Network) bool {
	return c.knownKind() && verify(c.blockKey(), c.signed(n), c[claimSignature:])
}

// Address returns the only block that c can be a claim on.
func (c *Claim) Address(n Network) Address { return n.address(c[0], c.blockKey()) }

// Door reports whether c belongs to a door.
func (c *Claim) Door() bool { return c[0] == kindDoor }

// Version returns the number by which claims on a block are ordered first.
func (c *Claim) Version() uint64 { return binary.BigEndian.Uint64(c[claimVersion:]) }

// Hash returns the claim's identity.
func (c *Claim) Hash() Hash { return sha256.Sum256(c[:]) }

// Rank is what the first byte of the hash makes of a tie: of two claims with one version, the higher rank wins.
func (c *Claim) Rank() byte { return ^c.Hash()[0] }

// Beats reports whether c wins over another claim on its block: higher
// version, then lower hash.
func (c *Claim) Beats(other *Claim) bool {
	return beats(c.Version(), other.Version(), c.Hash(), other.Hash())
}

func beats(number, otherNumber uint64, hash, otherHash Hash) bool {
	return cmp.Or(cmp.Compare(number, otherNumber), bytes.Compare(otherHash[:], hash[:])) > 0
}

// SessionKey returns the serving key in X25519 form.
func (c *Claim) SessionKey() ([32]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(c.servingKey())
	if err != nil {
		return [32]byte{}, errors.New("the claim's serving key is malformed")
	}
	return [32]byte(point.BytesMontgomery()), nil
}
