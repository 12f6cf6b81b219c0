package daemon

import (
	"errors"
	"fmt"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/store"
	archive "lanternwick.org/wick/internal/router/store"
	"lanternwick.org/wick/internal/router/upgrade"
)

// CheckFiles reads a stopped router's own files as a start would, and returns why that would fail. It writes nothing.
func CheckFiles(dir *home.Dir, network string) error {
	last, err := loadJSON[string](dir.Path(networkFile))
	_, editions := readEditions(dir)
	counts := errors.Join((&Daemon{dir: dir}).loadCounts(), editions)
	if err == nil && last != "" && last != network {
		return errors.Join(checkMayLeave(dir, last, network), counts) // the start removes the rest
	}
	_, hiding := readHiding(dir)
	return errors.Join(err, archive.Check(dir.Path(archiveFile)), hiding, counts)
}

// loadCounts reads what the router has counted, on whatever network.
func (d *Daemon) loadCounts() error {
	return errors.Join(d.early.load(d.dir.Path(earlyFile)), d.volume.load(d.dir.Path(volumeFile)), upgrade.Check(d.dir.Path("")))
}

// readHiding returns the node's stored state, or nil before its first start.
func readHiding(dir *home.Dir) ([]byte, error) {
	path := dir.Path(hidingFile)
	state, err := store.ReadOptional(path)
	if err != nil {
		return nil, err
	}
	switch err := node.CheckState(state); {
	case errors.Is(err, node.ErrDamagedState):
		// Not ours to shrug off: every new guard is one more stranger who learns something.
		return nil, fmt.Errorf("%s: %w: put back a copy, or delete it to draw new guards", path, err)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}
