package e2e

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// waitsOnAnOldDisk puts the second router's whole disk back to before a step, and reports whether an erasure then waits there.
func (b *takingBack) waitsOnAnOldDisk(step func()) bool {
	old := b.TempDir()
	b.friend.Kill()
	b.tool("cp", "-a", b.copied+"/.", old)
	putBack := b.copyDisk(b.friend)
	b.settled(b.owner, b.friend)
	step()
	b.friend.Kill()
	b.check(os.RemoveAll(b.copied))
	b.tool("cp", "-a", old, b.copied)
	putBack()
	b.settled(b.owner, b.friend)
	time.Sleep(10 * time.Second) // a copy looks at its orders every 3 s
	return b.erasureWaits()
}

func TestASecondRoutersOldDiskRevivesNoCancelledErasure(t *testing.T) {
	t.Parallel()
	cancel := slices.Concat(eraseLamps, []string{"--cancel"})
	for name, step := range map[string]func(*takingBack){
		"the first cancels":  func(b *takingBack) { b.run(b.owner, cancel...) },
		"the second cancels": func(b *takingBack) { b.run(b.friend, cancel...) },
		"another path":       func(b *takingBack) { b.run(b.owner, "history", "erase", "essays", "signed.md", "--cancel") },
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			b := newErasing(t)
			b.run(b.owner, eraseLamps...)
			if waits := b.waitsOnAnOldDisk(func() { step(b) }); waits != (name == "another path") {
				t.Error("the erasure waits:", waits)
			}
		})
	}
}

func TestASecondRoutersOldDiskForgetsNoErasure(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		b := newErasing(t)
		var breach error
		if !b.waitsOnAnOldDisk(func() { b.run(b.owner, eraseLamps...) }) {
			breach = errors.New("the order is gone")
		}
		knownbug.Expect(t, "old-disk-forgets-an-erasure", breach)
	})
}
