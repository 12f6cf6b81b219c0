package editionstore

import (
	"fmt"
	"io"
	"os"

	"lanternwick.org/wick/internal/disk"
)

// StampSuffix ends the name of a small file beside a store's. That is made anew after each save, and names the saved
// content and its own inode and birth, which no backup can bring back. It may be deleted.
const StampSuffix = ".stamp"

func (s *Store) stampOf(file *os.File) (_ string, unique bool) {
	footing, err := disk.FootingOf(file)
	return fmt.Sprintf("%d %08x %d %d\n", s.end, s.sum, footing.File, footing.Born), err == nil && footing.Born != 0
}

// writeStamp ignores errors. Without a stamp, a new owner or mode passes for a copy, and damage at the end for a torn write.
func (s *Store) writeStamp() {
	path := s.path + StampSuffix
	_ = os.Truncate(path, 0) // a backup that is made of hard links must have no earlier one
	_ = os.Remove(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	stamp, _ := s.stampOf(file)
	_, _ = file.WriteString(stamp)
}

// readStamp returns how much was last saved, and whether that was here and is just what has been read.
func (s *Store) readStamp() (end int64, asWritten bool) {
	file, err := os.Open(s.path + StampSuffix)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	text, _ := io.ReadAll(file)
	_, _ = fmt.Sscan(string(text), &end)
	stamp, unique := s.stampOf(file)
	return end, unique && stamp == string(text)
}
