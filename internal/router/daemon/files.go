package daemon

import (
	"encoding/json"
	"fmt"
	"time"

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
	var stored versioned[T]
	data, err := store.ReadOptional(path)
	if data == nil || err != nil {
		return stored.Value, err
	}
	err = json.Unmarshal(data, &stored)
	switch {
	case stored.Version > fileVersion:
		err = fmt.Errorf("%s has format version %d and this wick reads version %d: upgrade wick", path, stored.Version, fileVersion)
	case err != nil || stored.Version < 1:
		err = fmt.Errorf("%s is damaged: it holds no keys, so delete it and start again", path)
	}
	return stored.Value, err
}

func storeJSON[T any](path string, value T) error {
	data, err := json.Marshal(versioned[T]{fileVersion, value})
	if err != nil {
		return err
	}
	return store.WriteFile(path, append(data, '\n'))
}
