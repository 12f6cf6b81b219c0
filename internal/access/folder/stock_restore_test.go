//go:build unix

package folder

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func expectDoubted(t *testing.T, h *Handler, want ...string) {
	t.Helper()
	_, err := h.Tag()
	must(t, err)
	var doubted []string
	for _, e := range h.stock.had.Last.entries() {
		if e.Pending() {
			doubted = append(doubted, e.Name)
		}
	}
	if !slices.Equal(doubted, want) {
		t.Errorf("copies would keep back %q, want %q", doubted, want)
	}
}

// madeAnewWhileOff starts the router of a folder that has been replaced by one with a file of that name and text, and scans/c.txt.
// Its a.txt has once been "an earlier text", and it has had a deleted.txt.
func madeAnewWhileOff(t *testing.T, name, text string, age time.Duration) *Handler {
	h := stocked(t, filepath.Join(t.TempDir(), "site"))
	must(t, os.WriteFile(filepath.Join(h.Path, "a.txt"), []byte("an earlier text"), 0o600))
	fill(t, h.Path, "deleted.txt")
	expectLoss(t, h, "")
	must(t, os.Remove(filepath.Join(h.Path, "deleted.txt")))
	fill(t, h.Path, "a.txt")
	expectLoss(t, h, "")
	time.Sleep(disk.FineTick)
	swapForEmpty(t, h.Path)
	must(t, os.WriteFile(filepath.Join(h.Path, name), []byte(text), 0o600))
	if age > 0 {
		must(t, os.Chtimes(filepath.Join(h.Path, name), time.Time{}, time.Now().Add(-age)))
	}
	fill(t, h.Path, "scans/c.txt")
	return restarted(h)
}

func TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad(t *testing.T) {
	for name, c := range map[string]struct {
		name, text string
		age        time.Duration
		doubted    []string
	}{
		"longer than ever":           {"a.txt", "a text that is longer than all", 0, nil},
		"a new name":                 {"new.txt", "new", 0, nil},
		"only dropped":               {"a.txt", "a.txt", 0, archived[1:2]},
		"shorter":                    {"a.txt", "a", 0, archived[:2]},
		"a longer, earlier version":  {"a.txt", "an earlier text", 0, archived[:2]},
		"a file that was deleted":    {"deleted.txt", "deleted.txt", 0, archived[:2]},
		"a version before the stock": {"a.txt", "a text that is longer than all", time.Hour, archived[:2]},
		"a name before the stock":    {"new.txt", "new", time.Hour, archived[:2]},
	} {
		t.Run(name, func(t *testing.T) {
			h, cause, dropped := madeAnewWhileOff(t, c.name, c.text, c.age), Unfilled, http.StatusServiceUnavailable
			if c.doubted == nil {
				cause, dropped = "", http.StatusNotFound
			}
			expectLoss(t, h, cause)
			expectDoubted(t, h, c.doubted...)
			if !slices.ContainsFunc(h.stock.had.Last.entries(), func(e filelist.Entry) bool { return e.Name == c.name }) {
				t.Error("copies would deny the file that is there")
			}
			expectStatus(t, h, map[string]int{"/b.txt": dropped})
			if got := get(h, "/"+c.name).Body.String(); got != c.text || h.Lacks() {
				t.Errorf("it serves %q, and would leave readers to a copy: %v", got, h.Lacks())
			}
		})
	}
}

func TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := stocked(t, filepath.Join(t.TempDir(), "site"))
		swapForEmpty(t, h.Path)
		for range 2 {
			expectLoss(t, h, Emptied)
			time.Sleep(time.Minute)
		}
		expect := func(lacks bool, doubted ...string) {
			t.Helper()
			if expectDoubted(t, h, doubted...); h.Lacks() != lacks {
				t.Errorf("it would leave readers to a copy: %v", h.Lacks())
			}
		}
		fill(t, h.Path, "a.txt")
		expect(true)
		time.Sleep(briefAbsence / 2)
		must(t, os.WriteFile(filepath.Join(h.Path, "b.txt"), []byte("b"), 0o600))
		expect(true, "b.txt")
		time.Sleep(briefAbsence / 2)
		expect(true, "b.txt")
		time.Sleep(briefAbsence / 2)
		expect(false, "b.txt", "scans/c.txt")
		fill(t, h.Path, "b.txt")
		expect(false, "scans/c.txt")
		h = restarted(h)
		expect(false, "scans/c.txt")

		fill(t, h.Path, filelist.MendingFile)
		must(t, os.Chtimes(filepath.Join(h.Path, filelist.MendingFile), time.Time{}, time.Now()))
		expect(true)
		time.Sleep(briefAbsence)
		expect(false, "scans/c.txt")
	})
}

func TestCopiesKeepTheirVersionsUntilAMendingHasFinished(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		h := madeAnewWhileOff(t, "a.txt", "an earlier text", time.Hour)
		sign := filepath.Join(h.Path, filelist.MendingFile)
		fill(t, h.Path, filelist.MendingFile, "b.txt", "new.txt")
		expectLoss(t, h, Unfilled)
		if expectDoubted(t, h); !h.Lacks() {
			t.Error("the mending cannot reach a copy")
		}
		must(t, os.Chtimes(sign, time.Time{}, time.Now().Add(-time.Hour)))
		h = restarted(h)
		expectLoss(t, h, Unfilled)
		if expectDoubted(t, h, "a.txt"); h.Lacks() {
			t.Error("readers are left to a copy after the mending has stopped")
		}
		if confirmed {
			_, err := h.Confirm()
			must(t, err)
		} else {
			must(t, os.Remove(sign))
		}
		expectLoss(t, h, "")
		expectLoss(t, restarted(h), "")
	}
}

func TestAFolderThatIsMendedAtOnceIsNoRebuild(t *testing.T) {
	h := stocked(t, filepath.Join(t.TempDir(), "site"))
	fill(t, h.Path, filelist.MendingFile)
	expectLoss(t, h, "") // it has lost nothing
	time.Sleep(disk.FineTick)
	swapForEmpty(t, h.Path)
	fill(t, h.Path, filelist.MendingFile, "a.txt")
	expectListed(t, h, "a.txt", "b.txt", "scans/", "scans/c.txt")
	must(t, os.Remove(filepath.Join(h.Path, filelist.MendingFile)))
	expectLoss(t, h, Unfilled)
	fill(t, h.Path, archived...)
	expectLoss(t, h, "")
}

func TestAFurtherFileOfAnUnfilledFolderIsKeptLikeTheRest(t *testing.T) {
	h := madeAnewWhileOff(t, "new.txt", "new", time.Hour)
	expectDoubted(t, h, "a.txt", "b.txt")
	must(t, os.Rename(h.Path, h.Path+"-lost"))
	fill(t, h.Path, archived...)
	for range 2 {
		h = restarted(h)
		expectDoubted(t, h, "new.txt")
		expectStatus(t, h, map[string]int{"/new.txt": http.StatusServiceUnavailable})
	}
}

func TestAFurtherFileThatIsDeletedIsNotMissed(t *testing.T) {
	h := madeAnewWhileOff(t, "new.txt", "new", time.Hour)
	expectDoubted(t, h, "a.txt", "b.txt")
	want := []string{"a.txt", "b.txt", "new.txt"}
	if h.stock.had.Footings["."].Born != 0 { // or else the folder may be another again
		want = want[:2]
	}
	must(t, os.Remove(filepath.Join(h.Path, "new.txt")))
	expectDoubted(t, h, want...)
	fill(t, h.Path, archived...)
	expectDoubted(t, h, want[2:]...)
}

func TestAFurtherFileWhoseFolderWasAPageStopsNoList(t *testing.T) {
	h := madeAnewWhileOff(t, "a.txt", "a.txt", 0)
	fill(t, h.Path, "b.txt/old")
	must(t, os.Chtimes(filepath.Join(h.Path, "b.txt/old"), time.Time{}, time.Now().Add(-time.Hour)))
	expectDoubted(t, h, "b.txt")
}

func TestARestoreOfABackupFromBeforeTheStockIsNoRebuild(t *testing.T) {
	var breach error
	h := madeAnewWhileOff(t, "a.txt", "a text that is longer than all", 0)
	if get(h, filelist.ListPath); get(h, "/b.txt").Code == http.StatusNotFound {
		breach = errors.New("a file that has yet to come counts as deleted")
	}
	knownbug.Expect(t, "older-backup-empties-follower", breach)
}

func TestARebuildThatAddsNothingGivesMirrorsAList(t *testing.T) {
	var breach error
	if h := madeAnewWhileOff(t, "a.txt", "a", 0); get(h, filelist.ListPath).Code != http.StatusOK {
		breach = firstLoss(h)
	}
	knownbug.Expect(t, "rebuild-with-shorter-page-is-refused", breach)
}
