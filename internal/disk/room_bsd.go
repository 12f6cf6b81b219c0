//go:build darwin || freebsd

package disk

import "golang.org/x/sys/unix"

// blockUnit returns the unit of a disk's counts.
func blockUnit(s *unix.Statfs_t) int64 { return int64(s.Bsize) }
