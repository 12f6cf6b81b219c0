package foreigndisk

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
)

// Hang mounts a share that never answers, and returns what makes it fail instead. The test must have mounts of its own.
func Hang(t *testing.T, point string) (die func()) {
	t.Helper()
	server, err := syscall.Open("/dev/fuse", os.O_RDWR|syscall.O_CLOEXEC, 0)
	if err == nil {
		err = syscall.Mount("share", point, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", server))
	}
	if err != nil {
		t.Skip("needs FUSE:", err)
	}
	die = sync.OnceFunc(func() { syscall.Close(server) })
	t.Cleanup(func() {
		die()
		_ = syscall.Unmount(point, syscall.MNT_DETACH) // the test may have
	})
	return die
}
