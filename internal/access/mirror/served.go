package mirror

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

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

// Recorded reports whether the copy has its record, without which none of its files counts as the site's.
func (m *Mirror) Recorded() bool {
	m.versions("") // which reads it
	m.record.Lock()
	defer m.record.Unlock()
	return m.record.ours
}

// overdue returns the last list that it knows of if the copy lags behind that, or else nil.
func (m *Mirror) overdue() *listing {
	if m.Lags == nil || !m.Lags() {
		return nil
	}
	if m.latest.Load() == nil {
		if kept := m.kept(); kept != nil {
			m.latest.CompareAndSwap(nil, kept)
		}
	}
	return m.latest.Load()
}

// Outdated reports whether the copy lags, and the site has something else at a place. The place "" stands for any.
func (m *Mirror) Outdated(place string) bool {
	list := m.overdue()
	if list == nil {
		return false
	}
	differs := func(listed filelist.Entry, name string) bool {
		had := m.versions(name)[0].Entry
		return had != listed && (had.Name != listed.Name || had.Size != listed.Size || !listed.Pending())
	}
	if place != "" {
		return differs(list.find(place), place) || differs(list.find(place+"/"), place+"/")
	}
	return slices.ContainsFunc(list.entries, func(e filelist.Entry) bool { return differs(e, e.Name) }) || len(m.record.all()) != len(list.entries)
}

// In returns what the site has directly in a folder, whatever has become of it here. The top is ".".
func (m *Mirror) In(folder string) (entries []filelist.Entry) {
	add := func(e filelist.Entry) {
		if parent, _ := path.Split(strings.TrimSuffix(e.Name, "/")); cmp.Or(strings.TrimSuffix(parent, "/"), ".") == folder {
			entries = append(entries, e)
		}
	}
	if list := m.overdue(); list != nil {
		for _, e := range list.entries {
			add(e)
		}
		return entries
	}
	m.versions("") // which reads the record
	m.record.Lock()
	defer m.record.Unlock()
	for _, c := range m.record.files {
		add(c.Entry)
	}
	return entries
}
