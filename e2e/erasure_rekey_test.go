//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// A withdrawal has one second router, whose bin keeps the earlier version of lamps.txt.
type withdrawal struct {
	*office
	first, second *localmesh.Router
	folder        string
	copied        string
}

func newWithdrawal(t testing.TB) *withdrawal {
	w, first, _ := newRing(t, 4)
	w.ctx = t.Context() // the world's own would run out
	e := w.publishEssays(first)
	d := &withdrawal{&office{world: w}, first, w.mesh[1], e.folder, e.invite(first, w.mesh[1])}
	w.calm(first, d.second)
	e.put("lamps.txt", "Less candid")
	w.calm(first, d.second)
	return d
}

func (d *withdrawal) eraseWhileOff() {
	d.second.Kill()
	time.Sleep(time.Minute)
	d.says(d.first, 3, "repeats it", eraseLamps...)
}

func (d *withdrawal) putBackBeforeTheOrder() {
	putBack := d.copyDisk(d.first)
	d.eraseWhileOff()
	putBack()
	time.Sleep(time.Minute)
	d.tells(d.first, "This router repeats it", "status")
}

func (d *withdrawal) rejoin() {
	if d.second.Process == nil {
		d.check(d.second.Start(d.ctx))
	}
	d.run(d.second, "holder", "join", d.run(d.first, "holder", "invite", "essays", d.second.Name), d.copied)
}

func (d *withdrawal) retire() {
	d.run(d.first, eraseLamps...)
	d.says(d.first, 0, "still carries out 1 erasure", "holder", "remove", "essays", d.second.Name)
	time.Sleep(20 * time.Second)
}

func TestWhatBecomesOfAnErasureWhenItsSecondRouterIsShutOff(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		play   func(*withdrawal)
		erased bool
	}{
		"undelivered at a rekey": {func(d *withdrawal) {
			d.eraseWhileOff()
			d.says(d.first, 0, "still repeats 1 erasure", "rekey", "essays")
			d.rejoin()
		}, true},
		"undelivered at a rekey, and cancelled": {func(d *withdrawal) {
			d.eraseWhileOff()
			d.run(d.first, "rekey", "essays")
			d.run(d.first, "history", "erase", "essays", "/", "--cancel")
			d.rejoin()
		}, false},
		"waiting at a rekey": {func(d *withdrawal) {
			d.run(d.first, eraseLamps...)
			d.says(d.first, 0, "cancels 1 erasure", "rekey", "essays")
			d.rejoin()
		}, false},
		"repeated, and waiting at a rekey": {func(d *withdrawal) {
			d.eraseWhileOff()
			d.passDays(0, d.mesh...)
			d.tells(d.second, "begins to erase", "status")
			d.run(d.first, "rekey", "essays")
			d.rejoin()
			d.passDays(0, d.mesh...)
		}, false},
		"undelivered, and the first router is put back": {func(d *withdrawal) {
			d.putBackBeforeTheOrder()
			d.check(d.second.Start(d.ctx))
		}, true},
		"undelivered, put back and rekeyed": {func(d *withdrawal) {
			d.putBackBeforeTheOrder()
			d.run(d.first, "rekey", "essays")
			d.run(d.first, "confirm", "essays") // the old disk waits for the second router that this has shut off
			d.rejoin()
		}, false},
		"retired, unpublished and rekeyed with all": {func(d *withdrawal) {
			d.retire()
			d.run(d.first, "unpublish", "essays")
			d.run(d.first, "claim", "other")
			d.says(d.first, 0, "cancels 1 erasure", "rekey", "--all")
		}, false},
		"retired and invited again": {func(d *withdrawal) { d.retire(); d.rejoin() }, true},
		"retired and cancelled":     {func(d *withdrawal) { d.retire(); d.run(d.first, "history", "erase", "essays", "lamps.txt", "--cancel") }, false},
		"retired and rekeyed":       {func(d *withdrawal) { d.retire(); d.run(d.first, "rekey", "essays") }, false},
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			d := newWithdrawal(t)
			c.play(d)
			time.Sleep(time.Minute)
			d.passDays(history.ErasureDays+1, d.mesh...)
			if bin := (&mirror.Copy{Folder: d.copied}).Bin(); (bin.Files == 0) != c.erased {
				t.Errorf("the bin has %+v", bin)
			}
		})
	}
}

func TestNoRoomIsMadeUnlessASecondRouterAsks(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		d.fails(d.first, "no second router has asked for room", "history", "erase", "essays", "/", "--for-room")
		d.fails(d.first, `write "/"`, "history", "erase", "essays", "lamps.txt", "--for-room")
		d.fails(d.second, "is for the first router", "history", "erase", "essays", "/", "--for-room")
	})
}

func TestAnOrderFromALaterDiskTakesATextThatWasWithdrawnWhileTheSecondRouterWasOff(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		d.world.write(filepath.Join(d.folder, "diary/may.txt"), "Too candid")
		d.world.write(filepath.Join(d.folder, "diary/june.txt"), "Present at the order")
		d.calm(d.first, d.second)
		putBack := d.copyDisk(d.first)
		d.second.Kill()
		time.Sleep(time.Minute)
		d.world.write(filepath.Join(d.folder, "diary/may.txt"), "Less so")
		d.says(d.first, 3, "repeats it", "history", "erase", "essays", "diary")
		putBack()
		time.Sleep(time.Minute)
		d.world.write(filepath.Join(d.folder, "diary/june.txt"), "Spoilt")
		d.check(d.second.Start(d.ctx))
		time.Sleep(time.Minute)
		d.passDays(history.ErasureDays+1, d.mesh...)
		d.expectNoTrace(d.copied, "Too candid")
		d.tells(d.second, "replaced 20 B this router", "history", "essays")
	})
}

func TestAnOrderFromALaterDiskTakesManyTextsOfALargeFolder(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		day := func(n int) string { return filepath.Join(d.folder, "diary", fmt.Sprint(n, ".txt")) }
		for n := range 200 {
			d.world.write(day(n), fmt.Sprint([]string{"Too candid ", "Present at the order "}[min(n/50, 1)], n))
		}
		d.calm(d.first, d.second)
		putBack := d.copyDisk(d.first)
		d.second.Kill()
		time.Sleep(time.Minute)
		for n := range 45 {
			d.world.write(day(n), "Less so")
		}
		for n := 45; n < 50; n++ {
			d.check(os.Remove(day(n)))
		}
		d.says(d.first, 3, "repeats it", "history", "erase", "essays", "diary")
		putBack()
		time.Sleep(time.Minute)
		d.world.write(day(100), "Spoilt")
		d.check(d.second.Start(d.ctx))
		time.Sleep(time.Minute)
		d.passDays(history.ErasureDays+1, d.mesh...)
		d.expectNoTrace(d.copied, "Too candid")
		d.tells(d.second, "replaced 24 B this router", "history", "essays")
	})
}

func TestNoRestoreWritesIntoWhatAnotherSitePublishes(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		d, poems := newWithdrawal(t), filepath.Join(t.TempDir(), "poems")
		then := d.calm(d.first, d.second)
		d.world.write(filepath.Join(poems, "a.txt"), "A poem")
		d.run(d.first, "publish", poems)
		d.run(d.first, "publish", d.folder, "--as", "friends")
		d.fails(d.first, "overlaps what poems publishes", "history", "restore", "essays", filepath.Join(poems, "old"), "--at", then)
		d.run(d.first, "history", "restore", "essays", d.folder, "--at", then)
	})
}

func TestNoRestoreWritesBelowItsOwnSite(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		d.fails(d.first, "overlaps what essays publishes", "history", "restore", "essays", filepath.Join(d.folder, "then"), "--at", d.calm(d.first, d.second))
	})
}

func TestNoFolderThatHoldsAMirrorIsPublishedUnasked(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 4)
		e, writing := w.publishEssays(owner), t.TempDir()
		w.run(reader, "mirror", e.main, filepath.Join(writing, "ada"))
		w.fails(reader, "move ada out of it", "publish", writing, "--as", "writing")
		w.run(reader, "publish", filepath.Join(writing, "ada"))
	})
}

func TestASecondRouterLeavesNoErasureUndoneUnasked(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		d.run(d.first, eraseLamps...)
		d.fails(d.second, "would never happen", "site", "give-up", "essays")
		d.run(d.first, "holder", "remove", "essays", d.second.Name)
		d.fails(d.second, "would never happen", "site", "forget", "essays")
		d.run(d.second, "history", "erase", "essays", "/", "--cancel")
		d.run(d.second, "site", "forget", "essays")
	})
}
