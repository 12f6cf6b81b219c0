package folder

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAShareThatHangsLeavesTheRestOfItsFolderUp(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "share")
	must(t, os.Symlink("share/d.txt", filepath.Join(h.Path, "linked.txt")))
	die := foreigndisk.Hang(t, point)
	var crowds sync.WaitGroup
	for _, path := range []string{"/share/d.txt", "/linked.txt", "/"} {
		crowds.Go(func() { crowd(h, 2*diskTurns, path) })
	}
	crowds.Wait()
	expectStatus(t, h, map[string]int{"/a.txt": http.StatusOK})
	die()
	for range 2 {
		must(t, syscall.Unmount(point, syscall.MNT_DETACH))
	}
}
