package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

const zfsMagic, ntfsMagic = 0x2fc12fc1, 0x7366746e

// Local reports whether a file is known to lie on a disk that only this kernel writes. It then tells of changes, and SyncAll works.
func Local(file *os.File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil {
		return false
	}
	switch uint32(system.Type) { // its width and sign differ between processors
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
		unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, ntfsMagic, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// SyncAll makes durable all that has been written to a Local file's disk.
func SyncAll(file *os.File) error { return unix.Syncfs(int(file.Fd())) }
