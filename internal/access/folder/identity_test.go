//go:build unix

package folder

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

func TestADeletionDoesNotWaitForAFileThatHasGotItsInode(t *testing.T) {
	h := published(t, t.TempDir())
	time.Sleep(2 * disk.FineTick)
	scanned(t, h)
	film := filepath.Join(h.Path, "film.bin")
	must(t, os.Rename(filepath.Join(h.Path, "a.txt"), film))
	must(t, os.Truncate(film, large+1))
	h.hashWait, h.hashing.jobs = time.Millisecond, map[string]*hashJob{"endless": {}} // so that the film's turn never comes
	scanned(t, h)
	if !h.Site.Holder().Edition().At(h.pathOf("a.txt")).Is(edition.Content{}) {
		t.Error("the edition still has the page")
	}
}

func TestAFollowerAnswersEveryPathThroughLinksAsTheFirstHolderDoes(t *testing.T) {
	long.Test(t)
	h := published(t, t.TempDir())
	fill(t, h.Path, "second/a.txt", "style/a.txt")
	for link, target := range map[string]string{"latest": "second", "second/style": "../style", "en": ".", "style/up": "..", "style/latest": "../second"} {
		must(t, os.Symlink(target, filepath.Join(h.Path, link)))
	}
	follower := followerOf(t, h)
	expectStatus(t, follower, map[string]int{"/latest/style/a.txt": http.StatusOK, "/en/style/a.txt": http.StatusOK, "/en/latest/a.txt": http.StatusOK})
	var compare func(directory string, depth int)
	compare = func(directory string, depth int) {
		for _, path := range []string{directory, directory + "a.txt"} {
			if want, got := get(h, path), get(follower, path); got.Code != want.Code || got.Body.String() != want.Body.String() {
				t.Fatalf("%s gives %d %q at the follower, and %d %q at the first holder", path, got.Code, got.Body, want.Code, want.Body)
			}
		}
		for _, step := range []string{"latest", "second", "style", "en", "up"} {
			if depth > 0 {
				compare(directory+step+"/", depth-1)
			}
		}
	}
	compare("/", 4)
}
