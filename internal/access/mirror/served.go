package mirror

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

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
	if !m.record.ours.Load() { // or else it must not wait for a write that hangs
		m.versions("") // which reads it
	}
	return m.record.ours.Load()
}

// A sighting is the last list that a copy knows of, and since when each of its files has been known to differ from the site's.
type sighting struct {
	list  *listing
	since map[string]replaced
}

// replaced says when a version that the copy has was found to be no longer the site's.
type replaced struct {
	had filelist.Entry
	at  time.Time
}

// unwatched is how long a gap between two lists may be. After a longer one, a change is dated to its start.
const unwatched = 15 * time.Second

// sight takes the list of a pass.
func (m *Mirror) sight(list *listing) {
	if m.Lags == nil {
		return
	}
	last, now := cmp.Or(m.sighted.Load(), &sighting{list: &listing{}}), &sighting{list, map[string]replaced{}}
	at := list.asked
	if at.Sub(last.list.asked) > unwatched {
		at = last.list.asked
	}
	for _, e := range list.entries {
		if had := m.record.get(e.Name).Entry; had == e {
			continue
		} else if was, known := last.since[e.Name]; known && was.had == had {
			now.since[e.Name] = was
		} else {
			now.since[e.Name] = replaced{had, at}
		}
	}
	m.sighted.Store(now)
}

// overdue returns the last sighting if the copy lags, and the time before which a replaced file is too old.
func (m *Mirror) overdue() (*sighting, time.Time) {
	if m.Lags == nil {
		return nil, time.Time{}
	}
	limit, lags := m.Lags()
	if !lags {
		return nil, limit
	}
	if m.sighted.Load() == nil {
		if kept := m.kept(); kept != nil {
			m.sighted.CompareAndSwap(nil, &sighting{list: kept})
		}
	}
	return m.sighted.Load(), limit
}

// Outdated reports whether the site has had something else at a place for too long. The place "" stands for any.
func (m *Mirror) Outdated(place string) bool {
	seen, limit := m.overdue()
	if seen == nil {
		return false
	}
	outdated := func(name string) bool {
		had, listed, was := m.versions(name)[0].Entry, seen.list.find(name), seen.since[name]
		same := had == listed || listed.Pending() && had.Name == listed.Name && had.Size == listed.Size
		return !same && was.at.Before(limit) && (was.at.IsZero() || was.had == had)
	}
	if place != "" {
		return outdated(place) || outdated(place+"/")
	}
	return slices.ContainsFunc(seen.list.entries, func(e filelist.Entry) bool { return outdated(e.Name) }) ||
		slices.ContainsFunc(m.record.all(), func(c copied) bool { return outdated(c.Name) })
}

// In returns what the site has directly in a folder, whatever has become of it here. The top is ".".
func (m *Mirror) In(folder string) (entries []filelist.Entry) {
	add := func(e filelist.Entry) {
		if parent, _ := path.Split(strings.TrimSuffix(e.Name, "/")); cmp.Or(strings.TrimSuffix(parent, "/"), ".") == folder {
			entries = append(entries, e)
		}
	}
	if seen, _ := m.overdue(); seen != nil {
		for _, e := range seen.list.entries {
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
