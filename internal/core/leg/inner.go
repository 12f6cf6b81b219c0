package leg

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// MaxInner is how many inner gates' signatures may follow a hello. Two holders may disagree on what has been revoked.
const MaxInner = 2

const signatureSize = len(claim.Signature{})

// SignInner returns a hello, followed by its signatures for inner gates. The first gate's is then made over all of that.
func (w *Wish) SignInner(hello []byte, keys ...claim.Signer) []byte {
	signed := slices.Clip(hello)
	for _, key := range keys {
		signature := SignHello(key, hello)
		signed = append(signed, signature[:]...)
	}
	w.Inner = byte(len(keys))
	return signed
}

// BareHello undoes SignInner.
func BareHello(inner byte, signed []byte) []byte {
	return signed[:max(len(signed)-int(min(inner, MaxInner))*signatureSize, 0)]
}

// InnerAdmits reports whether t has no inner gate, or the hello has its signature.
func (t *Tether) InnerAdmits(inner byte, signed []byte) bool {
	if t.KeyList == "" {
		return true
	}
	hello := BareHello(inner, signed)
	for signature := range slices.Chunk(signed[len(hello):], signatureSize) {
		if len(signature) == signatureSize && t.Inner.Signed(claim.Signature(signature), gateLabel, hello) {
			return true
		}
	}
	return false
}

// weight is how much of a door's room t takes.
func (t *Tether) weight() int { return 1 + len(t.KeyList)>>10 }
