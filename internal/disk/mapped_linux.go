package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// WatchMapped makes the next edit to a part of a file change the file's stamp, even if it goes through a memory mapping.
// The system notices such an edit only at a page that is clean, so this starts to write out the others, and does not wait.
// It does nothing on a file system in memory or on an overlay, nor for a page that is being written out already.
func WatchMapped(file *os.File, offset, length int64) {
	if raw, err := file.SyscallConn(); err == nil { // a failure leaves things as they were
		_ = raw.Control(func(fd uintptr) { _ = unix.SyncFileRange(int(fd), offset, length, unix.SYNC_FILE_RANGE_WRITE) })
	}
}
