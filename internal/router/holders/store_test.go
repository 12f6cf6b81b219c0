package holders

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

func TestEditionsThatCouldNotBeWrittenStayOwed(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.forgetful.Store(true)
		first.put("later")
		second.serves("later")
		if first.inStep() {
			t.Error("it is in step with a change that a restart would lose")
		}
		second.forgetful.Store(false)
		time.Sleep(longestLag)
		first.stop()
		second.stop()
		second.start().serves("later")
	})
}

func TestEditionsWaitForNoDiskThatHangs(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.hung.Store(true)
		second.hung.Store(true)
		first.put("later")
		second.serves("later")
		if first.shows("a.txt") != "later" {
			t.Error("the first holder does not serve")
		}
		time.Sleep(time.Minute)
		first.stop()
		second.servesUnstored("later")
	})
}

// servesUnstored expects a lone follower to keep back a text that its first holder could not store, until its member confirms.
// The first holder may have started again meanwhile, with the change undone.
func (h *holder) servesUnstored(want string) {
	h.m.Helper()
	time.Sleep(replica.StartWait)
	if h.servesOnly(); !h.takesVisitors() || h.read("a.txt") != want || h.describe().Problem == "" || !h.confirm() {
		h.m.Fatalf("it has %q, and is %+v", h.read("a.txt"), h.describe())
	}
	h.serves(want)
}

func TestAFollowerKeepsItsCopyOfARenewedFolderAndOfNoOther(t *testing.T) {
	before := home.Folder{Files: mainPort}
	before.Ending.Block[0] = 1
	renewed, other := home.Folder{Files: mainPort, Was: before.Ending}, home.Folder{Files: mainPort}
	renewed.Ending.Block[0], other.Ending.Block[0] = 2, 3
	notes := replica.Notes{Scanned: []replica.FolderID{replica.IDOf(before)}}
	if !notes.HasScanned(replica.IDOf(renewed)) || notes.HasScanned(replica.IDOf(other)) {
		t.Error("it takes one folder for the other")
	}
}

// aheadOfItsDirectory returns a follower that is stopped, and whose copy has had an edit, a new file and a deletion that its directory lacks.
func aheadOfItsDirectory(t *testing.T) (first, second *holder) {
	first = newFirst(t)
	first.write("gone.txt", "to be withdrawn")
	second = first.invite()
	second.serves("one")
	second.forgetful.Store(true)
	first.put("later")
	first.write("new.txt", "the only copy")
	first.remove("gone.txt")
	second.serves("later")
	first.stop()
	second.stop()
	second.forgetful.Store(false)
	return first, second
}

var laterSite = texts{"a.txt": "later", "new.txt": "the only copy"}

func TestACopyIsNotSetBackToItsRoutersOlderEdition(t *testing.T) {
	long.Test(t)
	withAndWithoutSignposts(t, func(t *testing.T, split bool) {
		first, second := aheadOfItsDirectory(t)
		first.m.setSplit(split)
		second.start().waits()
		if !maps.Equal(siteIn(second.folder), laterSite) || !second.confirm() {
			t.Fatalf("it has %v", siteIn(second.folder))
		}
		second.serves("later")
		if second.shows("new.txt") != "the only copy" || second.get("/gone.txt").Code != http.StatusNotFound {
			t.Error("it does not serve the copy as it is")
		}
		first.start()
		second.serves("later")
		if first.isSetBack() || !first.inStep() {
			t.Error("the first holder does not go on")
		}
	})
}

func TestACopyThatIsAheadOfItsRouterNeedsNoCommandIfTheFirstHolderReturns(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := aheadOfItsDirectory(t)
		first.remove("new.txt")
		first.put("one")
		first.start()
		second.start().serves("one")
		if first.isSetBack() || len(siteIn(second.folder)) != 1 {
			t.Errorf("the follower has %v", siteIn(second.folder))
		}
	})
}

func TestARouterThatJoinsWithACopyKeepsWhatTheFirstHolderLacks(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second := aheadOfItsDirectory(t)
		first.stored, first.m.router = stored{}, 1
		first.put("one")
		first.remove("new.txt")
		again := first.start().inviteTo(second.folder)
		again.servesOnly("one", "later")
		if !maps.Equal(siteIn(again.folder), laterSite) || again.shows("a.txt") == "one" || !first.isSetBack() || !first.confirm() {
			t.Fatalf("the follower has %v", siteIn(again.folder))
		}
		again.serves("one")
		again.stop()
		again.start().serves("one")
		if first.isSetBack() || len(siteIn(again.folder)) != 1 {
			t.Errorf("after the confirmation it has %v", siteIn(again.folder))
		}
	})
}

func TestAFullDiskLeavesNoMirrorAheadOfASiteWithoutFollowers(t *testing.T) {
	play(t, func(t *testing.T) {
		first, copied := newFirst(t), t.TempDir()
		first.mirrorGets(copied, "one", false)
		first.forgetful.Store(true)
		first.put("later")
		first.mirrorGets(copied, "later", false)
		first.stop()
		first.forgetful.Store(false)
		first.put("the last")
		first.start().mirrorGets(copied, "the last", false)
		if first.isSetBack() {
			t.Error("it is set back")
		}
	})
}
