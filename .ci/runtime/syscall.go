package syscall

// .ci/overlay adds this file to Go's package syscall on Linux (amd64 or arm64), and calls playBefore and playAfter around each system call.
// They change nothing unless WICK_PLAY_START holds the date at which a test's clock starts.

import (
	"internal/goarch"
	"runtime"
	"unsafe"
)

// playStart is in Unix nanoseconds, as all times here are.
var playStart = func() (nanoseconds int64) {
	digits, _ := Getenv("WICK_PLAY_START")
	for _, digit := range digits {
		nanoseconds = nanoseconds*10 + int64(digit-'0')
	}
	return nanoseconds
}()

// The numbers of some calls.
var playFstatat, playStatx, playMemfd = func() (_, _, _ uintptr) {
	if goarch.GOARCH == "arm64" {
		return 79, 291, 279
	}
	return 262, 332, 319
}()

// These two are in the runtime.

//go:linkname playYield
func playYield()

//go:linkname playOnStep
func playOnStep(func())

func init() {
	if playStart != 0 {
		const closeOnExec = 1
		playMarks.scratch, _, _ = RawSyscall(playMemfd, uintptr(unsafe.Pointer(new(byte))), closeOnExec, 0)
		playMarks.used = true
		playMark()
		playOnStep(playMark)
	}
}

// playBefore returns the call to make. It must not let the stack move before one that takes an address.
//
//go:nosplit
//go:norace
func playBefore(trap, file, how uintptr) uintptr {
	switch {
	case playStart == 0:
	case trap == SYS_FLOCK && how&LOCK_NB == 0:
		playAwaitLock(file, how)
	case trap == SYS_FSYNC: // it takes no virtual time and no such test cuts the power, but all routers would wait for it in turn
		return SYS_GETPID
	}
	return trap
}

// playAwaitLock lets other goroutines run while a file's lock is taken, since its holder needs the same thread.
func playAwaitLock(file, how uintptr) {
	for range 1 << 20 { // after which the call itself waits
		if _, _, err := RawSyscall(SYS_FLOCK, file, how|LOCK_NB, 0); err != EWOULDBLOCK {
			return
		}
		runtime.Gosched()
	}
}

// playAfter turns the address of a file's status into a pointer before the stack can move.
//
//go:nosplit
//go:norace
//go:nocheckptr
func playAfter(trap, a2, a3, a5 uintptr, err Errno) {
	if playStart == 0 || err != 0 {
		return
	}
	switch playMarks.used = true; {
	case trap == SYS_FSTAT:
		s := (*Stat_t)(unsafe.Pointer(a2))
		playMove(&s.Mtim, &s.Ctim)
	case trap == playFstatat:
		s := (*Stat_t)(unsafe.Pointer(a3))
		playMove(&s.Mtim, &s.Ctim)
	case trap == playStatx:
		s := (*playExtended)(unsafe.Pointer(a5))
		playMove(&s.born, &s.changed, &s.modified)
	case trap == SYS_WRITE, trap == SYS_FSYNC, trap == SYS_RENAMEAT, trap == SYS_UNLINKAT, trap == SYS_FLOCK:
		playYield() // and after no other call, since their number depends on the machine's paths
	}
}

// playExtended is the beginning of the kernel's struct statx.
type playExtended struct {
	_                       [80]byte
	born, changed, modified Timespec
}

// playMarks has the real time at which each step of the test's clock began, but for steps that follow one without a system call.
var playMarks struct {
	at      [1 << 22]int64
	count   int
	used    bool    // the present step has made one
	scratch uintptr // a file
}

// playMark notes that a step has begun. The clock of files is coarse, but since Linux 6.13
// a change that follows a look gets an exact time, and no later change gets an earlier one.
//
//go:norace
func playMark() {
	m := &playMarks
	if !m.used || m.count == len(m.at) {
		return
	}
	var s Stat_t
	for began, tries := playNow(), 0; s.Ctim.Nano() < began && tries < 4; tries++ {
		RawSyscall6(SYS_UTIMENSAT, m.scratch, 0, 0, 0, 0, 0)
		RawSyscall(SYS_FSTAT, m.scratch, uintptr(unsafe.Pointer(&s)), 0)
	}
	m.at[m.count], m.count, m.used = s.Ctim.Nano(), m.count+1, false
}

func playNow() int64 {
	var now Timespec
	RawSyscall(SYS_CLOCK_GETTIME, 0, uintptr(unsafe.Pointer(&now)), 0)
	return now.Nano()
}

// playMove replaces the times that the kernel has given a file in this run. Each step takes a millisecond from the test's start on,
// whatever the machine's speed, and the times within a step keep their order.
//
//go:norace
func playMove(stamps ...*Timespec) {
	marks, now := playMarks.at[:playMarks.count], playNow()
	for _, stamp := range stamps {
		real := stamp.Nano()
		if len(marks) == 0 || real < marks[0] || real > now {
			continue
		}
		step := 0
		for after := len(marks); after-step > 1; {
			if middle := (step + after) / 2; marks[middle] <= real {
				step = middle
			} else {
				after = middle
			}
		}
		// No time is round, which would be taken for that of a file system with a coarse clock.
		*stamp = NsecToTimespec(playStart - playStart%1e6 + int64(step)*1e6 + 1 + (real-marks[step])/1000)
	}
}
