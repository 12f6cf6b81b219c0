//go:build unix

package folder

import (
	"crypto/sha256"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
)

func listOf(t *testing.T, h *Handler) []filelist.Entry {
	t.Helper()
	entries, err := filelist.Read(get(h, filelist.ListPath).Body)
	must(t, err)
	return entries
}

func TestTheListHasWhatIsServedAndNothingElse(t *testing.T) {
	h := site(t)
	must(t, os.Symlink("essays", filepath.Join(h.Path, "newest")))
	must(t, os.Symlink("..", filepath.Join(h.Path, "essays", "up")))
	var names []string
	for _, e := range listOf(t, h) {
		names = append(names, e.Name)
		if body := get(h, "/"+e.Name).Body.Bytes(); !e.IsFolder() && (e.Sum != sha256.Sum256(body) || e.Size != int64(len(body))) {
			t.Errorf("%v is served as %q", e, body)
		}
	}
	want := []string{awkwardName, "essays/", "essays/index.html", "latest", "newest/", "newest/index.html", "plain/", "plain/é.md", "poem.txt"}
	if !slices.Equal(names, want) {
		t.Errorf("got %q", names)
	}
	for _, path := range unpublished {
		if reply := get(h, filelist.PartPrefix+path); reply.Code != http.StatusNotFound {
			t.Errorf("a part of %q: %d", path, reply.Code)
		}
	}
}

func TestTwoCopiesHaveOneListAndTheSameTags(t *testing.T) {
	a, b := folderOf(t, map[string]string{"x": "1", "d/y": "2"}), folderOf(t, map[string]string{"d/y": "2", "x": "1"})
	for _, h := range []*Handler{a, b} {
		patch(t, filepath.Join(h.Path, "film"), large+1, 7, 'a')
	}
	for _, path := range []string{filelist.ListPath, "/x", "/film"} {
		first, second := get(a, path, "Range", "bytes=0-0").Header().Get("ETag"), get(b, path, "Range", "bytes=0-0").Header().Get("ETag")
		if first == "" || first != second || get(b, path, "If-None-Match", first).Code != http.StatusNotModified {
			t.Errorf("%s has the tags %s and %s", path, first, second)
		}
	}
}

func TestThereIsNoListUnlessTheMemberKnowsOfIt(t *testing.T) {
	h := folderOf(t, map[string]string{"a": ""})
	h.Listed = false
	expectStatus(t, h, map[string]int{filelist.ListPath: http.StatusForbidden, "/": http.StatusNotFound})
	put(t, h, "inner/index.html", "")
	put(t, h, "inner/draft", "")
	if reply := get(h, filelist.ListPath); reply.Code != http.StatusForbidden || strings.Contains(reply.Body.String(), "draft") {
		t.Errorf("got %d %q", reply.Code, reply.Body)
	}
}

// Only a 32-bit build can fail this, and .ci/run has one.
func TestSizesBeyond32Bits(t *testing.T) {
	for _, size := range []int64{2 << 30, 5 << 30} {
		stop := make(chan struct{})
		h := &Handler{Path: t.TempDir(), Stop: stop, hashWait: 1, Listed: true}
		patch(t, filepath.Join(h.Path, "film"), size, size-1, 'z')
		reply := get(h, "/film", "Range", "bytes=-1")
		if reply.Body.String() != "z" || reply.Header().Get("ETag") != "" {
			t.Errorf("%d bytes: %d %q, with the tag %s before any hash", size, reply.Code, reply.Body, reply.Header().Get("ETag"))
		}
		if got := visit(h, "GET "+filelist.PartURL("film", size-1, 1)+" HTTP/1.0\r\n\r\n"); !strings.HasSuffix(got, "\r\n\r\nz") {
			t.Errorf("%d bytes, as a part: %q", size, got)
		}
		if got := listOf(t, h); len(got) != 1 || got[0].Size != size || !got[0].Pending() {
			t.Errorf("%d bytes are listed as %v", size, got)
		}
		close(stop)
	}
}
