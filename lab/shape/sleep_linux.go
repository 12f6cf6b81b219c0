package shape

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleep is exact and cheap, because it keeps Go's processor. An ordinary call would have Go's monitor
// take that away, and wake two more threads. A signal ends it early.
func Sleep(d time.Duration) {
	if d > 0 {
		pause := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
	}
}

var processors sync.Mutex

// AddProcessors makes room for so many goroutines that call Sleep.
func AddProcessors(n int) (undo func()) {
	processors.Lock()
	defer processors.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
	return func() { AddProcessors(-n) }
}
