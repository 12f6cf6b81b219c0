//go:build unix

package folder

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// madeAnewWhileOff replaces a published folder with one that has only a.txt and b.txt, written in that order, and starts its router.
func madeAnewWhileOff(t *testing.T, a, b string) *Handler {
	h := stocked(t, filepath.Join(t.TempDir(), "site"))
	for range 2 { // until the list has every sum
		time.Sleep(time.Minute)
		expectLoss(t, h, "")
	}
	must(t, os.Rename(h.Path, h.Path+"-old"))
	must(t, os.Mkdir(h.Path, 0o700))
	write := func(name, text string) int64 {
		file, err := os.Create(filepath.Join(h.Path, name))
		must(t, err)
		defer file.Close()
		_, err = file.WriteString(text)
		must(t, err)
		stamp, err := disk.StampOf(file)
		must(t, err)
		return stamp.Changed
	}
	for first := write("a.txt", a); write("b.txt", b) == first; {
		continue // until the file system's clock has moved
	}
	h = restarted(h)
	for range 2 {
		_, _ = h.Survey(nil) // the caller asks for the loss
		time.Sleep(time.Minute)
	}
	return h
}

func TestARestoreWithAnEarlierVersionOfOneFileIsStillARestore(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		if h := madeAnewWhileOff(t, "a.txt", "b.txt"); h.Loss() == nil {
			t.Fatal("not even a restore of the same versions is noticed")
		}
		if h := madeAnewWhileOff(t, "a", "b.txt"); get(h, "/scans/c.txt").Code == http.StatusNotFound {
			breach = errors.New("a file that has yet to come counts as deleted")
		}
	})
	knownbug.Expect(t, "older-backup-empties-follower", breach)
}

func TestARebuildThatShortensItsLastPageIsNoRestore(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		must(t, madeAnewWhileOff(t, "a.txt", "b.txt, and more").Loss())
		breach = madeAnewWhileOff(t, "a.txt", "b").Loss()
	})
	knownbug.Expect(t, "rebuild-with-shorter-page-is-refused", breach)
}
