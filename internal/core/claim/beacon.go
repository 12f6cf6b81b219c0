package claim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
)

// MaxHeralds is how many heralds a beacon has room for.
const MaxHeralds = 4

// SaltSize is the length of the random salt that makes each beacon unique.
const SaltSize = 12

// Offsets in a Beacon.
const (
	beaconSalt        = 4
	beaconCheckpoints = beaconSalt + SaltSize
	beaconPlan        = beaconCheckpoints + len(checkpoints)*TokenSize
	beaconSignature   = beaconPlan + planSize
	// BeaconSize is the length of every beacon.
	BeaconSize = beaconSignature + ed25519.SignatureSize
)

// Offsets in a sealed Plan.
const (
	planPool    = 1
	planSigner  = planPool + 3
	planHeralds = planSigner + 8
	planSize    = planHeralds + MaxHeralds*AddressSize
)

// Beacon starts a generation of routes under one claim: sequence number, salt,
// commitments to the token chain, the sealed Plan, and the serving key's signature.
type Beacon [BeaconSize]byte

// Plan is the part of a beacon that only holders of the serving key can read.
type Plan struct {
	Heralds []Address // at most MaxHeralds; none when the owner originates
	Pool    int       // how many doors they were drawn from
	Signer  [8]byte   // tells apart the routers that hold the claim
}

// Origin is what a router needs to originate a block.
type Origin struct {
	Claim  Claim
	Beacon Beacon
	Metric int // the beacon's starting height
	Token  Token
}

// Beacon signs a beacon under c.
func (k ServingKey) Beacon(c *Claim, sequence uint32, salt [SaltSize]byte, plan Plan) Beacon {
	var b Beacon
	binary.BigEndian.PutUint32(b[:], sequence)
	copy(b[beaconSalt:], salt[:])

	token, _ := k.chainStart(&b)
	at := 0
	for i, checkpoint := range checkpoints {
		token, at = b.Advance(token, at, checkpoint), checkpoint
		commitment := b.commit(token)
		copy(b[beaconCheckpoints+i*TokenSize:], commitment[:])
	}

	sealed := b[beaconPlan:beaconSignature]
	binary.BigEndian.PutUint32(sealed, uint32(len(plan.Heralds))<<24|uint32(min(plan.Pool, 1<<24-1)))
	copy(sealed[planSigner:], plan.Signer[:])
	for i, herald := range plan.Heralds {
		copy(sealed[planHeralds+i*AddressSize:], herald[:])
	}
	k.cryptPlan(&b, sealed)

	copy(b[beaconSignature:], sign(k, b.signed(c)))
	return b
}

// Plan unseals a verified beacon of k's claim.
func (k ServingKey) Plan(b *Beacon) Plan {
	raw := [planSize]byte(b[beaconPlan:beaconSignature])
	k.cryptPlan(b, raw[:])
	plan := Plan{Pool: int(binary.BigEndian.Uint32(raw[:]) & (1<<24 - 1)), Signer: [8]byte(raw[planSigner:])}
	for i := range min(int(raw[0]), MaxHeralds) {
		plan.Heralds = append(plan.Heralds, Address(raw[planHeralds+i*AddressSize:]))
	}
	return plan
}

// cryptPlan needs no tag: the key is unique to the beacon, which is signed.
func (k ServingKey) cryptPlan(b *Beacon, plan []byte) {
	key := Derive(k, "wick plan 1", b[:beaconCheckpoints])
	stream, err := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize))
	if err != nil {
		panic(err) // only for a key or nonce of the wrong length
	}
	stream.XORKeyStream(plan, plan)
}

func (k ServingKey) chainStart(b *Beacon) (seed Token, height int) {
	secret := Derive(k, "wick chain 1", b[:beaconCheckpoints])
	return Token(secret[:]), int(secret[TokenSize])
}

// Origin returns the route that b's heralds start from. Its height is a secret
// number below 256, so that no metric means "origin". Doors have nothing to
// hide and start at 0.
func (k ServingKey) Origin(c *Claim, b *Beacon) Origin {
	seed, height := k.chainStart(b)
	if c.Door() {
		height = 0
	}
	return Origin{Claim: *c, Beacon: *b, Metric: height, Token: b.Advance(seed, 0, height)}
}

// NewDoor derives a door from a secret, the same way at every start.
func NewDoor(n Network, secret [32]byte) (Origin, ServingKey) {
	serving := ServingKey(Derive(secret, "wick door serving key 1"))
	c := BlockKey(Derive(secret, "wick door key 1")).sign(n, kindDoor, 1, serving)
	salt := Derive(secret, "wick door salt 1")
	b := serving.Beacon(&c, 1, [SaltSize]byte(salt[:]), Plan{})
	return serving.Origin(&c, &b), serving
}

func (b *Beacon) signed(c *Claim) []byte { return join("wick beacon 1", c[:], b[:beaconSignature]) }

// Verify reports whether c's serving key signed b for c.
func (b *Beacon) Verify(c *Claim) bool {
	return verify(c.servingKey(), b.signed(c), b[beaconSignature:])
}

// Sequence returns the number that a holder raises with each new beacon.
func (b *Beacon) Sequence() uint32 { return binary.BigEndian.Uint32(b[:]) }

// Hash returns the beacon's identity.
func (b *Beacon) Hash() Hash { return sha256.Sum256(b[:]) }

// Beats reports whether b wins over another beacon of its claim: higher
// sequence number, then lower hash.
func (b *Beacon) Beats(other *Beacon) bool {
	return beats(uint64(b.Sequence()), uint64(other.Sequence()), b.Hash(), other.Hash())
}

// Chain returns what Advance needs of b, for tables that keep beacons on disk.
func (b *Beacon) Chain() Chain { return Chain(b[beaconSalt:]) }
