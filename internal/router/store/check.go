package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// Check returns why Open would refuse the file at path. It writes nothing.
func Check(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && oldCellSize(file) == 0 {
		_, err = readHeader(file, info.Size())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readHeader reports whether a file's header is whole.
func readHeader(file io.ReaderAt, size int64) (whole bool, err error) {
	found := make([]byte, len(header()))
	if _, err := file.ReadAt(found, 0); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return checkHeader(found, size)
}
