package holders

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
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
