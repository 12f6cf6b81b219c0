//go:build unix

package folder

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

const signed = "---\nauthor: Ada\n---\nText\n"

// leaks returns the ways in which a visitor gets Ada's name, or learns of a file in the top folder.
func leaks(h *Handler, name string) (ways []string) {
	for _, path := range []string{"/" + name, filelist.PartPrefix + name} {
		for _, headers := range [][]string{nil, {"Accept", "text/html"}, {"Range", "bytes=4-20"}, {"If-None-Match", "*"}} {
			if get(h, path, headers...).Code != http.StatusNotFound {
				ways = append(ways, path+" "+strings.Join(headers, " "))
			}
		}
	}
	holder := httptest.NewRecorder()
	h.ServeHolder(holder, httptest.NewRequest(http.MethodGet, filelist.ListPath, nil))
	for way, reply := range map[string]*httptest.ResponseRecorder{"the top": get(h, "/"), "the list": get(h, filelist.ListPath), "a holder": holder} {
		if body := reply.Body.String(); strings.Contains(body, name) || strings.Contains(body, "Ada") {
			ways = append(ways, way)
		}
	}
	return ways
}

func TestAHeldBackFileLeaksNowhere(t *testing.T) {
	long.Test(t)
	for _, size := range append([]int64{int64(len(signed))}, sizes...) {
		for _, name := range []string{"essay.md", "index.md"} {
			h := folderOf(t, map[string]string{name: "Text"})
			must(t, os.Symlink(name, filepath.Join(h.Path, "alias")))
			time.Sleep(2 * disk.FineTick)
			if len(leaks(h, name)) < 10 {
				t.Fatal("the clean version is not served")
			}
			put(t, h, name, signed+strings.Repeat(" ", int(min(size, 1<<10))))
			must(t, os.Truncate(filepath.Join(h.Path, name), size))
			if ways := append(leaks(h, name), leaks(h, "alias")...); ways != nil {
				t.Errorf("%s of %d bytes gets out by %q", name, size, ways)
			}
		}
	}
	one := &Handler{Path: filepath.Join(folderOf(t, map[string]string{"a.md": signed}).Path, "a.md"), OneFile: true}
	if ways := leaks(one, "a.md"); ways != nil {
		t.Errorf("a lone file gets out by %q", ways)
	}
}

func TestAFileThatTurnsTellingMidwayIsCutOff(t *testing.T) {
	long.Test(t)
	const size, author = large + 1, "/Author (Ada)"
	for _, path := range []string{"/a.pdf", filelist.PartURL("a.pdf", size-3*pieceSize, 3*pieceSize)} {
		h := folderOf(t, nil)
		withoutSum(h, "a.pdf")
		name := filepath.Join(h.Path, "a.pdf")
		patch(t, name, size, 0, '%')
		request := httptest.NewRequest(http.MethodGet, path, nil)
		request.Header.Set("Range", "bytes=-100000")
		reply := meddler{httptest.NewRecorder(), sync.OnceFunc(func() {
			for i := range len(author) {
				patch(t, name, size, size-20+int64(i), author[i])
			}
		})}
		if h.ServeHTTP(reply, request); reply.Body.Len() == 0 || strings.Contains(reply.Body.String(), "Ada") {
			t.Errorf("%s: %d bytes came, or the author", path, reply.Body.Len())
		}
	}
}

func TestAnAgreementIsForOneVersion(t *testing.T) {
	h, agreement := folderOf(t, map[string]string{"a.md": signed}), &home.Agreement{}
	h.Allowed = Agreed(func() *home.Agreement { return agreement })
	s, err := h.Survey(func(string) bool { return true })
	must(t, err)
	agreement.Add(s.Telling[0].Version())
	put(t, h, "renamed.md", signed)
	put(t, h, "other.md", strings.Replace(signed, "Ada", "Eve", 1))
	put(t, h, "signed/other.md", signed+"More")
	put(t, h, "signed too.md", signed+"More")
	agreement.Always = []home.Path{"signed"}
	for name, want := range map[string]int{"a.md": 200, "renamed.md": 200, "other.md": 404, "signed/other.md": 200, "signed too.md": 404} {
		if got := get(h, "/"+name).Code; got != want {
			t.Errorf("%s: %d", name, got)
		}
	}
}

func TestFactsOutlastARestartButNotAChange(t *testing.T) {
	first := folderOf(t, map[string]string{"kept": "1", "changed": "2"})
	time.Sleep(2 * disk.FineTick)
	first.Private, first.memory.unsaved = t.TempDir(), 2*worthSaving
	before := listOf(t, first)
	put(t, first, "changed", "3")
	second := &Handler{Path: first.Path, Private: first.Private, Listed: true}
	must(t, second.Check())
	if second.memory.get("kept").Sum != before[1].Sum || listOf(t, second)[0].Sum == before[0].Sum {
		t.Errorf("after %v it knows %v", before, second.memory.known)
	}
	saved, err := os.ReadFile(first.memoryPath())
	must(t, err)
	saved[len(saved)/2] ^= 1
	must(t, os.WriteFile(first.memoryPath(), saved, 0o600))
	third := &Handler{Path: first.Path, Private: first.Private}
	if must(t, third.Check()); third.memory.count() > 0 {
		t.Error("a damaged file was believed")
	}
}
