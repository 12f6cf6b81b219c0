package inbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
)

func TestNothingIsDeliveredThroughABindMountIntoAFolderThatWasMovedAway(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	members, _ := newFolder(t)
	routers := t.TempDir()
	check(t, syscall.Mount(members.counted, routers, "", syscall.MS_BIND, ""))
	t.Cleanup(func() { _ = syscall.Unmount(routers, syscall.MNT_DETACH) })
	disk.ProcessBinds = disk.NoteBinds()
	stores := []Store{NewFolder(Machine, routers, ""), NewSpool(Machine, routers)}
	for _, store := range stores {
		check(t, store.Check())
	}
	check(t, os.Rename(members.counted, filepath.Join(t.TempDir(), "trash")))
	for _, store := range stores {
		expect(t, "in the trash", store.Check(), fs.ErrNotExist)
	}
}
