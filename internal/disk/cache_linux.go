package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCache makes later reads of a synced file come from the disk. When fsync fails, Linux keeps
// the pages as if they had been written, and the next fsync succeeds without writing them.
func DropCache(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // it fails only where there is no cache
}
