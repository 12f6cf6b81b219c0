//go:build unix

package folder

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/knownbug"
)

var backedUp = strings.Repeat("the backup's text", pieceSize)

const laterText = "a later text"

// revised returns a first holder whose a.txt was backedUp at some time, and has had laterText for an hour.
func revised(t *testing.T) (first, follower *Handler, backup time.Time) {
	h := published(t, filepath.Join(t.TempDir(), "site"))
	siteOf(h).dated, backup = true, time.Now()
	for _, text := range []string{backedUp, laterText} {
		putDated(t, h, "a.txt", text, time.Now())
		scanned(t, h)
		time.Sleep(time.Hour)
	}
	return h, followerOf(t, h), backup
}

func putDated(t *testing.T, h *Handler, name, text string, date time.Time) {
	put(t, h, name, text)
	must(t, os.Chtimes(filepath.Join(h.Path, name), date, date))
}

// keptBy returns the text that a follower keeps at a.txt once it has caught up.
func keptBy(t *testing.T, follower *Handler) string {
	follow(t, follower)
	fetchAll(t, follower)
	kept := entryOf("a.txt", follower.Site.Holder().Edition().At(follower.pathOf("a.txt")).Kept())
	return asHolder(follower, filelist.ContentURL(kept, 0, kept.Size)).Body.String()
}

func TestARestoreIntoTheSameDirectorySetsNoCopyBack(t *testing.T) {
	for _, way := range []string{"scanned", "asked for", "glanced at", "while off", "after a deletion", "after it was filed", "dated later"} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, follower, backup := revised(t)
				if way == "after a deletion" {
					must(t, os.Remove(filepath.Join(h.Path, "a.txt")))
					scanned(t, h)
				}
				if way == "after it was filed" {
					putDated(t, h, "filed.txt", backedUp, backup)
					scanned(t, h)
				}
				if way == "dated later" {
					putDated(t, h, "a.txt", backedUp, time.Now())
					scanned(t, h)
				}
				putDated(t, h, "a.txt", backedUp, backup)
				switch way {
				case "after it was filed":
					must(t, os.Remove(filepath.Join(h.Path, "filed.txt")))
				case "scanned", "dated later":
					settle(t, h)
				case "glanced at":
					must(t, h.Glance(t.Context()))
				case "while off":
					h = restarted(h)
				}
				expectStatus(t, h, map[string]int{"/a.txt": http.StatusServiceUnavailable, "/b.txt": http.StatusOK})
				if got := keptBy(t, follower); got == backedUp || got != laterText && way != "after a deletion" {
					t.Errorf("the follower has %.20q", got)
				}
				_, err := h.Confirm(t.Context())
				must(t, err)
				if got := keptBy(t, follower); got != backedUp || get(h, "/a.txt").Body.String() != backedUp {
					t.Errorf("once it is confirmed, the follower has %.20q, or the first holder refuses it", got)
				}
			})
		})
	}
}

func TestOrdinaryChangesWithOldDatesOrContentsAreBelieved(t *testing.T) {
	rename := func(t *testing.T, h *Handler, from, to string) {
		must(t, os.Rename(filepath.Join(h.Path, from), filepath.Join(h.Path, to)))
	}
	for way, change := range map[string]func(*testing.T, *Handler, time.Time) string{
		"an undo": func(t *testing.T, h *Handler, _ time.Time) string {
			putDated(t, h, "a.txt", backedUp, time.Now())
			return backedUp
		},
		"an older file that the site never had": func(t *testing.T, h *Handler, old time.Time) string {
			putDated(t, h, "a.txt", "from a drawer", old)
			return "from a drawer"
		},
		"a move within the site": func(t *testing.T, h *Handler, old time.Time) string {
			putDated(t, h, "first-draft.txt", backedUp, old)
			scanned(t, h)
			rename(t, h, "first-draft.txt", "a.txt")
			return backedUp
		},
		"an editor's backup": func(t *testing.T, h *Handler, old time.Time) string {
			putDated(t, h, "a.txt~", backedUp, old)
			scanned(t, h)
			rename(t, h, "a.txt~", "a.txt")
			return backedUp
		},
		"a copy within the site": func(t *testing.T, h *Handler, old time.Time) string {
			putDated(t, h, "first-draft.txt", backedUp, old)
			scanned(t, h)
			putDated(t, h, "a.txt", backedUp, old)
			return backedUp
		},
		"a move out and in again": func(t *testing.T, h *Handler, _ time.Time) string {
			rename(t, h, "a.txt", "../a.txt")
			scanned(t, h)
			rename(t, h, "../a.txt", "a.txt")
			return laterText
		},
	} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, follower, backup := revised(t)
				want := change(t, h, backup)
				if got, kept := get(h, "/a.txt").Body.String(), keptBy(t, follower); got != want || kept != want {
					t.Errorf("a reader gets %.20q, and the follower has %.20q", got, kept)
				}
			})
		})
	}
}

func TestARestoreWithNewDatesSetsNoCopyBack(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		h, follower, _ := revised(t)
		putDated(t, h, "a.txt", backedUp, time.Now())
		if got := keptBy(t, follower); got == backedUp {
			breach = fmt.Errorf("the follower has %.17q", got)
		}
	})
	knownbug.Expect(t, "undated-restore-passes-for-an-undo", breach)
}

func TestARestoreThatDatesItsFilesLastShowsNoneMeanwhile(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		h, follower, backup := revised(t)
		putDated(t, h, "a.txt", backedUp, time.Now())
		if got := keptBy(t, follower); got == backedUp {
			breach = fmt.Errorf("the follower has taken %.17q", got)
		}
		must(t, os.Chtimes(filepath.Join(h.Path, "a.txt"), backup, backup))
		settle(t, h)
		expectStatus(t, h, map[string]int{"/a.txt": http.StatusServiceUnavailable})
	})
	knownbug.Expect(t, "undated-restore-passes-for-an-undo", breach)
}

func TestAnUndoIsBelievedAfterAFastClockIsPutRight(t *testing.T) {
	h := published(t, filepath.Join(t.TempDir(), "site"))
	put(t, h, "a.txt", backedUp)
	scanned(t, h)
	put(t, h, "a.txt", laterText)
	h.Site.Change(func(holder *edition.Holder) { holder.SetTime(time.Now().Add(time.Hour)) })
	scanned(t, h)
	expectText(t, h, "/a.txt", laterText)
	put(t, h, "a.txt", backedUp)
	var breach error
	if status := get(h, "/a.txt").Code; status != http.StatusOK {
		breach = fmt.Errorf("the page gives %d", status)
	}
	knownbug.Expect(t, "fast-clock-doubts-an-undo", breach)
}
