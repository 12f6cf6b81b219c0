// Package keylist keeps a revoked link from passing a herald.
//
// All of a block's links share its secret, and so pass its gate. Once it has revoked one, its tethers get an inner gate too.
// The key of that is wrapped for each good link in a list of a fixed length, which heralds give to any reader who lacks it.
// All good readers then sign with the same key, so nothing that a door sees or records depends on the link that was used.
package keylist

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/scrypt"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

const (
	// A list has a multiple of this many places.
	places = 256
	// MaxLinks is the most that a list has places for. It then still fits in a record.
	MaxLinks = 3 * places
)

// Key opens an inner gate.
type Key [16]byte

// NewKey returns the key of a claim that has revoked these links. Holders who agree on those have the same.
func NewKey(serving claim.ServingKey, revoked []claim.Pass) Key {
	sum := claim.Derive(serving, "wick inner key 1", sorted(revoked, func(p claim.Pass) []byte { return p[:] })...)
	return Key(sum[:])
}

// Signer returns the inner gate that goes with one of a block's gates.
func (k Key) Signer(purpose string, c *claim.Claim) claim.Signer {
	return claim.Secret(k).Signer(purpose, c)
}

func (k Key) check(salt [16]byte) [16]byte {
	sum := claim.Derive([32]byte(append(k[:], salt[:]...)), "wick key check 1")
	return [16]byte(sum[:])
}

// Opener is a link's key to lists.
type Opener [32]byte

// OpenerOf takes a millisecond or two. A pass has only 64 bits, and a revoked reader can try guesses on a list.
func OpenerOf(link claim.Link) Opener {
	gate := link.Secret.Gate()
	key, err := scrypt.Key(link.Pass[:], append([]byte("wick opener 1"), gate[:]...), 512, 8, 1, len(Opener{}))
	if err != nil {
		panic(err) // only for other parameters
	}
	return Opener(key)
}

// A Maker makes openers. A simulator of many routers has a quicker one than OpenerOf, for which nil stands.
type Maker func(claim.Link) Opener

// Of returns a link's opener.
func (m Maker) Of(link claim.Link) Opener {
	if m == nil {
		return OpenerOf(link)
	}
	return m(link)
}

// wrap also unwraps.
func (o Opener) wrap(salt [16]byte) func(Key) Key {
	pad := claim.Derive(o, "wick key pad 1", salt[:])
	return func(k Key) Key {
		subtle.XORBytes(k[:], k[:], pad[:])
		return k
	}
}

// head starts a list. Its places follow in order, and then a signature.
type head struct{ Salt, Check [16]byte }

const (
	headSize  = 32
	listLabel = "wick key list 1"
)

// List wraps the key for each opener. The same arguments give the same list, so that a restart does not show,
// and any others give one that has nothing in common with it.
func (k Key) List(serving claim.ServingKey, secret claim.Secret, purpose string, openers []Opener) []byte {
	secret = secret.Gate()
	seed := claim.Derive(claim.Derive(serving, "wick list seed 1", k[:], secret[:], []byte(purpose)), "wick list seed 1",
		sorted(openers, func(o Opener) []byte { return o[:] })...)
	salt := claim.Derive(seed, "wick list salt 1")
	h := head{Salt: [16]byte(salt[:])}
	h.Check = k.check(h.Salt)
	var wrapped []Key
	for _, o := range openers {
		wrapped = append(wrapped, o.wrap(h.Salt)(k))
	}
	slices.SortFunc(wrapped, func(a, b Key) int { return bytes.Compare(a[:], b[:]) })
	for wrapped = slices.Compact(wrapped); len(wrapped) == 0 || len(wrapped)%places != 0; {
		noise := claim.Derive(seed, "wick list filler 1", binary.BigEndian.AppendUint16(nil, uint16(len(wrapped))))
		wrapped = append(wrapped, Key(noise[:]))
	}
	list := append(fixed.Append(nil, &h), slices.Concat(sorted(wrapped, func(w Key) []byte { return w[:] })...)...)
	// A door that could spoil some places would see which one a reader needs. The secret keeps a blinded tether's signer unknown.
	signature := claim.NewSigner(serving).Sign(listLabel, secret[:], list)
	return append(list, signature[:]...)
}

func sorted[T any](items []T, bytesOf func(T) []byte) (parts [][]byte) {
	for _, item := range items {
		parts = append(parts, bytesOf(item))
	}
	slices.SortFunc(parts, bytes.Compare)
	return parts
}

// Signed reports whether a record is a list that a holder of the claim has made.
func Signed(list []byte, c *claim.Claim, secret claim.Secret) bool {
	end, gate := len(list)-len(claim.Signature{}), secret.Gate()
	return end > headSize && (end-headSize)%(places*len(Key{})) == 0 &&
		c.Serving().Signed(claim.Signature(list[end:]), listLabel, gate[:], list[:end])
}

// Open returns the key in a list that is Signed, if that has a place for the link.
func (o Opener) Open(list []byte) (key Key, ok bool) {
	var h head
	body, _ := fixed.Cut(list[:len(list)-len(claim.Signature{})], &h)
	unwrap := o.wrap(h.Salt)
	for place := range slices.Chunk(body, len(Key{})) { // all of them, so that the time shows no place
		if k := unwrap(Key(place)); k.check(h.Salt) == h.Check {
			key, ok = k, true
		}
	}
	return key, ok
}
