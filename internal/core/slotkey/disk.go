package slotkey

import (
	"bytes"
	"errors"
	"maps"
	"slices"
)

// Disk is a folder of files. A Vault uses it only beside the loop, and for one call at a time.
type Disk interface {
	Names() ([]string, error)
	// Read returns content that its caller must not change.
	Read(name string) ([]byte, error)
	// Write makes or replaces a file, atomically and durably. Like Remove, it overwrites the old content.
	Write(name string, content []byte) error
	// Erase overwrites a part of a file with zeros, in place.
	Erase(name string, from, to int) error
	Remove(name string) error
}

// Memory is a Disk for simulations. It never changes content in place, so maps.Clone makes a snapshot.
type Memory map[string][]byte

// Names implements Disk.
func (m Memory) Names() ([]string, error) { return slices.Sorted(maps.Keys(m)), nil }

// Read implements Disk.
func (m Memory) Read(name string) ([]byte, error) {
	if content, ok := m[name]; ok {
		return content, nil
	}
	return nil, errors.New("no such file")
}

// Write implements Disk.
func (m Memory) Write(name string, content []byte) error {
	m[name] = content
	return nil
}

// Erase implements Disk.
func (m Memory) Erase(name string, from, to int) error {
	m[name] = bytes.Clone(m[name])
	clear(m[name][from:to])
	return nil
}

// Remove implements Disk.
func (m Memory) Remove(name string) error {
	delete(m, name)
	return nil
}
