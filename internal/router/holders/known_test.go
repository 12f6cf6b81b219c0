package holders

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFollowerKnowsOfAnEditOnAStoppedRouter(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.stop()
		first.put("later")
		if time.Sleep(time.Minute); second.takesVisitors() && second.shows("a.txt") != "later" {
			breach = fmt.Errorf("it serves %q", second.shows("a.txt"))
		}
	})
	knownbug.Expect(t, "follower-alone-serves-old-files", breach)
}

func TestFollowersWithPartsOfOneListServeWhatEitherHas(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.write(endless, strings.Repeat("film", 1<<20))
		first.write("b.txt", "later")
		second.stop()
		first.stuck.Store(new("b.txt"))
		time.Sleep(time.Second)
		third.start()
		time.Sleep(time.Minute)
		third.stop()
		first.stuck.Store(nil)
		second.start()
		time.Sleep(time.Minute)
		first.stop()
		third.start()
		time.Sleep(time.Minute)
		if !second.takesVisitors() || second.get("/b.txt").Code != http.StatusOK {
			t.Fatal("the follower with the file does not serve it")
		}
		if code := third.get("/b.txt").Code; third.takesVisitors() && code != http.StatusOK {
			t.Errorf("the other answers %d", code)
		}
	})
}

func TestAFollowerThatWasLongAloneSoonFindsAFirstHolderThatHasForgottenIt(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := forgetfulFirst(t)
		time.Sleep(time.Hour + time.Minute)
		for visits := second.visits.Load(); second.visits.Load() == visits; { // until it has just looked
			time.Sleep(time.Second)
		}
		first.start()
		time.Sleep(10 * time.Second)
		first.put("later")
		time.Sleep(30 * time.Second)
		if second.takesVisitors() && second.read("a.txt") != "later" {
			t.Errorf("it serves %q", second.read("a.txt"))
		}
		second.serves("later")
	})
}

// servesAfterASnapshot fails if a follower serves old files because the first holder has forgotten its return. No friend who is up has a page from that time.
func servesAfterASnapshot(t *testing.T, friendDown bool, outlives time.Duration) (breach error) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		first.put("later")
		time.Sleep(time.Minute)
		snapshot := first.onDisk()
		first.pageless.Store(!friendDown) // or else only that friend has a later page
		second.start().serves("later")
		first.stop()
		time.Sleep(outlives)
		second.stop()
		first.stored = snapshot
		first.friendDown.Store(friendDown)
		first.start()
		time.Sleep(20 * time.Second)
		first.put("corrected")
		time.Sleep(time.Minute)
		first.stop()
		second.start()
		time.Sleep(time.Minute)
		if second.takesVisitors() {
			breach = fmt.Errorf("it serves %q", second.read("a.txt"))
		}
	})
	return breach
}

func TestASnapshotThatOnlyAnAbsentFriendCouldShowLetsNoFollowerServeOldFiles(t *testing.T) {
	if err := servesAfterASnapshot(t, true, 0); err != nil {
		t.Error(err)
	}
}

func TestAFollowerThatOutlivesItsFirstHolderTellsASnapshotThatItHasCaughtUp(t *testing.T) {
	if err := servesAfterASnapshot(t, false, longestLag); err != nil {
		t.Error(err)
	}
}

func TestAFollowerThatCaughtUpAfterASnapshotIsToldAgain(t *testing.T) {
	if err := servesAfterASnapshot(t, false, 0); err != nil {
		t.Error(err)
	}
}

func TestAChangeThatWasUndoneMakesNoFolderLookOld(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		old := first.onDisk()
		first.write("notice.txt", "passing")
		time.Sleep(time.Minute)
		must(0, os.Remove(filepath.Join(first.folder, "notice.txt")))
		time.Sleep(time.Minute)
		first.stop()
		first.stored = old
		first.start()
		second.start()
		time.Sleep(time.Minute)
		if !first.takesVisitors() && !second.takesVisitors() {
			breach = errors.New("nobody serves")
		}
	})
	knownbug.Expect(t, "undone-change-takes-site-down", breach)
}

func TestARestoredDirectoryShutsOutNoFollowerWithTheSameFiles(t *testing.T) {
	for _, noticed := range []bool{true, false} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			old := first.onDisk()
			first.put("later")
			second.serves("later")
			second.stop()
			first.stop()
			first.stored, first.stored.putBack = old, noticed
			first.start()
			time.Sleep(time.Minute)
			first.stop()
			second.start()
			if !noticed { // to the first holder, that was an edit which the follower has missed
				second.waits()
				first.start()
			}
			second.serves("later")
		})
	}
}

func TestAFollowerRefusesNoVisitorWhenTheFirstHolderReturns(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		time.Sleep(time.Minute)
		first.put("later")
		lock := flock.New(filepath.Join(second.folder, filelist.MirrorFolder, "lock")) // so that it copies nothing
		must(0, lock.Lock())
		defer lock.Close()
		first.start()
		time.Sleep(15 * time.Second)
		if reply := second.get("/a.txt"); reply.Body.String() != "later" || second.read("a.txt") != "one" {
			t.Errorf("a visitor gets %d %q, and the copy has %q", reply.Code, reply.Body, second.read("a.txt"))
		}
	})
}

func TestAnEditBesideARestoredDirectoryReachesReaders(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		first.put("later")
		second.serves("later")
		first.stop()
		first.put("the latest of all")
		first.putBack(old).start()
		time.Sleep(time.Minute)
		if has := string(must(os.ReadFile(filepath.Join(second.folder, "a.txt")))); has == "later" && second.takesVisitors() {
			t.Error("the follower serves the page from before the edit")
		}
	})
}

func TestAFirstHolderThatServesAfterARestorePostsForTheNextChange(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		second.miss(first, "later")
		second.start().keepUp(first, 2)
		second.stop()
		first.stop()
		first.putBack(old).start()
		time.Sleep(20 * time.Second)
		first.put("corrected at long last")
		time.Sleep(time.Minute)
		first.stop()
		second.start()
		time.Sleep(time.Minute)
		if second.takesVisitors() {
			t.Error("the follower serves the page from before the correction")
		}
	})
}

func TestAMirrorFromALostTimeIsBroughtUpToDateIfTheFolderNeverWentBack(t *testing.T) {
	play(t, func(t *testing.T) {
		first, copied := newFirst(t), t.TempDir()
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		second.miss(first, "later")
		first.mirrorGets(copied, "later", false)
		first.stop()
		first.putBack(old).start()
		second.start().serves("later")
		second.keepUp(first, 2)
		first.stop()
		time.Sleep(time.Minute)
		if must(second.mirror(copied)).Ahead {
			t.Error("a mirror that is two changes behind is called newer than the site")
		}
	})
}

func TestAFileStaysUpThoughItsEditWasFirmBeforeItWasCopied(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.edit("later")
		time.Sleep(firmAfter + time.Second)
		first.stop()
		if code := second.get("/a.txt").Code; code != http.StatusOK {
			breach = fmt.Errorf("a reader gets %d", code)
		}
	})
	knownbug.Expect(t, "follower-refuses-page-as-first-returns", breach)
}

func TestAFollowerServesAloneThoughItsArbitersLeftLongBefore(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.lostDoors.Store(0b0000_0011)
		second.lostDoors.Store(0b0000_0011)
		time.Sleep(10 * time.Minute)
		first.stop()
		if time.Sleep(time.Minute); !second.takesVisitors() {
			breach = errors.New(second.describe().Problem)
		}
	})
	knownbug.Expect(t, "lone-follower-needs-confirm", breach)
}

func TestAFollowerServesAloneWhatAFullFirstHolderHasShown(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.forgetful.Store(true)
		first.put("later")
		second.serves("later")
		first.stop()
		if time.Sleep(time.Minute); second.shows("a.txt") != "later" {
			breach = errors.New(second.describe().Problem)
		}
	})
	knownbug.Expect(t, "lone-follower-needs-confirm", breach)
}
