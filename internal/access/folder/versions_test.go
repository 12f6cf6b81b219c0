//go:build unix

package folder

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

// folderOf publishes files that all have one time, as reproducible builds make them.
func folderOf(t *testing.T, files map[string]string) *Handler {
	h := &Handler{Path: t.TempDir(), TagKey: []byte("key"), Listed: true, hashWait: time.Hour}
	for name, text := range files {
		put(t, h, name, text)
	}
	return h
}

func put(t *testing.T, h *Handler, name, text string) {
	name = filepath.Join(h.Path, name)
	must(t, os.MkdirAll(filepath.Dir(name), 0o700))
	must(t, os.WriteFile(name, []byte(text), 0o600))
	must(t, os.Chtimes(name, time.Unix(1, 0), time.Unix(1, 0)))
}

// patch changes a byte in place, and keeps the file's size and time.
func patch(t *testing.T, name string, size, at int64, value byte) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, err)
	_, err = file.WriteAt([]byte{value}, at)
	must(t, errors.Join(err, file.Truncate(size), file.Close(), os.Chtimes(name, time.Unix(1, 0), time.Unix(1, 0))))
}

var sizes = []int64{3 * pieceSize, alwaysRead + 1, large + 1}

func TestAChangeThatKeepsSizeAndTimeIsSeen(t *testing.T) {
	long.Test(t)
	for _, size := range sizes {
		h := folderOf(t, nil)
		name := filepath.Join(h.Path, "book")
		patch(t, name, size, size-1, 'a')
		time.Sleep(2 * disk.FineTick) // so that its digest is remembered
		old := get(h, "/book", "Range", "bytes=0-0").Header()
		if got := get(h, "/book", "If-None-Match", old.Get("ETag")).Code; got != http.StatusNotModified {
			t.Errorf("%d bytes, unchanged: %d", size, got)
		}
		patch(t, name, size, size-1, 'b')
		for _, headers := range [][]string{
			{"If-None-Match", old.Get("ETag")}, {"If-Modified-Since", old.Get("Last-Modified")},
			{"If-Range", old.Get("ETag"), "Range", "bytes=1-"}, {"If-Range", old.Get("Last-Modified"), "Range", "bytes=1-"},
		} {
			if got := get(h, "/book", headers...).Code; got != http.StatusOK {
				t.Errorf("%d bytes, changed, %s: %d", size, headers[0], got)
			}
		}
		later := get(h, "/book", "If-Modified-Since", old.Get("Last-Modified"), "Range", "bytes=0-0").Header()
		for date, want := range map[string]int{
			old.Get("Last-Modified"): http.StatusPreconditionFailed, later.Get("Last-Modified"): http.StatusPartialContent, "no date": http.StatusPartialContent,
		} {
			if got := get(h, "/book", "If-Unmodified-Since", date, "Range", "bytes=1-1").Code; got != want {
				t.Errorf("%d bytes, changed, unmodified since %s: %d", size, date, got)
			}
		}
	}
}

// meddler changes the file once the reply has begun.
type meddler struct {
	*httptest.ResponseRecorder
	change func()
}

func (m meddler) Write(p []byte) (int, error) {
	m.change()
	return m.ResponseRecorder.Write(p)
}

func TestAReplyNeverJoinsTwoVersions(t *testing.T) {
	long.Test(t)
	for _, size := range sizes {
		h := folderOf(t, nil)
		name := filepath.Join(h.Path, "book")
		during := func(change func()) []byte {
			patch(t, name, size, size-1, 'a')
			reply := meddler{httptest.NewRecorder(), sync.OnceFunc(change)}
			h.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/book", nil))
			return reply.Body.Bytes()
		}
		if got := during(func() { patch(t, name, size, size-1, 'b') }); int64(len(got)) == size {
			t.Errorf("%d bytes: a file that was overwritten midway arrived whole", size)
		}
		got := during(func() {
			patch(t, name+".new", size, size-1, 'b')
			must(t, os.Rename(name+".new", name))
		})
		if int64(len(got)) != size || got[size-1] != 'a' {
			t.Errorf("%d bytes: a new release spoilt the old one's download, which has %d", size, len(got))
		}
	}
}

func TestTagsMatchBodiesDuringRenames(t *testing.T) {
	long.Test(t)
	h := folderOf(t, map[string]string{"a": "first", "b": "other", "page": "first"})
	tags := map[string]string{"first": get(h, "/a").Header().Get("ETag"), "other": get(h, "/b").Header().Get("ETag")}
	done := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-done:
				return
			default:
				_ = os.Link(filepath.Join(h.Path, "ab"[i%2:][:1]), filepath.Join(h.Path, ".new"))
				_ = os.Rename(filepath.Join(h.Path, ".new"), filepath.Join(h.Path, "page"))
			}
		}
	})
	wrong := 0
	for range 20_000 {
		if reply := get(h, "/page"); reply.Code != http.StatusOK || reply.Header().Get("ETag") != tags[reply.Body.String()] {
			wrong++
		}
	}
	close(done)
	writer.Wait()
	if wrong > 0 {
		t.Errorf("%d replies were wrong", wrong)
	}
}

func TestDatesFollowTheContentAndOnlyGoForward(t *testing.T) {
	h := folderOf(t, nil)
	copied := ""
	for _, text := range strings.Split("abcdefgaba", "") {
		put(t, h, "page", text)
		reply := get(h, "/page", "If-Modified-Since", copied)
		before, _ := http.ParseTime(copied)
		copied = reply.Header().Get("Last-Modified")
		if date, err := http.ParseTime(copied); err != nil || !date.After(before) || reply.Body.String() != text {
			t.Fatalf("after %v came %q, %q", before, copied, reply.Body)
		}
		must(t, os.Chtimes(filepath.Join(h.Path, "page"), time.Now(), time.Now()))
		if got := get(h, "/page", "If-Modified-Since", copied).Code; got != http.StatusNotModified {
			t.Errorf("a current copy got %d", got)
		}
	}
}

func TestDigestKnowsUTF8AcrossPieces(t *testing.T) {
	for shift := range 5 {
		text := []byte(strings.Repeat("x", shift) + strings.Repeat("𝄞", pieceSize/2))
		for want, content := range map[bool][]byte{true: text, false: text[:len(text)-1]} {
			if d, err := digestOf(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), func() error { return nil }); err != nil || d.utf8 != want {
				t.Errorf("shifted by %d: %v, %v", shift, d.utf8, err)
			}
		}
	}
}

// withoutSum keeps a file's hash from ever being ready.
func withoutSum(h *Handler, place string) {
	h.hashing.Lock()
	defer h.hashing.Unlock()
	h.hashWait, h.hashing.jobs = 1, map[string]*hashJob{place: {}}
}

func TestADownloadSurvivesWhatLeavesItsBytesAlone(t *testing.T) {
	long.Test(t)
	const size = large + 1
	for what, c := range map[string]struct {
		change func(name string)
		whole  bool
	}{
		"appended":  {func(name string) { patch(t, name, size+9, size+8, 'b') }, true},
		"touched":   {func(name string) { must(t, os.Chtimes(name, time.Now(), time.Now())) }, true},
		"renamed":   {func(name string) { must(t, os.Rename(name, name+".new")) }, true},
		"truncated": {func(name string) { must(t, os.Truncate(name, size-1)) }, false},
		"rewritten": {func(name string) { patch(t, name, size, 0, 'b'); patch(t, name, size, size-1, 'b') }, false},
	} {
		for _, tagged := range []bool{true, false} {
			h := folderOf(t, nil)
			if !tagged {
				withoutSum(h, "book")
			}
			name := filepath.Join(h.Path, "book")
			patch(t, name, size, size-1, 'a')
			reply := meddler{httptest.NewRecorder(), sync.OnceFunc(func() { c.change(name) })}
			reply.Body.Grow(size)
			h.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/book", nil))
			if whole := reply.Body.Len() == size; whole != c.whole || tagged != (reply.Header().Get("ETag") != "") {
				t.Errorf("%s, tagged %v: %d bytes came, with the tag %s", what, tagged, reply.Body.Len(), reply.Header().Get("ETag"))
			}
		}
	}
}
