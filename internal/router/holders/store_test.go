package holders

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

func TestEditionsThatCouldNotBeWrittenStayOwed(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.forgetful.Store(true)
		first.put("later")
		if second.serves("later"); first.inStep() {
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
		if second.serves("later"); first.shows("a.txt") != "later" {
			t.Error("the first holder does not serve")
		}
		time.Sleep(time.Minute)
		first.stop()
		second.serves("later")
	})
}

func TestAFollowerKeepsItsCopyOfARenewedFolderAndOfNoOther(t *testing.T) {
	before := home.Folder{Files: mainPort}
	before.Ending.Block[0] = 1
	renewed, other := home.Folder{Files: mainPort, Was: before.Ending}, home.Folder{Files: mainPort}
	renewed.Ending.Block[0], other.Ending.Block[0] = 2, 3
	notes := Notes{Scanned: []FolderID{IDOf(before)}}
	if !notes.hasScanned(IDOf(renewed)) || notes.hasScanned(IDOf(other)) {
		t.Error("it takes one folder for the other")
	}
}
