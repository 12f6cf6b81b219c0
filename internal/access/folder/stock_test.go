//go:build unix

package folder

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

var archived = []string{"a.txt", "b.txt", "scans/c.txt"}

func fill(t *testing.T, folder string, names ...string) {
	t.Helper()
	for _, name := range names {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(folder, name), []byte(name), 0o600))
	}
}

// stocked publishes a folder with the archived files, and lists it once.
func stocked(t *testing.T, folder string) *Handler {
	t.Helper()
	fill(t, folder, archived...)
	h := &Handler{Path: folder, Listed: true, Stock: filepath.Join(t.TempDir(), "stocks", "one")}
	expectLoss(t, h, "")
	return h
}

// awaitStock waits for the writes that a handler has left to a slow disk. It writes nothing itself.
func awaitStock(h *Handler) { _ = h.stock.saver.Finish(func() error { return nil }) }

func restarted(h *Handler) *Handler {
	awaitStock(h)
	return &Handler{Path: h.Path, Listed: true, Stock: h.Stock}
}

func firstLoss(h *Handler) error {
	if all := h.Losses(); len(all) > 0 {
		return all[0]
	}
	return nil
}

// expectLoss expects a list just if there is no cause.
func expectLoss(t *testing.T, h *Handler, cause Cause) {
	t.Helper()
	status := get(h, filelist.ListPath).Code
	loss, lost := errors.AsType[*LossError](firstLoss(h))
	if cause == "" && (lost || status != http.StatusOK) || cause != "" && (!lost || loss.Cause != cause || status != http.StatusServiceUnavailable) {
		t.Fatalf("the list has status %d, and the loss is %v; want %q", status, firstLoss(h), cause)
	}
}

// expectListed expects the list for other holders to have just some names, and all their hashes.
func expectListed(t *testing.T, h *Handler, want ...string) {
	t.Helper()
	reply := httptest.NewRecorder()
	h.ServeHolder(reply, httptest.NewRequest(http.MethodGet, filelist.ListPath, nil))
	entries, err := filelist.Read(reply.Body)
	var names []string
	for _, e := range entries {
		names = append(names, e.Name)
	}
	if err != nil || !slices.Equal(names, want) || slices.ContainsFunc(entries, filelist.Entry.Pending) {
		t.Fatalf("holders get status %d and %v (%v), want %q", reply.Code, entries, err, want)
	}
}

func expectStatus(t *testing.T, h *Handler, want map[string]int) {
	t.Helper()
	for path, status := range want {
		if got := get(h, path).Code; got != status {
			t.Errorf("%s has status %d, want %d", path, got, status)
		}
	}
}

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
	h := stocked(t, filepath.Join(t.TempDir(), "site"))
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
	if wasLost, err := h.Confirm(); !wasLost || err != nil {
		t.Fatalf("confirming gives %v, %v", wasLost, err)
	}
	h = restarted(h)
	must(t, h.Check())
	expectLoss(t, h, "")
}

func TestAMemberCanDeleteEveryFile(t *testing.T) {
	h := stocked(t, t.TempDir())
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
		"begun anew":                {time.Minute, []string{"a.txt", "new.txt"}, true, ""},
		"rebuilt":                   {time.Second, archived[:2], false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := stocked(t, filepath.Join(t.TempDir(), "site"))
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
				}
			})
		})
	}
}

func TestAFileWithABadBlockIsNamedAndNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := restarted(stocked(t, t.TempDir()))
		must(t, h.Check())
		file, err := os.Open(filepath.Join(h.Path, "b.txt"))
		must(t, err)
		stamp, err := disk.StampOf(file)
		must(t, errors.Join(err, file.Close()))
		_ = h.readThrough("b.txt", stamp, func() error { return syscall.EIO }) // which stands for a while
		if reply := get(h, filelist.ListPath); reply.Code != http.StatusOK || reply.Header().Get(filelist.FaultHeader) != "1" {
			t.Errorf("the list has status %d and %v", reply.Code, reply.Header())
		}
		if lost := h.Losses(); len(lost) != 1 || *lost[0] != (LossError{"b.txt", Failing}) {
			t.Errorf("the losses are %v", lost)
		}
		time.Sleep(misreadRest)
		expectLoss(t, h, "")
	})
}

func FuzzStock(f *testing.F) {
	folder, stock := f.TempDir(), filepath.Join(f.TempDir(), "stock")
	must(f, os.WriteFile(filepath.Join(folder, "a.txt"), nil, 0o600))
	first := &Handler{Path: folder, Listed: true, Stock: stock}
	get(first, filelist.ListPath)
	awaitStock(first)
	genuine, err := os.ReadFile(stock)
	must(f, err)
	f.Add(genuine)
	f.Add(genuine[:len(genuine)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		h := &Handler{Path: folder, Listed: true, Stock: filepath.Join(t.TempDir(), "stock")}
		must(t, os.WriteFile(h.Stock, data, 0o600))
		_, err := h.Confirm()
		must(t, err)
		expectLoss(t, h, "")
	})
}
