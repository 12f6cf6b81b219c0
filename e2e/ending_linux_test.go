package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

// ownFullDisk moves the owner's directory to a small disk, and fills that while the router runs.
var ownFullDisk = mishap{"its own full disk", true, func(b *takingBack) {
	const size = 4 << 20
	dir, aside := b.owner.Dir, b.TempDir()
	filler := filepath.Join(dir, "filler")
	move := func(change func() error) {
		b.owner.Kill()
		b.check(os.RemoveAll(aside))
		b.tool("cp", "-a", dir, aside)
		b.check(change())
		b.tool("cp", "-a", aside+"/.", dir)
	}
	move(func() error { return unix.Mount("tmpfs", dir, "tmpfs", 0, "size=4m") })
	b.makeRoom = sync.OnceFunc(func() {
		b.owner.Kill()
		b.check(os.Remove(filler))
		move(func() error { return unix.Unmount(dir, unix.MNT_DETACH) })
	})
	b.check(b.owner.Start(b.ctx))
	b.check(b.owner.Await(b.ctx, func(s control.Status) bool { return s.CaughtUp }))
	if err := os.WriteFile(filler, make([]byte, size), 0o600); !disk.Full(err) {
		b.Fatal("the disk is not full:", err)
	}
}}

func TestACommandTakesBackOnItsRoutersFullDisk(t *testing.T) {
	long.Heavy(t)
	if !isolate.Test(t) {
		return
	}
	for _, c := range takeBacks {
		inVirtualTimeAs(t, c.command, func(t testing.TB) { c.play(t, ownFullDisk) })
	}
	inVirtualTimeAs(t, "set", func(t testing.TB) { setDuring(t, ownFullDisk) })
}

func TestAnErasureThatItsRouterCannotStoreIsNotDenied(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	inVirtualTime(t, func(t testing.TB) {
		b := newErasing(t)
		ownFullDisk.begin(b)
		defer b.makeRoom()
		for i := range 40 { // which uses up the last block of the site's edition
			b.put(fmt.Sprint("note", i), "A note")
		}
		time.Sleep(10 * time.Second)
		(&office{world: b.world}).says(b.owner, 3, "the erasure is ordered, but this router cannot store it", eraseLamps...)
		if !b.erasureWaits() {
			t.Error("none waits")
		}
	})
}
