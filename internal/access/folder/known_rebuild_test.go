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
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestARebuiltPageOfARoundSizeIsPublished(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		for _, name := range []string{"a.txt", "b.txt"} {
			put(t, h, name, strings.Repeat("a", 3*copyBlock))
		}
		followerOf(t, h)
		must(t, os.Rename(h.Path, h.Path+".old"))
		scanned(t, h)
		time.Sleep(briefAbsence)
		scanned(t, h)
		fill(t, h.Path, archived...)
		put(t, h, "a.txt", strings.Repeat("b", 2*copyBlock))
		put(t, h, "b.txt", strings.Repeat("b", 2*copyBlock+1))
		settle(t, h)
		expectStatus(t, h, map[string]int{"/b.txt": http.StatusOK})
		if code := get(h, "/a.txt").Code; code != http.StatusOK {
			breach = fmt.Errorf("it gives %d", code)
		}
	})
	knownbug.Expect(t, "rebuild-doubts-pages-of-a-round-size", breach)
}
