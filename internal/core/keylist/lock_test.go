package keylist

import (
	"math/rand/v2"
	"testing"
)

func TestALockOpensForEachOfItsLinksAndNoOther(t *testing.T) {
	for _, count := range []int{1, places, places + 1, MaxLinks} {
		random, openers := rand.NewChaCha8([32]byte{1}), make([]Opener, count+1)
		for i := range openers {
			_, _ = random.Read(openers[i][:])
		}
		lock, key := NewLock(random, [32]byte{2}, openers[:count])
		if len(lock)%(places*len(Key{})) != 0 {
			t.Errorf("a lock for %d links has %d bytes", count, len(lock))
		}
		for i, o := range openers {
			if got, ok := o.Unlock([32]byte{2}, lock); ok != (i < count) || ok && got != key {
				t.Fatalf("link %d of %d finds a place (%v), or another key", i, count, ok)
			}
		}
		if _, ok := openers[0].Unlock([32]byte{3}, lock[:len(lock)-1]); ok {
			t.Error("a link has the same tag in another answer")
		}
	}
}

func BenchmarkALock(b *testing.B) {
	random, openers := rand.NewChaCha8([32]byte{}), make([]Opener, 10)
	for b.Loop() {
		NewLock(random, [32]byte{}, openers)
	}
}
