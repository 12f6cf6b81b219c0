package disk

import "golang.org/x/sys/unix"

// Volatile reports whether a file is kept only in memory, so that switching the machine off loses it.
func Volatile(path string) bool {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil {
		return false
	}
	kind := uint32(system.Type) // its width and sign differ between processors
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}

// Same reports whether two files are known to be on one file system.
func Same(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev == second.Dev
}
