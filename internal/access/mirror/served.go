package mirror

import (
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/access/filelist"
)

// Check fails unless the folder has a copy. A mount point without its disk has none.
func (m *Mirror) Check() error {
	_, err := os.Stat(filepath.Join(m.Folder, ownFolder))
	return err
}

// Listed returns the entries of the list that has the copy's Edition.
func (m *Mirror) Listed() (entries []filelist.Entry, known bool) {
	list := m.kept()
	if list == nil {
		return nil, false
	}
	return list.entries, true
}

// Came reports whether a file has come from the site, whatever has become of it since.
func (m *Mirror) Came(name string) bool { return m.versions(name)[0].Name != "" }
