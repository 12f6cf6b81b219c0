package slotkey

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

const someSlot claim.Slot = 6_000_000

var (
	scheme      Pairings
	someSecret  = &Secret{7}
	someContent = &[32]byte{1, 2, 3}
)

func someCapsule() (Capsule, bool) {
	return scheme.Seal(new(scheme.Master(someSecret)), someSlot, someContent)
}

func TestACapsuleOpensOnlyWithItsSlotsKey(t *testing.T) {
	capsule, _ := someCapsule()
	for _, c := range []struct {
		key   []byte
		opens bool
	}{
		{scheme.Derive(nil, someSecret, someSlot-2, 3)[2*scheme.KeySize():], true},
		{scheme.Derive(nil, someSecret, someSlot+1, 1), false},
		{scheme.Derive(nil, &Secret{8}, someSlot, 1), false},
		{make([]byte, scheme.KeySize()), false},
		{append([]byte{0xc0}, make([]byte, scheme.KeySize()-1)...), false},
		{append([]byte{0x40}, make([]byte, scheme.KeySize()-1)...), false},
	} {
		if content, ok := scheme.Open(c.key, &capsule); ok != c.opens || (content == *someContent) != c.opens {
			t.Errorf("the key %x gives %x, %v", c.key, content, ok)
		}
	}
}

func TestEveryByteOfACapsuleIsChecked(t *testing.T) {
	long.Heavy(t)
	capsule, _ := someCapsule()
	key := scheme.Derive(nil, someSecret, someSlot, 1)
	for i := range capsule {
		changed := capsule
		changed[i] ^= 0x20
		if _, ok := scheme.Open(key, &changed); ok {
			t.Errorf("byte %d is not", i)
		}
	}
}

func TestNothingIsSealedToAnUnusableMaster(t *testing.T) {
	for _, master := range []claim.Master{{}, {0: 0xc0}, {0: 0x80, 95: 2}, {0: 0x40}} {
		if _, ok := scheme.Seal(&master, someSlot, someContent); ok {
			t.Errorf("%x is taken for a key", master)
		}
	}
}

func FuzzPoints(f *testing.F) {
	capsule, _ := someCapsule()
	key := scheme.Derive(nil, someSecret, someSlot, 1)
	f.Add(capsule[:])
	for _, flags := range []byte{0, 0x40, 0x80, 0xc0, 0xe0} {
		f.Add([]byte{flags})
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var c Capsule
		copy(c[:], raw)
		scheme.Seal((*claim.Master)(c[:]), someSlot, someContent)
		scheme.Open(c[:scheme.KeySize()], &capsule)
		if content, ok := scheme.Open(key, &c); ok && content != *someContent {
			t.Errorf("it opens to %x", content)
		}
	})
}

func BenchmarkMaster(b *testing.B) {
	for b.Loop() {
		scheme.Master(someSecret)
	}
}

func BenchmarkDerive(b *testing.B) {
	for b.Loop() {
		scheme.Derive(nil, someSecret, someSlot, 1)
	}
}

func BenchmarkSeal(b *testing.B) {
	master := scheme.Master(someSecret)
	for b.Loop() {
		scheme.Seal(&master, someSlot, someContent)
	}
}

func BenchmarkOpen(b *testing.B) {
	capsule, _ := someCapsule()
	key := scheme.Derive(nil, someSecret, someSlot, 1)
	for b.Loop() {
		scheme.Open(key, &capsule)
	}
}
