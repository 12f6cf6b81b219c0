//go:build unix

package folder

import (
	"errors"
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

var allArchived = []string{"a.txt", "b.txt", "scans/", "scans/c.txt"}

// settle lets a replaced folder stop filling.
func settle(t *testing.T, h *Handler) {
	t.Helper()
	scanned(t, h)
	time.Sleep(briefAbsence)
	scanned(t, h)
}

// goAway leaves an empty folder in a published one's place for a minute.
func goAway(t *testing.T, h *Handler) {
	swapForEmpty(t, h.Path)
	for range 2 {
		scanned(t, h)
		time.Sleep(time.Minute)
	}
}

// madeAnewWhileOff starts the router of a folder that has been replaced by one with a file of that name and text, and scans/c.txt.
// Its a.txt has once been "an earlier text", and it has had a deleted.txt.
func madeAnewWhileOff(t *testing.T, name, text string) (first, follower *Handler) {
	h := published(t, filepath.Join(t.TempDir(), "site"))
	put(t, h, "a.txt", "an earlier text")
	fill(t, h.Path, "deleted.txt")
	scanned(t, h)
	must(t, os.Remove(filepath.Join(h.Path, "deleted.txt")))
	fill(t, h.Path, "a.txt")
	follower = followerOf(t, h)
	swapForEmpty(t, h.Path)
	put(t, h, name, text)
	fill(t, h.Path, "scans/c.txt")
	return restarted(h), follower
}

func TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad(t *testing.T) {
	for name, c := range map[string]struct {
		name, text string
		want       []string
		served     bool
	}{
		"a new name":              {"new.txt", "new", []string{"new.txt"}, true},
		"only dropped":            {"a.txt", "a.txt", []string{"a.txt", "b.txt?"}, true},
		"shorter":                 {"a.txt", "b", []string{"a.txt", "b.txt?"}, true},
		"longer than ever":        {"a.txt", "a text that is longer than all", []string{"a.txt", "b.txt?"}, true},
		"an earlier version":      {"a.txt", "an earlier text", []string{"a.txt?", "b.txt?"}, false},
		"a file that was deleted": {"deleted.txt", "deleted.txt", []string{"a.txt?", "b.txt?"}, false},
		"a page turned folder":    {"b.txt/page", "new", []string{"b.txt/", "b.txt/page"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, follower := madeAnewWhileOff(t, c.name, c.text)
				settle(t, h)
				expectEdition(t, h, append(c.want, "scans/", "scans/c.txt")...)
				follow(t, follower)
				for _, holder := range []*Handler{h, follower} {
					if c.served {
						expectText(t, holder, "/"+c.name, c.text)
					} else {
						expectStatus(t, holder, map[string]int{"/" + c.name: 503})
					}
					if got := get(holder, "/b.txt").Code; got == http.StatusOK {
						t.Error("the dropped page is served")
					}
				}
			})
		})
	}
}

func TestARestoreOfABackupThatNoEditionHadDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, _ := madeAnewWhileOff(t, "a.txt", "a text that is longer than all")
		settle(t, h)
		expectStatus(t, h, map[string]int{"/b.txt": 503})
		fill(t, h.Path, "b.txt")
		expectText(t, h, "/b.txt", "b.txt")
		expectEdition(t, h, allArchived...)
	})
}

func TestARebuildThatAddsNothingGivesMirrorsAList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, _ := madeAnewWhileOff(t, "a.txt", "b")
		settle(t, h)
		if list := listOf(t, h); len(list) != 4 || list[0].Size != 1 || list[0].Pending() || list[1] != (filelist.Entry{Name: "b.txt"}) {
			t.Errorf("the list is %v", list)
		}
		if got := get(h, filelist.ListPath).Header().Get(filelist.FaultHeader); got != "1" {
			t.Errorf("%q files are said to be unreadable", got)
		}
		if changed, err := h.Confirm(t.Context()); !changed || err != nil {
			t.Fatalf("confirming gives %v, %v", changed, err)
		}
		expectEdition(t, h, "a.txt", "scans/", "scans/c.txt")
	})
}

func TestABackupThatHasEveryNameSetsNoCopyBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		scanned(t, h)
		put(t, h, "a.txt", "a later text")
		follower := followerOf(t, h)
		goAway(t, h)
		fill(t, h.Path, archived...)
		expectText(t, h, "/a.txt", "a later text")
		settle(t, h)
		expectEdition(t, h, "a.txt?", "b.txt", "scans/", "scans/c.txt")
		follow(t, follower)
		for _, holder := range []*Handler{h, follower} {
			expectStatus(t, holder, map[string]int{"/a.txt": 503, "/b.txt": 200})
		}
		kept := entryOf("a.txt", h.Site.Holder().Edition().At(h.pathOf("a.txt")).Kept())
		if got := asHolder(follower, filelist.ContentURL(kept, 0, kept.Size)).Body.String(); got != "a later text" {
			t.Errorf("mending would fetch %q", got)
		}
	})
}

func TestHoldersGetNoFileThatMayBeABackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		hashed, unhashed := listOf(t, h)[0], filelist.Entry{Name: "a.txt", Size: 5}
		expect := func(e filelist.Entry, status int) {
			t.Helper()
			if got := asHolder(h, filelist.ContentURL(e, 0, 5)).Code; got != status {
				t.Errorf("%v has status %d, want %d", e, got, status)
			}
		}
		expect(hashed, http.StatusOK)
		expect(unhashed, http.StatusOK)
		goAway(t, h)
		expect(hashed, http.StatusFailedDependency)
		put(t, h, "a.txt", "older")
		expect(hashed, http.StatusNotFound)
		expect(unhashed, http.StatusNotFound)
		_, err := h.Confirm(t.Context())
		must(t, err)
		expect(unhashed, http.StatusOK)
	})
}

func TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		follower := followerOf(t, h)
		goAway(t, h)
		expect := func(status int) {
			t.Helper()
			follow(t, follower)
			for _, holder := range []*Handler{h, follower} {
				expectStatus(t, holder, map[string]int{"/scans/c.txt": status})
				expectText(t, holder, "/b.txt", "b.txt")
			}
		}
		expect(http.StatusOK)
		fill(t, h.Path, "a.txt")
		expect(http.StatusOK)
		time.Sleep(briefAbsence * 3 / 4)
		put(t, h, "b.txt", "b") // half of it has come
		expect(http.StatusOK)
		time.Sleep(briefAbsence * 3 / 4)
		fill(t, h.Path, "b.txt")
		expect(http.StatusOK)
		time.Sleep(briefAbsence)
		expect(http.StatusServiceUnavailable)

		put(t, h, "a.txt", "an edit that makes it longer")
		expect(http.StatusServiceUnavailable)
		h = restarted(h)
		expect(http.StatusServiceUnavailable)
		fill(t, h.Path, "scans/c.txt")
		expect(http.StatusOK)
	})
}

func TestAFolderThatIsMendedAtOnceIsNoRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		swapForEmpty(t, h.Path)
		h.ExpectRestore()
		fill(t, h.Path, "a.txt")
		expectEdition(t, h, allArchived...)
		settle(t, h) // the mending has been stopped
		expectEdition(t, h, "a.txt", "b.txt?", "scans/", "scans/c.txt?")
		fill(t, h.Path, archived...)
		expectEdition(t, h, allArchived...)
	})
}

func TestCopiesKeepTheirVersionsUntilAMendingHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, _ := madeAnewWhileOff(t, "a.txt", "an earlier text")
		settle(t, h)
		fill(t, h.Path, "b.txt", "new.txt")
		for range 2 {
			expectEdition(t, h, "a.txt?", "b.txt", "new.txt", "scans/", "scans/c.txt")
			h = restarted(h)
		}
		fill(t, h.Path, "a.txt")
		expectEdition(t, h, "a.txt", "b.txt", "new.txt", "scans/", "scans/c.txt")
	})
}

func TestAPageThatIsAddedDuringADoubtIsLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, _ := madeAnewWhileOff(t, "a.txt", "a.txt")
		settle(t, h)
		put(t, h, "deleted again.txt", "new")
		put(t, h, "new.txt", "new")
		expectEdition(t, h, "a.txt", "b.txt?", "deleted again.txt", "new.txt", "scans/", "scans/c.txt")
		must(t, os.Remove(filepath.Join(h.Path, "deleted again.txt")))
		expectEdition(t, h, "a.txt", "b.txt?", "new.txt", "scans/", "scans/c.txt")

		must(t, os.Rename(h.Path, h.Path+"-lost"))
		fill(t, h.Path, archived...)
		h = restarted(h)
		settle(t, h)
		expectEdition(t, h, "a.txt", "b.txt", "new.txt?", "scans/", "scans/c.txt")
	})
}

func TestASiteWithoutFollowersServesItsNewPagesAtOnceAfterARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		swapForEmpty(t, h.Path)
		put(t, h, "a.txt", "edited")
		fill(t, h.Path, "new.txt")
		h = restarted(h)
		expectText(t, h, "/a.txt", "edited")
		expectStatus(t, h, map[string]int{"/b.txt": 503, "/new.txt": 200})
		time.Sleep(2 * briefAbsence)
		expectStatus(t, h, map[string]int{"/b.txt": 404, "/scans/": 404})
	})
}

func TestAFolderThatHasLostMostFilesWhileItsRouterWasOffDeletesNone(t *testing.T) {
	for gone, want := range map[int][]string{1: {"b.txt", "scans/", "scans/c.txt"}, 2: {"a.txt?", "b.txt?", "scans/", "scans/c.txt"}} {
		h := published(t, t.TempDir())
		for _, name := range archived[:gone] {
			must(t, os.Remove(filepath.Join(h.Path, name)))
		}
		h = restarted(h)
		expectStatus(t, h, map[string]int{"/a.txt": map[int]int{1: 404, 2: 503}[gone]}) // before any other scan
		expectEdition(t, h, want...)
	}
}

// Whoever deletes a file changes its directory's time, and a damaged disk need not.
func TestAFileThatVanishesWithoutATraceIsNoDeletion(t *testing.T) {
	h := published(t, t.TempDir())
	before, err := os.Stat(h.Path)
	must(t, err)
	must(t, os.Remove(filepath.Join(h.Path, archived[0])))
	must(t, os.Chtimes(h.Path, before.ModTime(), before.ModTime()))
	var breach error
	if get(restarted(h), "/"+archived[0]).Code == 404 {
		breach = errors.New("readers are told that there is no such file")
	}
	knownbug.Expect(t, "vanished-files-pass-for-deletions", breach)
}

func TestFilesThatAreHeldBackAtAStartAreNoLoss(t *testing.T) {
	h := published(t, t.TempDir())
	for _, name := range archived[:2] {
		must(t, os.WriteFile(filepath.Join(h.Path, name), []byte(signed), 0o600))
	}
	h = restarted(h)
	expectStatus(t, h, map[string]int{"/a.txt": 404, "/b.txt": 404, "/scans/c.txt": 200})
	expectEdition(t, h, "scans/", "scans/c.txt")
}

func TestWhatIsPublishedInAnotherFoldersPlaceIsBelieved(t *testing.T) {
	for _, unpublished := range []bool{false, true} {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		put(t, h, "a.txt", "a later text")
		scanned(t, h)
		if h = restarted(h); unpublished {
			h.Site.Change(func(holder *edition.Holder) { Forget(holder, 0) })
			swapForEmpty(t, h.Path)
		} else {
			h.Path = t.TempDir()
		}
		fill(t, h.Path, "a.txt")
		expectText(t, h, "/a.txt", "a.txt")
		expectStatus(t, h, map[string]int{"/b.txt": 404})
		expectEdition(t, h, "a.txt")
	}
}

func TestAFileThatARestoreHasLeftTruncatedIsNoEdit(t *testing.T) {
	whole := strings.Repeat("A line of the book.\n", 1000)
	for name, c := range map[string]struct {
		text            string
		inPlace, absent bool // the follower is
		edit            bool
	}{
		"truncated":                       {text: whole[:9001]},
		"empty":                           {},
		"an earlier version, truncated":   {text: strings.ToUpper(whole)[:8192]},
		"truncated in the same directory": {text: whole[:9001], inPlace: true},
		"edited":                          {text: whole[3:], edit: true},
		"edited, with the follower away":  {text: whole[3:], absent: true, edit: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := published(t, filepath.Join(t.TempDir(), "site"))
				put(t, h, "a.txt", whole)
				follower := followerOf(t, h)
				if c.inPlace {
					must(t, errors.Join(os.Remove(filepath.Join(h.Path, "b.txt")), os.Remove(filepath.Join(h.Path, "scans/c.txt"))))
				} else {
					swapForEmpty(t, h.Path)
				}
				put(t, h, "a.txt", c.text)
				copied := copyOf(follower).folder
				if c.absent {
					emptyCopy(t, follower)
				}
				h = restarted(h)
				settle(t, h)
				if !c.edit || c.absent {
					for range 2 {
						expectStatus(t, h, map[string]int{"/a.txt": 503})
						expectEdition(t, h, "a.txt?", "b.txt?", "scans/", "scans/c.txt?")
						h = restarted(h)
					}
				}
				want := c.text
				if copyOf(follower).folder = copied; !c.edit { // the restore goes on
					put(t, h, "a.txt", whole[:15001])
					expectEdition(t, h, "a.txt?", "b.txt?", "scans/", "scans/c.txt?")
					put(t, h, "a.txt", whole)
					want = whole
				}
				expectEdition(t, h, "a.txt", "b.txt?", "scans/", "scans/c.txt?")
				expectText(t, h, "/a.txt", want)
			})
		})
	}
}
