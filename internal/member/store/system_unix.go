//go:build unix

package store

import (
	"fmt"
	"os"
	"syscall"
)

// checkOwner stops root from leaving files that the router's own user could not read.
func checkOwner(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && os.Geteuid() == 0 && stat.Uid != 0 {
		return fmt.Errorf("%s belongs to another user, who could not read what root writes: run this with sudo -u '#%d'", path, stat.Uid)
	}
	return nil
}

// shared reports whether a file has another name too, as in a snapshot.
func shared(info os.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}

// nameless reports whether an open file is in no directory any more.
func nameless(info os.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink == 0
}
