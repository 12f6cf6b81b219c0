package claim

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// verify is the one rule for signatures: RFC 8032 with the cofactor, and no key
// of small order. Unlike the standard library's rule, it gives the same answer
// alone and in a Batch, so routers cannot disagree.
func verify(key, message, signature []byte) bool { return ed25519.Verify(key, message, signature) }

// Verifier does the costly checks, so that a simulator can share their results.
// It must not keep its arguments.
type Verifier interface {
	Signed(Network, *Record) bool
	Proves(b *Beacon, token Token, metric int) bool
}

// Signatures is the Verifier that computes every check.
type Signatures struct{}

// Signed reports whether both signatures of r hold.
func (Signatures) Signed(n Network, r *Record) bool {
	return r.Claim.Verify(n) && r.Beacon.Verify(&r.Claim, r.Masters)
}

// Proves reports whether token is b's token for metric.
func (Signatures) Proves(b *Beacon, token Token, metric int) bool { return b.Proves(token, metric) }

// Signed asks v about each record. Signatures checks them as one Batch, and one
// by one only if there is a forgery among them.
func Signed(v Verifier, n Network, records []*Record) []bool {
	all := false
	if _, computes := v.(Signatures); computes && len(records) > 1 {
		batch := NewBatch(len(records))
		for _, r := range records {
			batch.Add(n, r)
		}
		all = batch.Verify()
	}
	signed := make([]bool, len(records))
	for i, r := range records {
		signed[i] = all || v.Signed(n, r)
	}
	return signed
}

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

// Add includes a record.
func (batch *Batch) Add(n Network, r *Record) {
	c, b := &r.Claim, &r.Beacon
	batch.malformed = batch.malformed || !c.knownKind()
	batch.signatures.Add(c.blockKey(), c.signed(n), c[claimSignature:])
	batch.signatures.Add(c.servingKey(), b.signed(c, r.Masters), b.signature())
}

// Verify reports whether everything added would pass its own Verify. It uses
// the system's random source, but the answer does not depend on that.
func (batch *Batch) Verify() bool { return !batch.malformed && batch.signatures.VerifyBatchOnly(nil) }
