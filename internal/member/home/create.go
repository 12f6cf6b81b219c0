package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/disk"
)

// Create makes a router with a new identity. It never replaces one.
func Create(path string, config Config) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{path: path}
	text := renderConfig(config)
	if _, err := parseConfig(configFile, text); err != nil {
		return nil, err
	}
	if err := disk.MakeDir(path); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(path); err == nil && len(entries) == 0 {
		_ = os.Chmod(path, 0o700) // each file is private anyway, and doctor reports an open directory
	}
	unlock, err := d.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Lstat(d.Path(identityFile)); err == nil {
		return nil, fmt.Errorf("%s: %w: change it with \"wick set\", or make another with --dir", path, ErrExists)
	}
	if err := WriteFile(d.Path(configFile), text); err != nil {
		return nil, err
	}
	// The identity comes last, so an interrupted Create can be repeated.
	if err := d.writeIdentity(); err != nil {
		return nil, err
	}
	return d, disk.SyncDir(filepath.Dir(path)) // whoever made it may not have
}

// Open reads the identity of the router at path.
func Open(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{path: path}
	data, err := ReadOptional(d.Path(identityFile))
	if data == nil && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return nil, fmt.Errorf("%s: %w: make one with \"wick init\", or name yours with --dir", path, ErrNoRouter)
	} else if err != nil {
		return nil, err
	}
	var stored identity
	if err := decodeJSON(d.Path(identityFile), data, &stored, formatVersion); err != nil {
		return nil, err
	}
	if d.secret = stored.Secret; d.secret == (Key{}) {
		return nil, fmt.Errorf("%s is damaged: it holds no secret", d.Path(identityFile))
	}
	return d, nil
}
