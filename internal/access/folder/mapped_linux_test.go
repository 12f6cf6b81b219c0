package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// editTwiceThroughAMapping returns an error if the second edit leaves the list of a site in that folder as it was.
func editTwiceThroughAMapping(t *testing.T, folder string) error {
	t.Helper()
	h := stocked(t, filepath.Join(folder, "site"))
	file, err := os.OpenFile(filepath.Join(h.Path, "a.txt"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	must(t, file.Sync()) // so that the page is not on its way to the disk
	var tags [2]string
	for i := range tags {
		mapped[0] = byte(i)
		time.Sleep(2 * disk.FineTick) // so that its hash is remembered
		tags[i], err = h.Tag()
		must(t, err)
	}
	must(t, unix.Munmap(mapped))
	if tags[0] == tags[1] {
		return errors.New("the list is as it was")
	}
	return nil
}

func TestASecondEditThroughAMappingChangesTheList(t *testing.T) {
	folder := t.TempDir()
	var system unix.Statfs_t
	must(t, unix.Statfs(folder, &system))
	breach := editTwiceThroughAMapping(t, folder)
	if kind := uint32(system.Type); kind != unix.EXT4_SUPER_MAGIC && kind != unix.XFS_SUPER_MAGIC {
		knownbug.Unsteady(t, "mirror-misses-mapped-edit", breach)
	}
	must(t, breach)
}

func TestASecondEditThroughAMappingInMemoryChangesTheList(t *testing.T) {
	folder, err := os.MkdirTemp("/dev/shm", "wick")
	if err != nil || !disk.Volatile("/dev/shm") {
		t.Skip("needs a file system in memory at /dev/shm")
	}
	t.Cleanup(func() { must(t, os.RemoveAll(folder)) })
	knownbug.Expect(t, "mirror-misses-mapped-edit", editTwiceThroughAMapping(t, folder))
}
