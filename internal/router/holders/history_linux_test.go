package holders

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestABinGivesWayOnlyWhenItsFollowerAndTheMemberAskForThat(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	play(t, func(t *testing.T) {
		first, point, old := newFirst(t), t.TempDir(), strings.Repeat("o", 2<<20)
		must(0, syscall.Mount("tmpfs", point, "tmpfs", 0, "size=3m"))
		t.Cleanup(func() { must(0, syscall.Unmount(point, syscall.MNT_DETACH)) })
		second := first.inviteTo(filepath.Join(point, "copy"))
		first.write("old", old)
		time.Sleep(time.Minute)
		first.remove("old")
		time.Sleep(time.Minute)
		makeRoom := func() error { return first.OrderBook().MakeRoom(first.alive, first.HistoryOf(first.folder)) }
		if makeRoom() == nil {
			t.Error("the member agrees before anybody has asked")
		}
		first.write("new", strings.Repeat("n", 2<<20))
		time.Sleep(time.Minute)
		first.confirm() // as for some doubt
		time.Sleep(time.Minute)
		if !second.keeps(old) || second.read("new") != "" {
			t.Error("the bin has given way unasked")
		}
		must(0, makeRoom())
		time.Sleep(time.Minute)
		if second.read("new") == "" {
			t.Error("the bin has not given way")
		}
	})
}
