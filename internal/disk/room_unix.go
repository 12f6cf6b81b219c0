//go:build linux || darwin || freebsd

package disk

import "golang.org/x/sys/unix"

// Room returns how many bytes the disk that holds a path has free for this user, and how many it has in all.
// A disk that can take no more files has none free.
func Room(path string) (free, total int64, err error) {
	var s unix.Statfs_t
	if err := unix.Statfs(path, &s); err != nil {
		return 0, 0, err
	}
	free, total = roomIn(&s)
	return free, total, nil
}

func roomIn(s *unix.Statfs_t) (free, total int64) {
	const fewFiles = 16
	if s.Files > fewFiles && s.Ffree < fewFiles {
		s.Bavail = 0
	}
	return int64(s.Bavail) * blockUnit(s), int64(s.Blocks) * blockUnit(s)
}
