package edition

import (
	"encoding/binary"
	"iter"

	"lanternwick.org/wick/internal/core/packed"
)

// An edition keeps its paths packed, under keys whose bytes are in the order of the paths or of the stamps.

const folderSize = 4

func (p Path) key() string {
	var folder [folderSize]byte
	binary.BigEndian.PutUint32(folder[:], uint32(p.Folder))
	return string(folder[:]) + p.Name
}

func pathBy(key []byte) Path {
	return Path{Folder(binary.BigEndian.Uint32(key)), string(key[folderSize:])}
}

func (s Stamp) key() string { return string(binary.BigEndian.AppendUint64(s.Run[:], s.Count)) }

func (r Entries) pack(b []byte) []byte {
	for _, e := range r {
		b = appendEntry(appendNumber(append(b, e.Stamp.Run[:]...), e.Stamp.Count), e)
	}
	return b
}

func unpack(value []byte) Entries { return appendUnpacked(nil, value) }

func appendUnpacked(entries Entries, value []byte) Entries {
	for r := (reader{data: value, trusting: true}); len(r.data) > 0; {
		entries = append(entries, r.entry(Path{Folder: reserved}, Stamp{r.run(), r.number(maxCount)}))
	}
	return entries
}

// At returns a path's entries.
func (e Edition) At(p Path) Entries {
	value, _ := e.paths.Get(make([]byte, 0, 96), p.key())
	return unpack(value)
}

// Matcher returns a test of whether a path is Matched and surely has a content. It is quickest for paths in their order.
func (h *Holder) Matcher() func(Path, Content) bool {
	var finger packed.Finger
	var value []byte
	var entries Entries
	return func(p Path, c Content) bool {
		value, _ = h.edition.paths.GetNext(&finger, value[:0], p.key())
		entries = appendUnpacked(entries[:0], value)
		return entries.Is(c) && h.Matched(p)
	}
}

// Present goes in order through the names that begin with top's, but for those that are surely deleted.
func (e Edition) Present(top Path) iter.Seq2[string, Content] {
	return func(yield func(string, Content) bool) {
		var entries Entries
		for key, value := range e.paths.From(top.key()) {
			entries = appendUnpacked(entries[:0], value)
			content, _ := entries.Sure()
			if p := pathBy(key); !p.under(top) || content.Kind != Absent && !yield(p.Name, content) {
				return
			}
		}
	}
}

// from goes through the paths from one on, also those of later folders.
func (e Edition) from(first Path) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for key, value := range e.paths.From(first.key()) {
			if !yield(Change{pathBy(key), unpack(value)}) {
				return
			}
		}
	}
}

// stampedAfter goes through the later stamps of a run that some entry bears, each with its path.
func (e Edition) stampedAfter(last Stamp) iter.Seq2[Stamp, Path] {
	return func(yield func(Stamp, Path) bool) {
		for key, path := range e.stamps.From(Stamp{last.Run, last.Count + 1}.key()) {
			if Run(key) != last.Run || !yield(Stamp{last.Run, binary.BigEndian.Uint64(key[len(last.Run):])}, pathBy(path)) {
				return
			}
		}
	}
}

func (e *Edition) fork() {
	e.paths.Fork()
	e.stamps.Fork()
}

// remove and set need a fork.
func (e *Edition) remove(p Path) {
	e.unindex(p)
	e.paths.Delete(p.key())
}

func (e *Edition) unindex(p Path) {
	for _, old := range e.At(p) {
		e.stamps.Delete(old.Stamp.key())
	}
}

func (e *Edition) set(p Path, entries Entries) {
	e.unindex(p)
	key := p.key()
	e.paths.Put(key, entries.pack(make([]byte, 0, 96)))
	for _, entry := range entries {
		e.stamps.Put(entry.Stamp.key(), []byte(key))
	}
}
