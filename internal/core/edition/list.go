package edition

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
)

// exists reports whether some entry has something at the path.
func (r Entries) exists() bool {
	return slices.ContainsFunc(r, func(e Entry) bool { return e.Content.Kind != Absent })
}

// HasDirectory reports whether there is a directory of this name, which ends in a slash, or anything in it.
func (e Edition) HasDirectory(dir Path) bool {
	for _, entries := range e.Under(dir) {
		if entries.exists() {
			return true
		}
	}
	return false
}

// List goes through what a folder has, in the order of the names' bytes. A file in doubt has an Unknown content.
//
// Paths merge one by one, so after a fork they need not form a tree. The list always does: a directory comes before
// whatever is in it, even if it was deleted, and takes the place of a file of the same name.
func (e Edition) List(f Folder) iter.Seq2[string, Content] {
	return func(yield func(string, Content) bool) {
		previous := ""
		for p, entries := range e.Under(Path{Folder: f}) {
			if !entries.exists() {
				continue
			}
			for i := range len(p.Name) {
				if dir := p.Name[:i+1]; p.Name[i] == '/' && !strings.HasPrefix(previous, dir) && !yield(dir, Content{Kind: Directory}) {
					return
				}
			}
			previous = p.Name
			if content, _ := entries.Sure(); e.listsFile(p) && !yield(p.Name, content) {
				return
			}
		}
	}
}

func (e Edition) listsFile(p Path) bool {
	return !strings.HasSuffix(p.Name, "/") && !e.HasDirectory(Path{p.Folder, p.Name + "/"})
}

// Children goes through the part of the List that lies directly in a directory. Names are whole paths.
func (e Edition) Children(dir Path) iter.Seq2[string, Content] {
	return func(yield func(string, Content) bool) {
		for next := dir.Name + "\x00"; next != ""; {
			from := Path{dir.Folder, next}
			next = ""
			for c := range e.from(from) {
				if !c.Path.under(dir) {
					return
				}
				if !c.Entries.exists() {
					continue
				}
				if child, _, deeper := strings.Cut(c.Path.Name[len(dir.Name):], "/"); deeper {
					if yield(dir.Name+child+"/", Content{Kind: Directory}) {
						next = dir.Name + child + string(rune('/'+1))
					}
					break
				}
				if content, _ := c.Entries.Sure(); e.listsFile(c.Path) && !yield(c.Path.Name, content) {
					return
				}
			}
		}
	}
}

// ListHash returns a hash of what the edition gives readers in all its folders, whatever its stamps. It reads every path.
func (e Edition) ListHash() Sum {
	hash, line := sha256.New(), []byte(nil)
	for c := range e.from(Path{}) {
		if content, _ := c.Entries.Sure(); c.Path.Folder < reserved && content.Kind != Absent {
			line = binary.BigEndian.AppendUint32(line[:0], uint32(c.Path.Folder))
			line = binary.BigEndian.AppendUint64(line, uint64(len(c.Path.Name)))
			line = append(append(line, c.Path.Name...), byte(content.Kind))
			line = binary.BigEndian.AppendUint64(line, uint64(content.Size))
			hash.Write(append(line, content.Sum[:]...))
		}
	}
	return Sum(hash.Sum(nil))
}
