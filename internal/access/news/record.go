package news

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

const (
	recordsFolder = "news"
	recordVersion = 1
	hashSize      = 6
)

// A record is what is stored of one site. It names none of its pages.
type record struct {
	Version int    `json:"version"`
	Title   string `json:"title,omitempty"`
	Seen    []byte `json:"seen,omitempty"` // for each entry, a hash of its id and one of its version
}

func shortHash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return string(sum[:hashSize])
}

func (stored record) marked(entries []Entry) []Entry {
	versions := map[string]string{}
	for seen := string(stored.Seen); len(seen) >= 2*hashSize; seen = seen[2*hashSize:] {
		versions[seen[:hashSize]] = seen[hashSize : 2*hashSize]
	}
	entries = slices.Clone(entries)
	for i, e := range entries {
		if version, seen := versions[shortHash(e.id)]; !seen {
			entries[i].Mark = New
		} else if version != shortHash(e.version) {
			entries[i].Mark = Changed
		}
	}
	return entries
}

func (r *Reader) pathOf(host string) string {
	return filepath.Join(r.Dir.Path(recordsFolder), fmt.Sprintf("%.16x.json", sha256.Sum256([]byte(host))))
}

// load returns nothing of a record that cannot be read, so all then counts as new.
func (r *Reader) load(host string) (stored record) {
	data, err := os.ReadFile(r.pathOf(host))
	if err != nil || store.DecodeJSON("", data, &stored, recordVersion) != nil {
		return record{}
	}
	return stored
}

func (r *Reader) store(host string, stored record) error {
	if err := r.Dir.CheckOwner(); err != nil {
		return err
	}
	stored.Version = recordVersion
	return errors.Join(disk.MakeDir(r.Dir.Path(recordsFolder)), store.WriteJSON(r.pathOf(host), stored))
}

// Title returns the one that a site had when it last answered.
func (r *Reader) Title(host string) string { return r.load(host).Title }

// noteLook runs under the lock.
func (r *Reader) noteLook(host string, entries []Entry) (id string) {
	seen := hashesOf(entries)
	id = fmt.Sprintf("%.16x", sha256.Sum256(seen))
	r.looks[look{host, id}] = seen
	return id
}

// MarkRead stores that the member has seen all that one look at a site found.
func (r *Reader) MarkRead(host, id string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	seen, looked := r.looks[look{host, id}]
	if !looked {
		return nil
	}
	return r.store(host, record{Title: r.load(host).Title, Seen: seen})
}

// Forget removes what is stored of a site.
func (r *Reader) Forget(host string) error { return os.RemoveAll(r.pathOf(host)) }

// An inbox has a record too, of the files that the member has been shown.

// Unseen reports of each of an inbox's files whether it has come since MarkSeen.
func (r *Reader) Unseen(inbox string, files []fs.FileInfo) (unseen []bool) {
	for _, e := range r.load(inbox).marked(filesAsEntries(files)) {
		unseen = append(unseen, e.Mark != "")
	}
	return unseen
}

// MarkSeen stores that the member has been shown these files of an inbox.
func (r *Reader) MarkSeen(inbox string, files []fs.FileInfo) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.store(inbox, record{Seen: hashesOf(filesAsEntries(files))})
}

func filesAsEntries(files []fs.FileInfo) (entries []Entry) {
	for _, file := range files {
		entries = append(entries, Entry{id: file.Name(), version: fmt.Sprint(file.ModTime().UnixNano())})
	}
	return entries
}

func hashesOf(entries []Entry) (seen []byte) {
	for _, e := range entries {
		seen = append(seen, shortHash(e.id)+shortHash(e.version)...)
	}
	return seen
}
