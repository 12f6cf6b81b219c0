//go:build unix

package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// footingByDevice misses a directory that is mounted from the same disk.
func footingByDevice(directory *os.File) (Footing, error) {
	var own, parent unix.Stat_t
	if err := unix.Fstat(int(directory.Fd()), &own); err != nil {
		return Footing{}, err
	}
	if err := unix.Fstatat(int(directory.Fd()), "..", &parent, 0); errors.Is(err, fs.ErrPermission) {
		parent = own
	} else if err != nil {
		return Footing{}, err
	}
	return Footing{File: own.Ino, Mount: own.Dev != parent.Dev}, nil
}
