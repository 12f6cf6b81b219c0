//go:build unix

package folder

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

// crowd makes one request many times at once, and counts the statuses.
func crowd(h *Handler, size int, path string, headers ...string) map[int]int {
	var all sync.WaitGroup
	var mu sync.Mutex
	statuses := map[int]int{}
	for range size {
		all.Go(func() {
			status := get(h, path, headers...).Code
			mu.Lock()
			defer mu.Unlock()
			statuses[status]++
		})
	}
	all.Wait()
	return statuses
}

func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAStalledDiskHoldsFewRequestsAndNoVisitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var entered atomic.Int64
		back := make(chan struct{})
		h := site(t)
		h.Admit = func() error { // in place of a call to the disk
			entered.Add(1)
			<-back
			return nil
		}
		began := time.Now()
		if got := crowd(h, 100, "/poem.txt"); got[http.StatusServiceUnavailable] != 100 || entered.Load() != diskTurns {
			t.Errorf("%d requests reached the disk, and the statuses are %v", entered.Load(), got)
		}
		if waited := time.Since(began); waited < stallTime || waited > 2*stallTime {
			t.Errorf("they waited %v", waited)
		}
		close(back)
		if got := crowd(h, 100, "/poem.txt"); got[http.StatusOK] != 100 {
			t.Errorf("with the disk back, the statuses are %v", got)
		}
	})
}

func TestABusyDiskTurnsNobodyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := site(t)
		h.Admit = func() error { time.Sleep(stallTime / 2); return nil }
		if got := crowd(h, 100, "/poem.txt"); got[http.StatusOK] != 100 {
			t.Errorf("the statuses are %v", got)
		}
	})
}

// A slowReader takes the reply's first bytes only once something has happened.
type slowReader struct {
	*httptest.ResponseRecorder
	first sync.Once
	wait  func()
}

func (r *slowReader) Write(p []byte) (int, error) {
	r.first.Do(r.wait)
	return r.ResponseRecorder.Write(p)
}

func getSlowly(h *Handler, path string, wait func()) *bytes.Buffer {
	reader := &slowReader{ResponseRecorder: httptest.NewRecorder(), wait: wait}
	h.ServeHTTP(reader, httptest.NewRequest(http.MethodGet, path, nil))
	return reader.Body
}

func TestSlowReadersHoldNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := site(t)
		var all sync.WaitGroup
		for range 2 * diskTurns {
			all.Go(func() {
				if got := getSlowly(h, "/poem.txt", func() { time.Sleep(2 * stallTimeMidway) }).String(); got != "0123456789" {
					t.Errorf("a slow reader gets %q", got)
				}
			})
		}
		time.Sleep(time.Second)
		if began := time.Now(); get(h, "/poem.txt").Code != http.StatusOK || time.Since(began) > time.Second {
			t.Error("another reader is kept waiting")
		}
		all.Wait()
	})
}

func TestACrowdHasAFileSearchedOnce(t *testing.T) {
	long.Test(t)
	for _, path := range []string{"/book.html", filelist.PartPrefix + "book.html"} {
		cost := func(size int) uint64 {
			h := &Handler{Path: t.TempDir()}
			put(t, h, "book.html", strings.Repeat("<p>A line of a long book.</p>\n", 100_000))
			time.Sleep(2 * disk.FineTick)
			return allocated(func() { crowd(h, size, path, "Range", "bytes=0-9") })
		}
		if one, many := cost(1), cost(40); many > 2*one+40*4*pieceSize {
			t.Errorf("%s costs %d bytes for one reader, and %d for forty", path, one, many)
		}
	}
}

func TestACrowdAfterAMissingNameHasTheFolderReadSeldom(t *testing.T) {
	h := &Handler{Path: t.TempDir()}
	for i := range 3000 {
		must(t, os.Symlink("x", filepath.Join(h.Path, fmt.Sprintf("%0200d", i))))
	}
	time.Sleep(2 * disk.FineTick)
	one := allocated(func() { get(h, "/café") })
	if many := allocated(func() { crowd(h, 100, "/café") }); many > 25*one {
		t.Errorf("one request costs %d bytes, and a hundred %d", one, many)
	}
}

// withDescriptors does some work while the process can open only so many more files.
func withDescriptors(t *testing.T, left int, work func()) {
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	low := limit
	low.Cur = 256
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &low))
	var taken []int
	for fd, err := syscall.Dup(0); err == nil; fd, err = syscall.Dup(0) {
		taken = append(taken, fd)
	}
	closeAll := func(fds []int) {
		for _, fd := range fds {
			must(t, syscall.Close(fd))
		}
	}
	closeAll(taken[:left])
	work()
	closeAll(taken[left:])
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
}

func TestAShortageOfDescriptorsGivesNoWrongAnswer(t *testing.T) {
	top := t.TempDir()
	fill(t, top, "a/b/c/page.txt", "a/b/front/index.md", "a/b/copy/identity.json", "a/b/copy/config.toml", "a/b/copy/keys/secret")
	for _, path := range []string{
		"/a/b/c/page.txt", "/a/b/c/", "/a/b/front/", filelist.ListPath, filelist.WholePrefix + "a/b/c/page.txt",
		"/a/b/copy/identity.json", "/a/b/copy/keys/secret", "/a/b/copy/",
	} {
		want, refusals := get(&Handler{Path: top, Listed: true}, path), 0
		for left := range 8 {
			withDescriptors(t, left, func() {
				if got := get(&Handler{Path: top, Listed: true}, path); got.Code == http.StatusServiceUnavailable {
					refusals++
				} else if got.Code != want.Code || got.Body.String() != want.Body.String() {
					t.Errorf("with %d descriptors, %s gives %d: %.40q", left, path, got.Code, got.Body)
				}
			})
		}
		if refusals == 0 || refusals == 8 {
			t.Errorf("%s was refused %d times", path, refusals)
		}
	}
}

func TestARequestThatIsNotAdmittedOpensNothing(t *testing.T) {
	h := site(t)
	h.Admit = func() error { return errors.ErrUnsupported }
	expectStatus(t, h, map[string]int{"/poem.txt": 503, "/.env": 503, "/none": 503})
}

func TestAFolderThatCannotBeToldFromARoutersIsNotServed(t *testing.T) {
	tree, err := site(t).openTree()
	must(t, err)
	must(t, outsideRouters(tree.Root, "essays", true))
	must(t, tree.Close()) // so that each look-up fails
	if outsideRouters(tree.Root, "essays", true) == nil {
		t.Error("it counts as no router's")
	}
}

func TestAMirrorGetsOneVersionOfAFileThatIsOverwritten(t *testing.T) {
	h := &Handler{Path: t.TempDir(), Private: t.TempDir()}
	first := strings.Repeat("1", 4*alwaysRead)
	put(t, h, "base", first)
	got := getSlowly(h, filelist.WholePrefix+"base", func() {
		if err := os.WriteFile(filepath.Join(h.Path, "base"), bytes.Repeat([]byte("2"), len(first)), 0o600); err != nil {
			t.Error(err)
		}
	})
	if got.String() != first || lentToVisitors.Load() != 0 {
		t.Errorf("%d of %d bytes came, and %d are still lent", got.Len(), len(first), lentToVisitors.Load())
	}

	lentToVisitors.Add(filelist.MaxSize)
	defer lentToVisitors.Add(-filelist.MaxSize)
	getSlowly(h, filelist.WholePrefix+"base", func() {
		if lentToVisitors.Load() != filelist.MaxSize {
			t.Error("visitors get more than their share of the disk")
		}
	})
}

func TestAnErrandThatWasGivenUpBeginsNoReply(t *testing.T) {
	e, to := site(t).newErrand(), httptest.NewRecorder()
	close(e.givenUp)
	unavailable(&reply{errand: e, header: http.Header{}, to: to})
	if e.begun.Load() || to.Body.Len() > 0 {
		t.Errorf("the visitor has had %q, and would be cut off", to.Body)
	}
}
