package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// sparedAfterBriefs edits some of 5,000 files, and returns how many of their earlier versions the regained order would spare.
func sparedAfterBriefs(t *testing.T, edited int) (spared int) {
	var present []filelist.Entry
	var unheard []string
	for n := range 5000 {
		if present = append(present, filelist.Entry{Name: fmt.Sprint("diary/", n), Size: 1, Sum: filelist.Sum{1}}); n < edited {
			unheard = append(unheard, present[n].Name)
		}
	}
	o, folders := NewOrder("site", "diary", Scope{Folders: []FolderID{"essays"}, Port: 80}, time.Now()), []FolderID{"essays"}
	o.Mark(folders, slices.Values(present))
	var orders []Order
	for _, brief := range slices.Backward(o.briefs(folders, slices.Values(present), unheard)) {
		if orders = Regained(orders, brief); len(brief) > briefest || len(orders) != 1 {
			t.Fatalf("a brief has %d bytes, and there are %d orders", len(brief), len(orders))
		}
	}
	for n, e := range present {
		if !orders[0].had(e) {
			t.Fatalf("it would take the present %s", e.Name)
		} else if e.Sum[0]++; n < edited && orders[0].had(e) {
			spared++
		}
	}
	return spared
}

func TestBriefsSpeakOfEachChangedNameInALargeFolder(t *testing.T) {
	for _, edited := range []int{0, 1, 300} {
		if spared := sparedAfterBriefs(t, edited); spared > 0 {
			t.Errorf("%d of %d versions are spared", spared, edited)
		}
	}
}

func TestBriefsSpeakOfThousandsOfChangedNames(t *testing.T) {
	var breach error
	if spared := sparedAfterBriefs(t, 2000); spared > 0 {
		breach = fmt.Errorf("%d of 2,000 versions are spared", spared)
	}
	knownbug.Expect(t, "regained-erasure-after-many-changes", breach)
}
