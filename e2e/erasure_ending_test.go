//go:build unix

package e2e

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// An erasure is stored by the second router that is to carry it out, and only its cancellation needs the friend's store of claims too.
func TestAnErasureSucceedsOnlyOnceTheSecondRouterHasIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, fault := range mishaps {
		for _, cancels := range []bool{false, true} {
			inVirtualTimeAs(t, fmt.Sprint(fault.name, "/cancel=", cancels), func(t testing.TB) {
				b := newErasing(t)
				if cancels {
					b.run(b.owner, eraseLamps...)
				}
				putBack := b.copyDisk(b.owner)
				b.settled(b.owner, b.friend)
				fault.begin(b)
				_, err := b.owner.Wick(b.ctx, slices.Concat(eraseLamps, []string{fmt.Sprint("--cancel=", cancels)})...)
				if succeeds := fault.succeeds || !cancels && fault.name == "a friend's full disk"; (err == nil) != succeeds && (cancels || fault.name != "a kill") {
					t.Error("it ends with:", err)
				}
				time.Sleep(5 * time.Second) // for the kill
				b.mend()
				putBack()
				if b.settled(b.owner, b.friend); err == nil && b.erasureWaits() == cancels {
					t.Error("it has not lasted")
				}
			})
		}
	}
}

var eraseLamps = []string{"history", "erase", "essays", "lamps.txt"}

// newErasing is newTakingBack with a friend who follows the site, and keeps an earlier version of a file.
func newErasing(t testing.TB) *takingBack {
	b := newTakingBack(t)
	b.copied = b.invite(b.owner, b.friend)
	b.settled(b.owner, b.friend)
	b.put("lamps.txt", "Less candid")
	b.shows(b.friend, "history essays", "replaced")
	return b
}

func (b *takingBack) erasureWaits() bool { return !b.status(b.friend).Follows[0].ErasesAt.IsZero() }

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
	long.Test(t)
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
		if !b.waitsOnAnOldDisk(func() { b.run(b.owner, eraseLamps...) }) {
			t.Error("the order is gone")
		}
	})
}
