package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

// ErrNoIdentity means that a directory has a router's other files, but not its identity.
var ErrNoIdentity = errors.New(store.IdentityFile + " is missing")

// Create makes a router with a new identity. It never replaces one.
// If config.toml is already there, it stays, and takes only the chosen settings from wanted.
func Create(path string, wanted config.Config, chosen ...config.Setting) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{Dir: store.At(path)}
	text := config.Render(wanted)
	if _, err := config.Parse(store.ConfigFile, text); err != nil {
		return nil, err
	}
	if err := disk.MakeDir(path); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(path); err == nil && len(entries) == 0 {
		_ = os.Chmod(path, 0o700) // each file is private anyway, and doctor reports an open directory
	}
	unlock, err := d.Lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Lstat(d.Path(store.IdentityFile)); err == nil {
		return nil, fmt.Errorf("%s: %w: change it with \"wick set\", or make another with --dir", path, ErrExists)
	}
	if err := d.checkUnused(); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(d.Path(store.ConfigFile)); !errors.Is(err, fs.ErrNotExist) {
		if text, _, err = d.editedConfig(wanted, chosen...); err != nil {
			return nil, err
		}
	}
	if err := store.WriteFile(d.Path(store.ConfigFile), text); err != nil {
		return nil, err
	}
	// The identity comes last, so an interrupted Create can be repeated.
	if err := d.writeIdentity(); err != nil {
		return nil, err
	}
	return d, disk.SyncDir(filepath.Dir(path)) // whoever made it may not have
}

// checkUnused refuses a directory without an identity in which a router has been.
func (d *Dir) checkUnused() error {
	if d.Used() {
		return fmt.Errorf("%s: %w: put it back, or give the router a new identity with \"wick renew\"", d.Path(""), ErrNoIdentity)
	}
	return nil
}

// ReplaceIdentity gives a stopped router whose identity is missing a new one.
func ReplaceIdentity(path string) error {
	d := &Dir{Dir: store.At(path)}
	for _, lock := range []func() (func(), error){d.LockRouter, d.Lock} {
		unlock, err := lock()
		if err != nil {
			return err
		}
		defer unlock()
	}
	if _, err := Open(path); !errors.Is(err, ErrNoIdentity) {
		return err
	}
	return d.writeIdentity()
}

// Open reads the identity of the router at path.
func Open(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{Dir: store.At(path)}
	data, err := store.ReadOptional(d.Path(store.IdentityFile))
	if data == nil && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return nil, cmp.Or(d.checkUnused(), fmt.Errorf("%s: %w: make one with \"wick init\", or name yours with --dir", path, ErrNoRouter))
	} else if err != nil {
		return nil, err
	}
	var stored identity
	if err := store.DecodeJSON(d.Path(store.IdentityFile), data, &stored, formatVersion); err != nil {
		return nil, err
	}
	d.secret = stored.Secret
	if d.secret == (Key{}) {
		return nil, fmt.Errorf("%s is damaged: it holds no secret", d.Path(store.IdentityFile))
	}
	return d, nil
}
