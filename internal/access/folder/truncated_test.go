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

	"lanternwick.org/wick/internal/harness/knownbug"
)

// statusAfterRebuild returns that of a.txt, once the folder has been made anew with two texts. Both files had three blocks of "a".
func statusAfterRebuild(t *testing.T, a, b string) (status int) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		for _, name := range []string{"a.txt", "b.txt"} {
			put(t, h, name, blocks("a", 3))
		}
		followerOf(t, h)
		must(t, os.Rename(h.Path, h.Path+".old"))
		settle(t, h)
		fill(t, h.Path, archived...)
		put(t, h, "a.txt", a)
		put(t, h, "b.txt", b)
		settle(t, h)
		status = get(h, "/a.txt").Code
	})
	return status
}

func blocks(letter string, n int) string { return strings.Repeat(letter, n*copyBlock) }

func TestARebuiltPageOfARoundSizeIsPublished(t *testing.T) {
	for name, c := range map[string]struct {
		a, b string
		want int
	}{
		"beside another new page":     {blocks("b", 2), blocks("b", 2) + "b", http.StatusOK},
		"the start of the site's own": {blocks("a", 2), blocks("b", 2) + "b", http.StatusServiceUnavailable},
		"beside a page that is older": {blocks("b", 2), "b.txt", http.StatusServiceUnavailable},
	} {
		if got := statusAfterRebuild(t, c.a, c.b); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}

func TestTheOnlyNewPageOfARebuildIsPublishedAtARoundSize(t *testing.T) {
	var breach error
	if status := statusAfterRebuild(t, blocks("b", 2), blocks("a", 3)); status != http.StatusOK {
		breach = fmt.Errorf("it gives %d", status)
	}
	knownbug.Expect(t, "lone-page-of-a-round-size-is-doubted", breach)
}
