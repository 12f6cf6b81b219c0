package home

import (
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// HolderSecret returns what only this router knows as a block's first holder.
func (d *Dir) HolderSecret(block claim.Address) Key {
	return claim.Derive(d.secret, "wick first holder secret 1", block[:])
}

// Top returns the directory that has the names of a service's folder.
func (s Service) Top() string {
	if s.OneFile {
		return filepath.Dir(s.Folder)
	}
	return s.Folder
}

// FormerCopies returns where a block's copies would lie, if the router has followed it before it took it over. It reads the disk.
func (b *Block) FormerCopies() (places []string) {
	for _, s := range b.AllServices() {
		if s.Folder != "" {
			places = append(places, (&Following{Folder: Path(s.Top())}).Places()...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(places)))
}
