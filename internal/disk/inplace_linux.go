package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// noCopy is FS_NOCOW_FL, which "chattr +C" sets.
const noCopy = 0x00800000

// CopiesOnWriting reports whether writing over a file takes new room, although WriteInPlace could have prevented that.
func CopiesOnWriting(path string) bool {
	file, err := Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	flags, onBtrfs := btrfsFlags(file)
	return onBtrfs && flags&noCopy == 0
}

// WriteInPlace has a file that is still empty take no new room when it is written over, if its disk can do that.
func WriteInPlace(file *os.File) {
	if flags, onBtrfs := btrfsFlags(file); onBtrfs {
		_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopy)) // the file serves without it
	}
}

func btrfsFlags(file *os.File) (flags uint32, onBtrfs bool) {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return 0, false
	}
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	return flags, err == nil
}
