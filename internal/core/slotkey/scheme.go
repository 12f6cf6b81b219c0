// Package slotkey has the keys with which holders open first hellos.
//
// A first hello is made from public data, so its holder can open it until some key is gone. It is therefore encrypted
// to its slot of five minutes. The holder derives each slot's key in advance, forgets the secret that they come from,
// and stores each key under the value that its lock has in that slot. See package lock, and journal/slot-keys.md.
package slotkey

import "lanternwick.org/wick/internal/core/claim"

// A Secret is the private half of a master. It gives the keys of all slots, so it must be gone when the first of them ends.
type Secret [32]byte

// A Capsule has a key of 32 bytes, encrypted to one slot of one master.
type Capsule [len(claim.Master{}) + 2*32]byte

// A Scheme is identity-based encryption, in which an identity is a slot. Members' routers use only Pairings.
// Each method takes milliseconds, and may be called from any goroutine.
type Scheme interface {
	// KeySize is the length of a slot's key.
	KeySize() int
	Master(*Secret) claim.Master
	// Derive appends the keys of so many slots.
	Derive(to []byte, s *Secret, from claim.Slot, count int) []byte
	// Seal fails for a master that is no usable key.
	Seal(m *claim.Master, s claim.Slot, content *[32]byte) (_ Capsule, ok bool)
	Open(key []byte, c *Capsule) (content [32]byte, ok bool)
}
