package disk

import "golang.org/x/sys/unix"

// blockUnit returns the unit of a disk's counts. Linux's Bsize is only the best size for a transfer, and may be 256 times that.
func blockUnit(s *unix.Statfs_t) int64 { return int64(s.Frsize) } //nolint:unconvert // the type differs between processors
