package holders

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFileIsHeldBackAtAFollowerWhileTheWholeFolderIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		synctest.Wait()
		var undone atomic.Bool
		first.files.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return !undone.Load() }
		must(0, os.WriteFile(filepath.Join(first.folder, "signed.md"), []byte("---\nauthor: Ada Quill\n---\n"), 0o600))
		second := first.invite()
		second.serves("one")
		must(0, os.RemoveAll(first.folder))
		time.Sleep(time.Minute)
		must(os.Stat(filepath.Join(second.folder, "signed.md")))

		undone.Store(true)
		for range 4 {
			second.serves("one")
			if _, err := os.Stat(filepath.Join(second.folder, "signed.md")); err == nil {
				t.Fatal("the follower still has the file")
			}
		}
	})
}

func TestAPageThatASlowRebuildDropsIsNotServed(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		must(0, os.WriteFile(filepath.Join(first.folder, "dropped.txt"), []byte("withdrawn"), 0o600))
		second := first.invite()
		second.serves("one")
		must(0, os.Rename(first.folder, filepath.Join(t.TempDir(), "old")))
		time.Sleep(time.Minute)
		must(0, os.Mkdir(first.folder, 0o700))
		first.put("one")
		time.Sleep(time.Minute)
		reply := httptest.NewRecorder()
		if second.files.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/dropped.txt", nil)); second.Ready() && reply.Code == http.StatusOK {
			breach = errors.New("the follower serves the dropped page")
		}
	})
	knownbug.Expect(t, "slow-rebuild-keeps-dropped-page", breach)
}
