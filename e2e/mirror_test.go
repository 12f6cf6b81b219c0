//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestTheRecipesForAFolderAndItsMirror(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	ada, bo := w.terminal(owner), w.terminal(reader)
	essays, archive := filepath.Join(ada.Home, "essays"), filepath.Join(bo.Home, "archive", "essays")
	write := func(folder, name, text string) {
		w.check(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	expect := func(want map[string]string) {
		t.Helper()
		for name, text := range want {
			if got, _ := os.ReadFile(filepath.Join(archive, name)); string(got) != text {
				t.Errorf("the copy's %s is %.40q, not %.40q", name, got, text)
			}
		}
	}
	const signed = "---\nauthor: Ada\n---\nThe harbour"
	film := strings.Repeat("a film ", 1<<20)
	w.check(os.Mkdir(essays, 0o700))
	for name, text := range map[string]string{"index.html": "Welcome", "harbour.md": signed, "film.mp4": film, "old.txt": "old"} {
		write(essays, name, text)
	}
	link := w.follow(ada, w.recipe("hosting.md", "A folder or a file", 1)[0])
	w.check(owner.AwaitReachable(w.ctx, strings.Trim(strings.TrimPrefix(link, "http:"), "/")))
	bo.Words["LINK"] = link
	allow, mirror := w.recipe("hosting.md", "Authors and places", 3), w.recipe("copies.md", "Copying a site", 3)

	w.follow(bo, mirror[0])
	expect(map[string]string{"index.html": "Welcome", "film.mp4": film, "old.txt": "old", "harbour.md": ""})
	if got := w.follow(ada, allow[0]); !strings.HasSuffix(got, `harbour.md: an author ("Ada"); held back`) {
		t.Errorf("the list ends in %q", got)
	}
	w.follow(ada, allow[1])
	w.check(os.Remove(filepath.Join(essays, "old.txt")))
	if got := w.follow(bo, mirror[0]); !strings.Contains(got, "Fetched 1 file ") {
		t.Errorf("the second run ends in %q", got)
	}
	expect(map[string]string{"harbour.md": signed, "old.txt": "old"})

	w.follow(ada, allow[2])
	const penned = "---\nauthor: Ada Quill\n---\nThe tides"
	write(essays, "tides.md", penned)
	write(archive, "notes.txt", "mine")
	w.follow(bo, mirror[1])
	expect(map[string]string{"tides.md": penned})
	write(archive, "index.html", "Changed")
	w.follow(bo, mirror[2])
	expect(map[string]string{"old.txt": "", "notes.txt": "mine", "index.html": "Welcome", ".wick-mirror/changed/1/index.html": "Changed"})
}
