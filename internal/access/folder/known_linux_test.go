package folder

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestASecondEditThroughAMappingChangesTheList(t *testing.T) {
	h := stocked(t, filepath.Join(t.TempDir(), "site"))
	file, err := os.OpenFile(filepath.Join(h.Path, "a.txt"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	var tags [2]string
	for i := range tags {
		mapped[0] = byte(i)
		time.Sleep(2 * disk.FineTick) // so that its hash is remembered
		tags[i], err = h.Tag()
		must(t, err)
	}
	must(t, syscall.Munmap(mapped))
	var breach error
	if tags[0] == tags[1] {
		breach = errors.New("the list is as it was")
	}
	knownbug.Unsteady(t, "mirror-misses-mapped-edit", breach) // the system may write the page out in between
}
