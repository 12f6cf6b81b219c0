package holders

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

var laterFiles = []string{"b.txt", "c.txt", "d.txt"}

// withOldDisk returns a first holder that is stopped and has lost laterFiles, and a follower that has them.
func withOldDisk(t *testing.T) (first, second *holder) {
	first = newFirst(t)
	second = first.invite()
	second.serves("one")
	old := first.onDisk()
	for _, name := range laterFiles {
		first.write(name, name)
	}
	second.serves("one")
	first.stop()
	for _, name := range laterFiles {
		must(0, os.Remove(filepath.Join(first.folder, name)))
	}
	first.stored = old
	return first, second
}

func (h *holder) keepsLaterFiles() {
	h.m.Helper()
	h.serves("one")
	for _, name := range laterFiles {
		if h.read(name) != name {
			h.m.Fatalf("it has lost %s", name)
		}
	}
}

func TestFilesStaySetBackUntilTheLastIsCopiedBack(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := withOldDisk(t)
		first.start()
		for _, name := range laterFiles {
			second.keepsLaterFiles()
			if !first.isSetBack() || first.shows(name) != name {
				t.Fatalf("it goes on without %s", name)
			}
			first.write(name, name)
			second.keepsLaterFiles()
			first.stop()
			first.start()
		}
		if first.isSetBack() {
			t.Error("it is still set back")
		}
		first.put("anew")
		second.serves("anew")
		if !first.takesVisitors() {
			t.Error("it does not serve")
		}
	})
}

func TestAnOldDiskIsNoticedHoweverFarItHasCountedSince(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := withOldDisk(t)
		second.stop()
		for run := range 3 {
			first.start()
			for change := range 5 {
				first.write("log.txt", fmt.Sprintf("%*d", 5*run+change+1, 0))
				time.Sleep(time.Second)
				must(0, first.files.Scan(t.Context()))
			}
			first.stop()
		}
		first.start()
		second.start().keepsLaterFiles()
		if !first.isSetBack() || first.shows(laterFiles[0]) != laterFiles[0] {
			t.Fatal("it has not noticed")
		}
		first.put("anew")
		first.confirm()
		second.serves("anew")
		if first.isSetBack() || !first.takesVisitors() {
			t.Error("it does not go on")
		}
	})
}

func TestAnOldDiskSetsNoMirrorBackHoweverManyChangesItHasStamped(t *testing.T) {
	play(t, func(t *testing.T) {
		first, copied := newFirst(t), t.TempDir()
		first.mirrorGets(copied, "one", false)
		old := first.onDisk()
		first.put("later")
		first.mirrorGets(copied, "later", false)
		first.stop()
		first.stored = old
		first.put("one")
		first.start()
		for change := range 5 {
			first.write("log.txt", strings.Repeat("v", change+1))
			must(0, first.files.Scan(t.Context()))
		}
		first.mirrorGets(copied, "later", true)
		if !first.isSetBack() || !first.confirm() {
			t.Fatal("it has not noticed")
		}
		first.mirrorGets(copied, "one", false)
		if first.isSetBack() {
			t.Error("it is still set back")
		}
	})
}

func TestAnOldDirectoryBesideThePresentFolderSetsNothingBack(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := withOldDisk(t)
		second.stop()
		for _, name := range laterFiles {
			first.write(name, name)
		}
		first.start()
		time.Sleep(time.Second)
		first.put("anew")
		second.start().serves("anew")
	})
}

func TestAFullDiskIsNotTakenForAnOldOne(t *testing.T) {
	for _, absent := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first, copied := newFirst(t), t.TempDir()
			second := first.invite()
			second.serves("one")
			first.forgetful.Store(true)
			for _, text := range []string{"second", "the third"} {
				first.put(text)
				second.serves(text)
				first.mirrorGets(copied, text, false)
			}
			first.stop()
			first.forgetful.Store(false)
			if first.put("and the fourth"); absent { // for a whole run
				second.stop()
				first.start()
				time.Sleep(time.Second)
				first.stop()
				second.start()
			}
			first.start()
			second.serves("and the fourth")
			first.mirrorGets(copied, "and the fourth", false)
			if first.isSetBack() || !first.takesVisitors() {
				t.Error("it is set back")
			}
		})
	}
}

func TestAnOldDiskIsNoticedThoughTheLostOneWasFull(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.forgetful.Store(true)
		first.put("later")
		second.serves("later")
		first.stop()
		first.forgetful.Store(false)
		first.put("one")
		first.start()
		time.Sleep(longestLag)
		first.servesOnly() // an undo leaves the same disks, so either text could be the wrong one
		second.servesOnly()
		if !first.isSetBack() || second.read("a.txt") != "later" {
			t.Errorf("it has not noticed, or the follower's copy has %q", second.read("a.txt"))
		}
		first.put("later")
		second.serves("later")
	})
}

func TestAFileThatIsDeletedAfterItsEntryWasLostStaysDeleted(t *testing.T) {
	for _, apart := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			first.forgetful.Store(true)
			first.write("b.txt", "by mistake")
			if time.Sleep(time.Minute); second.shows("b.txt") != "by mistake" {
				t.Fatal("the follower lacks the file")
			}
			first.stop()
			first.remove("b.txt")
			first.forgetful.Store(false)
			time.Sleep(replica.StartWait) // before which a first holder that returns would take no reader
			staysDeleted := func(by ...*holder) {
				t.Helper()
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
					if slices.ContainsFunc(by, func(h *holder) bool { return h.shows("b.txt") == "by mistake" }) {
						t.Fatalf("it is served again after %v", time.Since(began))
					}
				}
			}
			if apart { // the two are never up together, until the follower has been alone
				second.stop()
				staysDeleted(first.start())
				first.stop()
				staysDeleted(second.start())
				if !strings.Contains(second.describe().Problem, "could not store") {
					t.Errorf("the follower is %+v", second.describe())
				}
			}
			if staysDeleted(first.start(), second); !first.isSetBack() || second.shows("a.txt") != "one" {
				t.Error("the status does not tell of it, or the other file is down")
			}
			first.confirm()
			if time.Sleep(time.Minute); first.shows("b.txt") != denied || second.shows("b.txt") != denied {
				t.Error("it is served after the member has confirmed")
			}
		})
	}
}

func TestADiskThatWasFullForAWhileKeepsNoFollowerFromServingAlone(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.forgetful.Store(true)
		first.put("later")
		second.serves("later")
		first.forgetful.Store(false)
		time.Sleep(longestLag)
		second.stop()
		first.stop()
		first.start()
		time.Sleep(time.Minute)
		first.stop()
		second.start().serves("later")
	})
}

func TestPublishingAgainLeavesFilesSetBack(t *testing.T) {
	long.Test(t)
	for _, samePath := range []bool{true, false} {
		play(t, func(t *testing.T) {
			first, second := withOldDisk(t)
			first.start()
			second.keepsLaterFiles()
			first.stop()
			second.stop()
			if !samePath {
				first.folder = t.TempDir()
				first.put("another folder")
			}
			first.republish()
			first.start()
			second.start()
			time.Sleep(time.Minute)
			if second.read(laterFiles[0]) == "" || !first.isSetBack() || first.shows("a.txt") != first.read("a.txt") || second.shows(laterFiles[0]) != "" {
				t.Fatalf("the follower has %v, and is %+v", siteIn(second.folder), second.describe())
			}
			first.put("anew")
			first.confirm()
			second.serves("anew")
		})
	}
}

func TestAFollowerThatANewRouterInvitesKeepsItsFilesUntilThatIsConfirmed(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := withOldDisk(t)
		second.stop()
		first.stored, first.m.router = stored{}, 1
		first.start()
		must(home.Owner{Network: network, State: second.state, Ring: &home.Keyring{}}.Join(first.invitation(), "copy", second.folder))
		second.start().keepsLaterFiles()
		if second.shows(laterFiles[0]) != "" || first.shows("a.txt") != "one" || !first.isSetBack() || !first.confirm() {
			t.Fatalf("the follower has %v", siteIn(second.folder))
		}
		second.serves("one")
		if second.read(laterFiles[0]) != "" {
			t.Error("it does not follow")
		}
	})
}

func TestAnOldDiskNamesNoFollowerAsPresentBeforeItKnowsWhatThatHas(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		second.keepUp(first, 1)
		first.stop()
		first.put("one")
		first.putBack(old).start()
		first.until(func() bool { return len(first.Sources(mainPort)) > 0 })
		if !first.view().Vector().Covers(second.view().Vector()...) {
			t.Error("it lacks the follower's changes")
		}
	})
}
