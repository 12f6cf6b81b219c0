package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// FootingOf returns an open directory's footing.
func FootingOf(directory *os.File) (Footing, error) {
	var s unix.Statx_t
	err := unix.Statx(int(directory.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &s)
	if err != nil || s.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT == 0 { // before Linux 5.8, or in a sandbox
		return footingByDevice(directory)
	}
	f := Footing{File: s.Ino, Mount: s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0}
	if s.Mask&unix.STATX_BTIME != 0 {
		f.Born = s.Btime.Sec*1e9 + int64(s.Btime.Nsec)
	}
	return f, nil
}
