package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/core/daykey"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/store"
)

// readDayKeys returns the stored day keys, or nil if there have been none.
func readDayKeys(dir *home.Dir) ([]byte, error) {
	path := dir.Path(dayKeysFile)
	content, err := store.ReadOptional(path)
	if err != nil {
		return nil, err
	}
	if err := daykey.Check(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// overwrite writes a file in place. Replacing it would leave the erased keys on the disk.
func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(filepath.Dir(path)))
}
