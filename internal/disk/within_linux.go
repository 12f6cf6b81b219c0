package disk

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// WriteIn writes a small file in an open directory, and does not sync it.
func WriteIn(directory *os.File, name string, content []byte) error {
	file, err := unix.Openat(int(directory.Fd()), name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o666)
	if err != nil {
		return err
	}
	n, err := unix.Write(file, content)
	if err == nil && n < len(content) {
		err = io.ErrShortWrite
	}
	return errors.Join(err, unix.Close(file))
}

// RenameIfFree moves a file from one open directory to another, unless anything there has the name. Not every disk can.
func RenameIfFree(from *os.File, old string, to *os.File, name string) error {
	return unix.Renameat2(int(from.Fd()), old, int(to.Fd()), name, unix.RENAME_NOREPLACE)
}
