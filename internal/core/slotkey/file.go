package slotkey

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/lock"
)

// A file has one term of one claim: a header, the master's secret, and then a key for each slot from header.From on.
// The secret is wrapped under the lock's value for header.First, and each key under that for its own slot. What is spent becomes zeros.

const magic = "wick slot keys\x00\x01"

// holderName stands for a claim's serving key.
type holderName [16]byte

func nameOf(serving claim.ServingKey) holderName {
	name := claim.Derive(serving, "wick slot keys' name 1")
	return holderName(name[:])
}

// label says which keys a file has.
type label struct {
	Holder holderName
	Master claim.Master
	// First is the earliest slot that a hello can name: the term's first, or that in which its master was drawn.
	First, End claim.Slot
}

func (l *label) digest() [32]byte { return sha256.Sum256(slices.Concat(l.Holder[:], l.Master[:])) }

func (l *label) fileName() string {
	digest := l.digest()
	return hex.EncodeToString(digest[:12])
}

// wrapName differs for each term, and between its secret and its keys.
func (l *label) wrapName(kind byte) [24]byte {
	digest := l.digest()
	digest[0] = kind
	return [24]byte(digest[:])
}

type header struct {
	Magic [len(magic)]byte
	label
	Lock  lock.ID  // zeros for the lock that everybody knows, which only Unlocked uses
	Check [16]byte // the lock's, at End
	From  claim.Slot
}

var headerSize = len(fixed.Append(nil, &header{}))

// secrets are a term's in the clear. Each has one owner, who wipes it.
type secrets struct {
	secret Secret // zeros for none
	from   claim.Slot
	keys   []byte // one for each slot, starting with from
}

func (s *secrets) wipe() {
	clear(s.keys)
	*s = secrets{}
}

func (s *secrets) until(keySize int) claim.Slot { return s.from + claim.Slot(len(s.keys)/keySize) }

// add appends the next keys, and leaves no copy of the earlier ones behind.
func (s *secrets) add(keys []byte) {
	before := s.keys
	if s.keys = append(s.keys, keys...); cap(s.keys) != cap(before) {
		clear(before)
	}
}

// forget wipes the keys of the slots before one.
func (s *secrets) forget(before claim.Slot, keySize int) {
	if before > s.from {
		spent := int(min(before, s.until(keySize))-s.from) * keySize
		clear(s.keys[:spent])
		s.from, s.keys = before, s.keys[spent:]
	}
}

// upTo returns a copy that has no key from some slot on.
func (s *secrets) upTo(end claim.Slot, keySize int) secrets {
	count := min(max(end, s.from), s.until(keySize)) - s.from
	return secrets{s.secret, s.from, slices.Clone(s.keys[:int(count)*keySize])}
}

// toggle wraps secrets that are in the clear, or unwraps them. It drops what the lock has passed.
func (s *secrets) toggle(l *label, under lock.Lock, keySize int) {
	if under.At > l.First {
		s.secret = Secret{}
	} else if s.secret != (Secret{}) {
		under.MoveTo(l.First)
		under.Wrap(l.wrapName('s'), s.secret[:])
	}
	s.forget(max(under.At, l.First), keySize)
	slot, name := s.from, l.wrapName('k')
	for key := range slices.Chunk(s.keys, keySize) {
		under.MoveTo(slot)
		under.Wrap(name, key)
		slot++
	}
	under = lock.Lock{}
}

// encode returns the file of some secrets, which it leaves as they are.
func encode(l *label, plain *secrets, under *lock.Lock, keySize int) []byte {
	s := plain.upTo(l.End, keySize)
	s.toggle(l, *under, keySize)
	h := header{[len(magic)]byte([]byte(magic)), *l, under.ID, under.Check(l.End), min(s.from, l.End)}
	return slices.Concat(fixed.Append(nil, &h), s.secret[:], s.keys)
}

// decode returns a file's secrets, which are still wrapped and point into it. Damage to those costs only round trips.
func decode(content []byte, keySize int) (h header, wrapped secrets, ok bool) {
	rest, ok := fixed.Cut(content, &h)
	if !ok || string(h.Magic[:]) != magic || h.First > h.From || h.From > h.End || h.End-h.First > lock.Lasts+1 || len(rest) < len(Secret{}) {
		return h, wrapped, false
	}
	wrapped.secret = Secret(rest)
	rest = rest[len(Secret{}):]
	wrapped.from, wrapped.keys = h.From, rest[:min(len(rest)/keySize, int(h.End-h.From))*keySize]
	return h, wrapped, true
}

// Unlocked returns the name and content of a file whose keys no lock protects, and that a router wraps as soon as it has drawn one.
// A router never writes such a file. It lets a lab start a mesh as if friends had just given every lock back.
func Unlocked(scheme Scheme, serving claim.ServingKey, t claim.Term, from claim.Slot, keys []byte) (name string, content []byte) {
	l := &label{nameOf(serving), t.Master, from, t.End}
	return l.fileName(), encode(l, &secrets{from: from, keys: keys}, &lock.Lock{At: from}, scheme.KeySize())
}
