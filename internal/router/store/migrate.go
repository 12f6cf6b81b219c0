package store

import (
	"io"
	"os"

	"lanternwick.org/wick/internal/core/claim"
	files "lanternwick.org/wick/internal/member/store"
)

// Version 1 had no room for day keys.
const (
	header1   = magic + "\x00\x00\x00\x01"
	cellSize1 = cellSize - claim.DayKeysSize
)

func isVersion1(file io.ReaderAt) bool {
	found := make([]byte, len(header1))
	n, _ := file.ReadAt(found, 0) // open reports an unreadable file
	return string(found[:n]) == header1
}

// migrate replaces a store of version 1, atomically, with one that has the same records.
func migrate(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return nil //nolint:nilerr // Open creates the file, or says why not
	}
	old := isVersion1(file)
	if err := file.Close(); err != nil || !old {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	out, next := header(), position(1)
	for record := range Records(content) {
		out = appendCell(append(out, make([]byte, int(next.offset())-len(out))...), record)
		next++
	}
	return files.WriteFile(path, out)
}
