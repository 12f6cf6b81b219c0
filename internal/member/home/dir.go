// Package home is a router's directory: its settings, its identity, and what
// its member has told it to do. docs/stored-formats.md describes each file.
//
// Every write replaces a whole file atomically and durably, so readers need
// no lock. Writers, in any process, take turns on one lock.
package home

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const (
	configFile   = "config.toml"
	identityFile = "identity.json"
	stateFile    = "state.json"
	keysFile     = "block-keys.json"
	editLock     = "edit.lock"
	routerLock   = "router.lock"
)

// Errors that callers tell apart.
var (
	ErrNoRouter = errors.New("no router here")
	ErrExists   = errors.New("a router is already here")
	ErrRunning  = errors.New("the router is already running")
)

// Dir is one router's directory.
type Dir struct {
	path      string
	secret    Key
	lastSeals map[string]Key // from before its secret was lost
	router    bool           // it is that of a running router, which leaves the reserve to commands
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
	d.secret = randomKey()
	return writeJSON(d.Path(identityFile), identity{formatVersion, d.secret})
}

func randomKey() (k Key) {
	_, _ = rand.Read(k[:]) // documented never to fail
	return k
}

// Present checks that the directory has not been moved, unmounted or replaced since it was opened.
func (d *Dir) Present() error {
	now, err := Open(d.path)
	if errors.Is(err, ErrNoRouter) || err == nil && now.secret != d.secret {
		return fmt.Errorf("%s is no longer this router's directory: put that back, or restart the router where it is now", d.path)
	}
	return err
}

// Path returns the absolute path of a file in the directory, or of the directory itself for "".
func (d *Dir) Path(name string) string { return filepath.Join(d.path, name) }

// Secret returns the router's own secret. It has nothing to do with its blocks.
func (d *Dir) Secret() [32]byte { return d.secret }

// CheckOwner is for whoever writes a file of their own here. It refuses root in another user's directory.
func (d *Dir) CheckOwner() error { return checkOwner(d.path) }

// lock waits for other writers, then clears away what a killed one left, as it may hold keys.
func (d *Dir) lock() (unlock func(), err error) {
	if err := checkOwner(d.path); err != nil {
		return nil, err
	}
	lock := flock.New(d.Path(editLock))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("cannot change %s: %w", d.path, err)
	}
	d.RemoveLeftovers(configFile, identityFile, stateFile, keysFile)
	return func() {
		_ = d.fillReserve() // the router keeps trying
		_ = lock.Unlock()
	}, nil
}

// RemoveLeftovers removes the temporary files of killed writers. Nobody may be writing the named files.
func (d *Dir) RemoveLeftovers(names ...string) {
	for _, name := range names {
		path := d.Path(name)
		if target, err := filepath.EvalSymlinks(path); err == nil {
			path = target
		}
		leftovers, _ := fs.Glob(os.DirFS(filepath.Dir(path)), temporaryPattern(path)) // an odd name matches nothing
		for _, leftover := range leftovers {
			discard(filepath.Join(filepath.Dir(path), leftover))
		}
	}
}
