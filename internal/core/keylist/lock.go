package keylist

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"slices"
)

// A lock is a list for one answer. It has a new key, which is wrapped for each good link, so that a visitor who has not
// yet shown a link can read the answer only with such a one. Each place is a tag, by which its link finds it, and the wrapped key.

// LockKey opens an answer.
type LockKey [12]byte

const tagSize = len(Key{}) - len(LockKey{})

// place returns a link's place in a lock whose key is zeros. The salt is the secret of the answer's channel.
func (o Opener) place(salt [32]byte) Key {
	sum := sha256.Sum256(slices.Concat([]byte("wick lock 1\x00"), o[:], salt[:]))
	return Key(sum[:])
}

// NewLock returns a lock and its key. Like a list, it has a multiple of 256 places, and none shows which are in use.
func NewLock(random io.Reader, salt [32]byte, openers []Opener) (lock []byte, key LockKey) {
	_, _ = random.Read(key[:])
	all := make([]Key, max(1, (len(openers)+places-1)/places)*places)
	for i := range all {
		_, _ = random.Read(all[i][:])
	}
	for i, o := range openers {
		all[i] = o.place(salt)
		subtle.XORBytes(all[i][tagSize:], all[i][tagSize:], key[:])
	}
	slices.SortFunc(all, func(a, b Key) int { return bytes.Compare(a[:], b[:]) })
	for _, place := range all {
		lock = append(lock, place[:]...)
	}
	return lock, key
}

// Unlock returns the key of a lock, if that has a place for the link.
func (o Opener) Unlock(salt [32]byte, lock []byte) (key LockKey, ok bool) {
	own := o.place(salt)
	for place := range slices.Chunk(lock, len(own)) {
		if len(place) == len(own) && bytes.HasPrefix(place, own[:tagSize]) {
			subtle.XORBytes(key[:], place[tagSize:], own[tagSize:])
			ok = true
		}
	}
	return key, ok
}
