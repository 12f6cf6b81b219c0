// Package store keeps the files of a router's directory safe from crashes, full disks and other writers. It does not know what they say.
//
// Every write replaces a whole file atomically and durably, so readers need no lock. Writers, in any process, take turns on one lock.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// The member's files. docs/stored-formats.md describes each.
const (
	ConfigFile   = "config.toml"
	IdentityFile = "identity.json"
	StateFile    = "state.json"
	KeysFile     = "block-keys.json"
	AllowedFile  = "allowed.json"
)

const (
	editLock   = "edit.lock"
	routerLock = "router.lock"
)

// ErrRunning means that another process is the directory's router.
var ErrRunning = errors.New("the router is already running")

// Dir is the files of one router.
type Dir struct {
	path   string
	router bool // it is that of a running router, which leaves the reserve to commands
}

// At returns the directory at an absolute path.
func At(path string) *Dir { return &Dir{path: path} }

// Path returns the absolute path of a file in the directory, or of the directory itself for "".
func (d *Dir) Path(name string) string { return filepath.Join(d.path, name) }

// CheckOwner is for whoever writes a file of their own here. It refuses root in another user's directory.
func (d *Dir) CheckOwner() error { return checkOwner(d.path) }

// Lock waits for other writers, then clears away what a killed one left, as it may hold keys.
func (d *Dir) Lock() (unlock func(), err error) {
	if err := checkOwner(d.path); err != nil {
		return nil, err
	}
	lock := flock.New(d.Path(editLock))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("cannot change %s: %w", d.path, err)
	}
	d.RemoveLeftovers(ConfigFile, IdentityFile, StateFile, KeysFile)
	return func() {
		_ = d.fillReserve() // the router keeps trying
		_ = lock.Unlock()
	}, nil
}

// RemoveLeftovers removes the temporary files of killed writers. A name may end in a pattern. Nobody may be writing those files.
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
