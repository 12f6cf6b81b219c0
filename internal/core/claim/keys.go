package claim

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
)

// BlockKey is the secret that a block's address comes from. It only signs
// claims, so it may stay offline.
type BlockKey [32]byte

// ServingKey is the secret of one claim. It signs beacons and opens sessions.
type ServingKey [32]byte

// Derive returns an independent secret for one purpose (HKDF-SHA-256).
func Derive(secret [32]byte, label string, context ...[]byte) [32]byte {
	key, err := hkdf.Expand(sha256.New, secret[:], string(join(label, context...)), 32)
	if err != nil {
		panic(err) // only for lengths that HKDF cannot produce
	}
	return [32]byte(key)
}

func public(seed [32]byte) []byte { return ed25519.NewKeyFromSeed(seed[:])[32:] }

func sign(seed [32]byte, message []byte) []byte {
	return ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), message)
}

// Address returns the key's block in a network.
func (k BlockKey) Address(n Network) Address { return n.address(kindBlock, public(k)) }

// Serves reports whether c puts k in charge.
func (k ServingKey) Serves(c *Claim) bool { return [32]byte(public(k)) == [32]byte(c.servingKey()) }

// SessionSecret returns the X25519 secret that matches Claim.SessionKey.
func (k ServingKey) SessionSecret() [32]byte {
	sum := sha512.Sum512(k[:])
	return [32]byte(sum[:32])
}
