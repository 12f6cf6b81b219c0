package home

import (
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// laterCopyOf is copyOf once the file system's clock has moved on. Where that keeps no time of birth, the copy is told what it is.
func laterCopyOf(t *testing.T, d *Dir) *Dir {
	file := must(os.Open(d.Path(store.StateFile)))
	defer file.Close()
	time.Sleep(2 * disk.FineTick)
	copied := copyOf(t, d.Path(""))
	if footing, _ := disk.FootingOf(file); footing.Born == 0 {
		alter(t, copied, func(s *State, _ *Block) { s.Replaced = true })
	}
	return copied
}

func TestADiskFromBeforeARenewalNeedsNoRenewalOfItsOwn(t *testing.T) {
	d := granting(t)
	old, asksAgain, running := laterCopyOf(t, d), laterCopyOf(t, d), laterCopyOf(t, d)
	must(d.RenewIdentity())
	alter(t, d, takeBack)
	mesh := meshOf(d)
	heeds(t, "the old disk", old, mesh, false)
	alter(t, asksAgain, addAgain(Mesh{}))
	heeds(t, "one whose member has asked again", asksAgain, mesh, true)
	mesh.Settled = true
	heeds(t, "one whose router had caught up before", running, mesh, true)
}

func TestAnOriginalWithANewModeKeepsWhatItsRenewedCopyTakesBack(t *testing.T) {
	original := granting(t)
	for !original.IsCopy() {
		check(t, os.Chmod(original.Path(store.StateFile), 0o600))
	}
	alter(t, original, func(*State, *Block) {})
	renewed := copyOf(t, original.Path(""))
	must(renewed.RenewIdentity())
	alter(t, renewed, takeBack)
	off := copyOf(t, original.Path(""))
	off.stampState()
	heeds(t, "the original", original, live(meshOf(renewed)), true)
	pauses(t, "one that was off", off, meshOf(renewed))
}
