package folder

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/disk"
)

func TestASecondEditThroughAMappingChangesTheList(t *testing.T) {
	h := published(t, filepath.Join(t.TempDir(), "site"))
	file, err := os.OpenFile(filepath.Join(h.Path, "a.txt"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	defer syscall.Munmap(mapped) //nolint:errcheck // the test ends anyway
	for i := range 2 {
		mapped[0] = byte(i)
		time.Sleep(2 * disk.FineTick) // so that its hash is remembered
		if got := listOf(t, h)[0]; got.Sum != sha256.Sum256(append([]byte{byte(i)}, ".txt"...)) {
			t.Errorf("after edit %d the list has %v", i, got)
		}
	}
}

func TestALargerFileThatWasEditedInPlaceIsHashedOnceMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, t.TempDir())
		put(t, h, "a.txt", "edited in place")
		scanned(t, h)
		sum := editUnseen(t, h, "a.txt")
		time.Sleep(writtenOut + time.Second)
		if listOf(t, h)[0].Sum != sum {
			t.Error("the list has the old hash")
		}
	})
}
