//go:build unix

package disk

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// StampOf returns an open file's stamp.
func StampOf(file *os.File) (Stamp, error) {
	var s unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &s)
	return stampFrom(&s), err
}

// StampIn returns the stamp of an entry in an open directory. It follows no link.
func StampIn(directory *os.File, name string) (Stamp, error) {
	var s unix.Stat_t
	err := unix.Fstatat(int(directory.Fd()), name, &s, unix.AT_SYMLINK_NOFOLLOW)
	return stampFrom(&s), err
}

func stampFrom(s *unix.Stat_t) Stamp {
	kind := fs.ModeIrregular
	switch s.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		kind = 0
	case unix.S_IFDIR:
		kind = fs.ModeDir
	case unix.S_IFLNK:
		kind = fs.ModeSymlink
	}
	return Stamp{kind, uint32(s.Nlink), s.Ino, s.Size, s.Mtim.Nano(), s.Ctim.Nano()}
}

// IsFile reports whether info is that of an ordinary file.
func IsFile(info fs.FileInfo) bool { return info.Mode().IsRegular() }
