// Package home is a router's directory: its settings, its identity, and what
// its member has told it to do. docs/stored-formats.md describes each file.
package home

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/member/store"
)

// The newest versions of the files. An older wick must refuse a newer
// state, since it would let in visitors whom the member has shut out.
const (
	formatVersion    = 1
	keysVersion      = 3
	historiesVersion = 2
	stateVersion     = 9
)

// Errors that callers tell apart.
var (
	ErrNoRouter = errors.New("no router here")
	ErrExists   = errors.New("a router is already here")
)

// Dir is one router's directory.
type Dir struct {
	*store.Dir
	secret    Key
	lastSeals map[string]Key // from before its secret was lost
}

type identity struct {
	Version int `json:"version"`
	Secret  Key `json:"secret"`
}

// DefaultPath returns $WICK_DIR, or else a folder among the user's configuration.
func DefaultPath() (string, error) {
	if path := os.Getenv("WICK_DIR"); path != "" {
		return path, nil
	}
	base, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w: name the router's directory with --dir or $WICK_DIR", err)
	}
	return filepath.Join(base, "wick"), nil
}

func (d *Dir) writeIdentity() error {
	d.secret = RandomKey()
	return store.WriteJSON(d.Path(store.IdentityFile), identity{formatVersion, d.secret})
}

// Present checks that the directory has not been moved, unmounted or replaced since it was opened.
func (d *Dir) Present() error {
	now, err := Open(d.Path(""))
	if errors.Is(err, ErrNoRouter) || err == nil && now.secret != d.secret {
		return fmt.Errorf("%s is no longer this router's directory: put that back, or restart the router where it is now", d.Path(""))
	}
	return err
}

// Secret returns the router's own secret. It has nothing to do with its blocks.
func (d *Dir) Secret() [32]byte { return d.secret }

// load reads a file that is empty until it is first written.
func (d *Dir) load(name string, value any, newest int) error {
	found, err := d.Load(name, value, newest)
	if err != nil || found {
		return err
	}
	return d.Present()
}

// store writes a file for load.
func (d *Dir) store(name string, value any) error {
	save := func() error { return d.Save(name, value) }
	if name == store.StateFile {
		return d.stamping(save)
	}
	return save()
}
