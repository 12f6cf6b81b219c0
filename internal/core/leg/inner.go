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

// keyLists has one copy of each list among a guest's tethers, since all of a block's have the same.
type keyLists map[string]*sharedList

type sharedList struct {
	list    string
	tethers int
}

// add has t use the one copy, and returns how much more of a door's room that takes.
func (k *keyLists) add(t *Tether) (weight int) {
	if t.KeyList == "" {
		return 1
	}
	shared := (*k)[t.KeyList]
	if shared == nil {
		if *k == nil {
			*k = keyLists{}
		}
		shared, weight = &sharedList{list: t.KeyList}, listWeight(t.KeyList)
		(*k)[shared.list] = shared
	}
	t.KeyList = shared.list
	shared.tethers++
	return 1 + weight
}

// remove undoes add, and returns how much room that frees.
func (k keyLists) remove(t *Tether) (weight int) {
	if shared := k[t.KeyList]; shared != nil {
		if shared.tethers--; shared.tethers == 0 {
			delete(k, shared.list)
			weight = listWeight(shared.list)
		}
	}
	return 1 + weight
}

func listWeight(list string) int { return len(list) >> 10 }
