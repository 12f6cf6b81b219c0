package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/home"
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

func readOptional(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// loadJSON returns the zero value if there is no such file.
func loadJSON[T any](path string) (T, error) {
	var stored versioned[T]
	data, err := readOptional(path)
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
	return home.WriteFile(path, append(data, '\n'))
}

// leaveOtherNetwork removes the claims and guards of the network that the router last ran on, if that
// was another. Stored claims are trusted, and under a new name they would pass for claims on other blocks.
func leaveOtherNetwork(dir *home.Dir, network string) error {
	last, err := loadJSON[string](dir.Path(networkFile))
	switch {
	case err != nil || last == network:
		return err
	case last == "":
		_ = storeJSON(dir.Path(networkFile), network) // a full disk must not stop the start
		return nil
	}
	// Only a slip in config.toml gets an owner here, and it must not cost the guards.
	state, err := dir.State()
	if err != nil {
		return err
	}
	if len(state.Blocks) > 0 && state.Blocks[0].Verify(claim.NetworkNamed(network)) != nil {
		return fmt.Errorf("your blocks belong to the network %q, not %q: run \"wick set network %[1]s\"", last, network)
	}
	// The new name must not reach the disk before the removals do.
	if err := disk.Remove(dir.Path(""), archiveFile, hidingFile); err != nil {
		return err
	}
	return storeJSON(dir.Path(networkFile), network)
}

// A keeper writes the newest content of one file in the background.
type keeper struct {
	path     string
	problems *problems
	pending  atomic.Pointer[[]byte]
	wake     signal
}

func newKeeper(path string, problems *problems) *keeper {
	return &keeper{path: path, problems: problems, wake: newSignal()}
}

func (k *keeper) save(content []byte) {
	k.pending.Store(new(slices.Clone(content)))
	k.wake.raise()
}

func (k *keeper) run(ctx context.Context) {
	for wait := never; k.wake.pause(ctx, wait); {
		wait = retryAfter(k.write())
	}
}

// write reports whether the file is up to date.
func (k *keeper) write() bool {
	content := k.pending.Swap(nil)
	if content == nil {
		return true
	}
	if k.problems.note(k.path, home.WriteFile(k.path, *content)) != nil {
		k.pending.CompareAndSwap(nil, content)
		return false
	}
	return true
}

// retryAfter is the wait before a worker next goes to the disk unprompted.
func retryAfter(succeeded bool) time.Duration {
	if succeeded {
		return never
	}
	return diskRetry
}
