//go:build unix

package folder

import (
	"cmp"
	"crypto/sha256"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

func TestABundleHasOnlyWhatIsPublishedNow(t *testing.T) {
	first, allowed := published(t, t.TempDir()), true
	first.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return allowed }
	fill(t, first.Path, ".hidden", "edited", "deleted")
	put(t, first, "signed", signed)
	for !first.memory.get("a.txt").hashed() || !first.memory.get("scans/c.txt").hashed() { // their stamps must settle
		time.Sleep(disk.FineTick)
		scanned(t, first)
	}
	follower := followerOf(t, first)
	allowed = false
	put(t, first, "edited", "EDITED")
	must(t, os.Remove(filepath.Join(first.Path, "deleted")))
	var wanted []filelist.Entry
	for _, name := range []string{"a.txt", ".hidden", "edited", "deleted", "signed", "scans/c.txt"} {
		text := cmp.Or(map[string]string{"signed": signed}[name], name)
		wanted = append(wanted, filelist.Entry{Name: name, Size: int64(len(text)), Sum: sha256.Sum256([]byte(text))})
	}
	for _, bad := range [][]filelist.Entry{wanted, {{Name: "a.txt", Size: filelist.MaxBundle + 1}}} {
		if code := ask(first.ServeHTTP, filelist.BundleURL(bad)).Code; code != http.StatusBadRequest {
			t.Errorf("%v gives %d", bad, code)
		}
	}
	url := filelist.BundleURL(slices.Delete(wanted, 1, 2))
	const want = "+a.txt\x00\x00\x00+scans/c.txt"
	got := ask(first.ServeHTTP, url).Body.String()
	follow(t, follower)
	if followed := ask(follower.ServeHTTP, url).Body.String(); got != want || followed != want {
		t.Errorf("the first holder gives %q, and the follower %q", got, followed)
	}
}

func FuzzBundle(f *testing.F) {
	f.Add(filelist.BundleURL([]filelist.Entry{{Name: "a", Size: 3, Sum: filelist.Sum{1}}, {Name: "b;c, d"}})[len(filelist.BundlePath)+1:])
	f.Fuzz(func(t *testing.T, query string) {
		files, ok := filelist.ParseBundle(query)
		if again, _ := filelist.ParseBundle(filelist.BundleURL(files)[len(filelist.BundlePath)+1:]); ok && !slices.Equal(again, files) {
			t.Errorf("%v comes back as %v", files, again)
		}
	})
}
