package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

const (
	// fileVersion is the version of the JSON files written here.
	fileVersion = 1
	// diskRetry is the wait after a failed write.
	diskRetry = 5 * time.Second
)

// versioned is the outside of a stored JSON file.
type versioned[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

// loadJSON returns the zero value if there is no such file.
func loadJSON[T any](path string) (T, error) {
	return loadOrSpare(path, func(data []byte) (T, error) {
		var stored versioned[T]
		if data == nil {
			return stored.Value, nil
		}
		err := json.Unmarshal(data, &stored)
		switch {
		case stored.Version > fileVersion:
			err = fmt.Errorf("%s has format version %d and this wick reads version %d: upgrade wick", path, stored.Version, fileVersion)
		case err != nil || stored.Version < 1:
			err = fmt.Errorf("%s is %w: it holds no keys, so delete it and start again", path, errDamaged)
		}
		return stored.Value, err
	})
}

func storeJSON[T any](path string, value T) error {
	data, err := json.Marshal(versioned[T]{fileVersion, value})
	if err != nil {
		return err
	}
	return withSpare(store.WriteFile)(path, append(data, '\n'))
}

// spareEnding is that of a file's second copy.
const spareEnding = ".spare"

// irreplaceable are the files whose content cannot be made again, and without which the router must not start. Each has a spare.
var irreplaceable = []string{hidingFile, earlyFile, volumeFile, networkFile}

var errDamaged = errors.New("damaged")

// withSpare writes the spare first, or else removes it, so that it is never older than the file.
func withSpare(write func(string, []byte) error) func(string, []byte) error {
	return func(path string, data []byte) error {
		if slices.Contains(irreplaceable, filepath.Base(path)) && store.WriteFile(path+spareEnding, data) != nil {
			if err := disk.Remove(filepath.Dir(path), filepath.Base(path)+spareEnding); err != nil {
				return err
			}
		}
		return write(path, data)
	}
}

// loadOrSpare reads the spare only in place of a file that is damaged. One that is missing has been deleted on purpose.
func loadOrSpare[T any](path string, parse func([]byte) (T, error)) (value T, _ error) {
	data, err := store.ReadOptional(path)
	if err != nil {
		return value, err
	}
	value, err = parse(data)
	if errors.Is(err, errDamaged) || errors.Is(err, node.ErrDamagedState) {
		if spare, _ := store.ReadOptional(path + spareEnding); spare != nil { // the first error says what to do
			if spared, unfit := parse(spare); unfit == nil {
				return spared, nil
			}
		}
	}
	return value, err
}
