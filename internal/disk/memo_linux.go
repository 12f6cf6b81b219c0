package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A memo is a short text that outlasts its process, and not the machine's next start. No disk has it, so no snapshot of one brings it back.

// memoPath returns where a memo is, or "" if the user has no private folder in memory.
func memoPath(name string) string {
	folder := fmt.Sprint("/dev/shm/wick-", os.Geteuid())
	_ = os.Mkdir(folder, 0o700) // what is there then decides
	var stat unix.Stat_t
	if unix.Lstat(folder, &stat) != nil || stat.Mode != unix.S_IFDIR|0o700 || stat.Uid != uint32(os.Geteuid()) || !Volatile(folder) {
		return ""
	}
	return filepath.Join(folder, name)
}

// SetMemo replaces the memo with a name. If that fails, there is none.
func SetMemo(name, text string) {
	if path := memoPath(name); path != "" {
		_, _ = os.Remove(path), os.Symlink(text, path) // which takes no page of memory
	}
}

// Memo returns the text of a memo, or "".
func Memo(name string) string {
	text, _ := os.Readlink(memoPath(name))
	return text
}

// Booted returns when the machine started, as its clock has it now. That moves only if the clock is set, as after the machine has stood still unawares.
func Booted() time.Time {
	var now, up unix.Timespec
	_, _ = unix.ClockGettime(unix.CLOCK_REALTIME, &now), unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // every kernel has both
	return time.Unix(0, now.Nano()-up.Nano())
}
