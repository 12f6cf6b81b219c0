//go:build unix

package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
)

func TestAChangeIsOnTheDiskBeforeItIsStamped(t *testing.T) {
	h := published(t, t.TempDir())
	must(t, os.Mkdir(filepath.Join(h.Path, "poems"), 0o700))
	put(t, h, "poems/sea.txt", "first")
	scanned(t, h)
	expect := func(after string, want ...string) {
		t.Helper()
		var flushed []string
		before := ListSum(h.Site.Holder().Edition(), 0)
		h.flushed = func(place string) {
			if flushed = append(flushed, place); ListSum(h.Site.Holder().Edition(), 0) != before {
				t.Errorf("after %s, the edition has changed before %s was written out", after, place)
			}
		}
		scanned(t, h)
		if slices.Sort(flushed); !slices.Equal(flushed, want) {
			t.Errorf("after %s, it has written out %q", after, flushed)
		}
	}
	expect("no change")
	put(t, h, "poems/sea.txt", "second")
	expect("an edit", "poems", "poems/sea.txt")
	must(t, os.Remove(filepath.Join(h.Path, "poems/sea.txt")))
	time.Sleep(2 * disk.FineTick)
	put(t, h, "poems/sea.txt", "second")
	time.Sleep(2 * disk.FineTick)
	expectText(t, h, "/poems/sea.txt", "second")
	expect("the same bytes in a new file", "poems", "poems/sea.txt")
	must(t, os.Remove(filepath.Join(h.Path, "poems/sea.txt")))
	expect("a deletion", "poems")
	if runtime.GOOS == "linux" {
		for n := range 2 * mostFlushedSingly {
			put(t, h, fmt.Sprint("poems/", n), "built")
		}
		expect("a build", ".")
	}
}
