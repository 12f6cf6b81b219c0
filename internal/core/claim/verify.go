package claim

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// verify is the one rule for signatures: RFC 8032 with the cofactor, and no key
// of small order. Unlike the standard library's rule, it gives the same answer
// alone and in a Batch, so routers cannot disagree.
func verify(key, message, signature []byte) bool { return ed25519.Verify(key, message, signature) }

// A Batch verifies many claims and beacons in half the time.
type Batch struct {
	signatures *ed25519.BatchVerifier
	malformed  bool
}

// NewBatch makes room for a number of calls of Add.
func NewBatch(size int) *Batch {
	signatures := ed25519.NewBatchVerifierWithCapacity(2 * size)
	signatures.ForceNoPublicKeyExpansion() // each key is used once
	return &Batch{signatures: signatures}
}

// Add includes a claim and its beacon.
func (batch *Batch) Add(n Network, c *Claim, b *Beacon) {
	batch.malformed = batch.malformed || !c.knownKind()
	batch.signatures.Add(c.blockKey(), c.signed(n), c[claimSignature:])
	batch.signatures.Add(c.servingKey(), b.signed(c), b[beaconSignature:])
}

// Verify reports whether everything added would pass its own Verify. It uses
// the system's random source, but the answer does not depend on that.
func (batch *Batch) Verify() bool { return !batch.malformed && batch.signatures.VerifyBatchOnly(nil) }
