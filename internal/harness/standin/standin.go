// Package standin replaces the pairings in tests and simulations, where they would take most of the time.
package standin

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/slotkey"
)

// Scheme has the masters and capsules of slotkey.Pairings in size, and a capsule opens only with its slot's key.
// But keys follow from the master, so it hides nothing from code that knows this. They are also shorter, to spare a large mesh's memory.
type Scheme struct{}

const keySize = 4

// KeySize implements slotkey.Scheme.
func (Scheme) KeySize() int { return keySize }

// Master implements slotkey.Scheme.
func (Scheme) Master(s *slotkey.Secret) (m claim.Master) {
	for at, sum := 0, [32]byte(*s); at < len(m); at += len(sum) {
		sum = sha256.Sum256(sum[:])
		copy(m[at:], sum[:])
	}
	return m
}

func key(m *claim.Master, s claim.Slot) uint32 { return binary.BigEndian.Uint32(m[:]) + uint32(s) }

// Derive implements slotkey.Scheme.
func (scheme Scheme) Derive(to []byte, s *slotkey.Secret, from claim.Slot, count int) []byte {
	m := scheme.Master(s)
	for i := range claim.Slot(count) {
		to = binary.BigEndian.AppendUint32(to, key(&m, from+i))
	}
	return to
}

// A capsule is a hash of its content, the content under a pad from that hash and the key, and zeros.
func pad(key []byte, c *slotkey.Capsule) []byte {
	sum := sha256.Sum256(append(c[:32:32], key...))
	return sum[:]
}

// Seal implements slotkey.Scheme.
func (Scheme) Seal(m *claim.Master, s claim.Slot, content *[32]byte) (c slotkey.Capsule, ok bool) {
	*(*[32]byte)(c[:]) = sha256.Sum256(content[:])
	subtle.XORBytes(c[32:], content[:], pad(binary.BigEndian.AppendUint32(nil, key(m, s)), &c))
	return c, *m != claim.Master{}
}

// Open implements slotkey.Scheme.
func (Scheme) Open(key []byte, c *slotkey.Capsule) (content [32]byte, ok bool) {
	subtle.XORBytes(content[:], c[32:], pad(key, c))
	return content, sha256.Sum256(content[:]) == [32]byte(c[:])
}
