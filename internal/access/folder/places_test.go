//go:build unix

package folder

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// swapForEmpty leaves what an unmounted disk does: another folder, with nothing in it.
func swapForEmpty(t *testing.T, folder string) (putBack func()) {
	must(t, os.Rename(folder, folder+"-away"))
	fill(t, folder, ".keep")
	return func() {
		must(t, os.RemoveAll(folder))
		must(t, os.Rename(folder+"-away", folder))
	}
}

func TestAnEmptyFolderInThePlaceOfAFullOneIsMissing(t *testing.T) {
	h := published(t, filepath.Join(t.TempDir(), "site"))
	putBack := swapForEmpty(t, h.Path)
	for _, h := range []*Handler{h, restarted(h)} {
		if err := h.Check(); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the check gives %v", err)
		}
		expectLoss(t, h, Emptied)
		expectStatus(t, h, map[string]int{"/": 503, "/a.txt": 503})
	}
	putBack()
	must(t, h.Check())
	expectLoss(t, h, "")

	swapForEmpty(t, h.Path)
	if wasLost, err := h.Confirm(t.Context()); !wasLost || err != nil {
		t.Fatalf("confirming gives %v, %v", wasLost, err)
	}
	h = restarted(h)
	must(t, h.Check())
	expectLoss(t, h, "")
}

func TestAMemberCanDeleteEveryFile(t *testing.T) {
	h := published(t, t.TempDir())
	top, err := os.Open(h.Path)
	must(t, err)
	defer top.Close()
	if footing, _ := disk.FootingOf(top); footing.Born == 0 {
		t.Skip("this file system does not say when a folder was made")
	}
	for _, name := range []string{"a.txt", "b.txt", "scans"} {
		must(t, os.RemoveAll(filepath.Join(h.Path, name)))
	}
	must(t, h.Check())
	expectLoss(t, h, "")
	expectStatus(t, h, map[string]int{"/": 200, "/a.txt": 404})
}

func TestAFolderThatIsBeingRestoredGivesNoList(t *testing.T) {
	for name, c := range map[string]struct {
		away    time.Duration
		then    []string
		restart bool
		want    Cause
	}{
		"begun":                     {time.Minute, archived[:2], false, Unfilled},
		"begun before a restart":    {time.Minute, archived[:2], true, Unfilled},
		"begun with the router off": {0, archived[:2], true, Unfilled},
		"restored":                  {time.Minute, archived, true, ""},
		"begun anew":                {time.Minute, []string{"a.txt", "new.txt"}, true, Unfilled},
		"rebuilt":                   {time.Second, archived[:2], false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := published(t, filepath.Join(t.TempDir(), "site"))
				must(t, os.Rename(h.Path, h.Path+"-away"))
				for range 2 {
					if h.Check() == nil {
						t.Fatal("it is not missed")
					}
					time.Sleep(c.away)
				}
				fill(t, h.Path, c.then...)
				if c.restart {
					h = restarted(h)
				}
				if expectLoss(t, h, c.want); c.want != "" {
					expectStatus(t, h, map[string]int{"/a.txt": 200, "/scans/c.txt": 503, "/never.txt": 404})
					expectEdition(t, h, allArchived...)
				}
			})
		})
	}
}

func TestAFileWithABadBlockIsNamedAndNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := restarted(published(t, t.TempDir()))
		file, err := os.Open(filepath.Join(h.Path, "b.txt"))
		must(t, err)
		stamp, err := disk.StampOf(file)
		must(t, errors.Join(err, file.Close()))
		_ = h.readThrough("b.txt", stamp, func() error { return syscall.EIO }) // which stands for a while
		if reply := get(h, filelist.ListPath); reply.Code != http.StatusOK || reply.Header().Get(filelist.FaultHeader) != "1" {
			t.Errorf("the list has status %d and %v", reply.Code, reply.Header())
		}
		if lost := h.Away(); len(lost) != 1 || *lost[0] != (LossError{"b.txt", Failing}) {
			t.Errorf("the losses are %v", lost)
		}
		time.Sleep(misreadRest)
		expectLoss(t, h, "")
	})
}

func FuzzPlaces(f *testing.F) {
	first := &Handler{Path: f.TempDir(), Listed: true}
	must(f, os.WriteFile(filepath.Join(first.Path, "a.txt"), nil, 0o600))
	must(f, first.Scan(f.Context()))
	genuine := first.site().Holder().Memo(placesMemo(0))
	f.Add(genuine)
	f.Add(genuine[:len(genuine)/2])
	f.Fuzz(func(t *testing.T, memo string) {
		h := &Handler{Path: first.Path, Listed: true}
		h.site().Change(func(holder *edition.Holder) { holder.SetMemo(placesMemo(0), memo) })
		_, err := h.Confirm(t.Context())
		must(t, err)
		expectLoss(t, h, "")
	})
}

func TestAPartialRestoreListsNoDirectoryWhoseFrontPageWasWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		h.Listed = false
		put(t, h, "scans/index.md", "---\nauthor: A Writer\n---\n")
		scanned(t, h)
		must(t, os.Rename(h.Path, h.Path+"-away"))
		fill(t, h.Path, "a.txt", "scans/c.txt")
		h = restarted(h)
		for range 3 {
			_ = h.Scan(t.Context()) // it fails while the folder may be filling
			time.Sleep(time.Minute)
		}
		if reply := get(h, "/scans/"); reply.Code == http.StatusOK {
			t.Errorf("it is listed: %.100s", reply.Body)
		}
	})
}
