//go:build linux || darwin || freebsd

package disk

import "golang.org/x/sys/unix"

// Room returns how many bytes the disk that holds a path has free for this user, and how many it has in all.
// A disk that can take few more files has none free.
func Room(path string) (free, total int64, err error) {
	var s unix.Statfs_t
	if err := unix.Statfs(path, &s); err != nil {
		return 0, 0, err
	}
	free, total = roomIn(&s)
	return free, total, nil
}

func roomIn(s *unix.Statfs_t) (free, total int64) {
	if takesFewFiles(s) {
		s.Bavail = 0
	}
	return int64(s.Bavail) * blockUnit(s), int64(s.Blocks) * blockUnit(s)
}

// TakesFewFiles reports whether the disk that holds a path is down to its last inodes, which other programs need.
func TakesFewFiles(path string) bool {
	var s unix.Statfs_t
	return unix.Statfs(path, &s) == nil && takesFewFiles(&s)
}

func takesFewFiles(s *unix.Statfs_t) bool {
	const least, most = 16, 4096
	free := int64(s.Ffree) // which is -1 where they are not counted
	return s.Files > least && free >= 0 && free < min(max(int64(s.Files/8), least), most)
}
