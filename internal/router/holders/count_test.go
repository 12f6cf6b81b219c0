package holders

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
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
			if second.keepsLaterFiles(); !first.isSetBack() || first.takesVisitors() {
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
		if second.serves("anew"); !first.takesVisitors() {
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
				must(first.files.Tag())
			}
			first.stop()
		}
		first.start()
		if second.start().keepsLaterFiles(); !first.isSetBack() || first.takesVisitors() {
			t.Fatal("it has not noticed")
		}
		first.put("anew")
		first.confirm()
		if second.serves("anew"); first.isSetBack() || !first.takesVisitors() {
			t.Error("it does not go on")
		}
	})
}

func bareFirst(stored Stored) *Site {
	return New(Config{Seal: home.Key{1}, Keep: func(Stored) error { return nil }}, stored)
}

func TestListsThatLackHashesHideNoOldDisk(t *testing.T) {
	s := bareFirst(Stored{})
	s.Listed("first", "a film", true)
	old := s.stored()
	s.Listed("second", "a film and a letter", true)
	later := must(s.Edition("", "second"))

	s = bareFirst(old)
	for hashed := range 5 {
		s.Listed(fmt.Sprint(hashed), "a film", false)
	}
	if s.stored().Copied != old.Copied {
		t.Error("hashing has counted as a change")
	}
	if _, err := s.Edition(later, "4"); !errors.Is(err, folder.ErrOlder) {
		t.Errorf("the mirror gets %v", err)
	}

	// A file that is never hashed must not keep changes from being numbered.
	s = bareFirst(old)
	if s.Listed("third", "a longer film", false); s.stored().Copied <= old.Copied {
		t.Error("a change has no number")
	}
}

func TestNumbersOfTheLastReleaseStillCount(t *testing.T) {
	for text, setBack := range map[string]bool{
		`{"heard":12,"copied":10,"tag":"ten"}`:                 false,
		`{"heard":12,"copied":6,"tag":"six","set_back":"six"}`: true,
	} {
		var stored Stored
		must(0, json.Unmarshal([]byte(text), &stored))
		s := bareFirst(stored)
		s.Listed("changed", "", true)
		if _, err := s.Edition(span{10, 10, "ten"}.seal(s.Seal), "changed"); errors.Is(err, folder.ErrOlder) != setBack {
			t.Errorf("%s: a mirror gets %v", text, err)
		}
	}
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
			if first.mirrorGets(copied, "and the fourth", false); first.isSetBack() || !first.takesVisitors() {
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
		if second.serves("later"); !first.isSetBack() {
			t.Error("it has not noticed")
		}
	})
}

func TestPublishingAgainLeavesFilesSetBack(t *testing.T) {
	for _, samePath := range []bool{true, false} {
		play(t, func(t *testing.T) {
			first, second := withOldDisk(t)
			first.start()
			second.keepsLaterFiles()
			first.stop()
			second.stop()
			if first.m.ending.Block[0]++; !samePath {
				first.folder = t.TempDir()
				first.put("another folder")
			}
			first.start()
			second.start()
			time.Sleep(time.Minute)
			if second.read(laterFiles[0]) == "" || !first.isSetBack() || second.takesVisitors() != samePath || first.takesVisitors() == samePath {
				t.Fatalf("the follower has %v, and is %+v", siteIn(second.folder), second.describe())
			}
			first.put("anew")
			first.confirm()
			second.serves("anew")
		})
	}
}

func TestAFollowerThatANewRouterInvitesKeepsItsFilesUntilItsMemberConfirms(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := withOldDisk(t)
		second.stop()
		first.stored, first.m.router = Stored{}, 1
		first.start()
		var invitation claim.Link
		must(0, first.Update(func(s *home.State) (err error) {
			_, invitation, err = s.Blocks[0].Invite("again")
			return err
		}))
		must(home.Owner{Network: network, State: second.state, Ring: &home.Keyring{}}.Join(invitation, "copy", second.folder))
		if second.start().waits(); second.read(laterFiles[0]) == "" || !first.takesVisitors() || !second.confirm() {
			t.Fatalf("the follower has %v", siteIn(second.folder))
		}
		if second.serves("one"); second.read(laterFiles[0]) != "" {
			t.Error("it does not follow")
		}
	})
}
