package disk

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Hidden reports whether the system's file manager hides a file for a mark that it has, and not for its name.
func Hidden(folder, name string) bool {
	var info unix.Stat_t
	return unix.Lstat(filepath.Join(folder, name), &info) == nil && info.Flags&unix.UF_HIDDEN != 0
}
