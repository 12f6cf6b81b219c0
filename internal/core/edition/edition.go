// Package edition makes those decisions of a site's holders that need no time: what a change in a folder
// means, how two holders merge what they know, and which signposts an edition covers. docs/protocol/holders.md explains it.
//
// An [Edition] is what holders replicate, and a [Holder] is one router's edition with its own records.
// Both are values that are cheap to copy. A copy is a snapshot, which later changes leave alone and any
// goroutine may read. A change costs time and memory by its own size, and by the logarithm of the folder's.
package edition

import (
	"errors"
	"iter"
	"slices"

	"lanternwick.org/wick/internal/core/packed"
)

// An Edition has the entries of all the folders of one block, and the signposts that it covers.
// A deleted path keeps its entry. The zero Edition is empty.
type Edition struct {
	paths  packed.Map // their entries
	stamps packed.Map // the path that bears each, to find what a vector lacks
	seen   Vector
	latest []Stamp
}

// A Change is a path with all its entries.
type Change struct {
	Path    Path
	Entries Entries
}

func (c *Change) before(o *Change) bool { return comparePaths(c.Path, o.Path) < 0 }

// Vector returns the changes that the edition has seen. Two editions with equal vectors are equal.
func (e Edition) Vector() Vector { return e.seen }

// Latest returns the stamps of paths that no later one has built on: one, or a few after a fork. They name the edition,
// since whoever covers them has all its paths. Signposts are left out, as they would show when a follower is away.
func (e Edition) Latest() []Stamp { return e.latest }

// Covers reports whether the edition has seen all these changes.
func (e Edition) Covers(stamps ...Stamp) bool { return e.seen.Covers(stamps...) }

// Under goes through the paths whose names begin with top's, deleted ones too, in the order of their bytes.
func (e Edition) Under(top Path) iter.Seq2[Path, Entries] {
	return func(yield func(Path, Entries) bool) {
		prefix := top.key()
		for key, value := range e.paths.From(prefix) {
			if string(key[:min(len(key), len(prefix))]) != prefix || !yield(pathBy(key), unpack(value)) {
				return
			}
		}
	}
}

// ChangedSince goes once through each path whose entries differ from those in an earlier edition with this vector.
func (e Edition) ChangedSince(v Vector) iter.Seq2[Path, Entries] {
	return func(yield func(Path, Entries) bool) {
		for c := range e.lackedBy(v) {
			if c.Path.Folder < reserved && !yield(c.Path, c.Entries) {
				return
			}
		}
	}
}

func (e Edition) lackedBy(v Vector) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for _, last := range e.seen {
			had := v.count(last.Run)
			if had >= last.Count {
				continue
			}
			for stamp, p := range e.stampedAfter(Stamp{last.Run, had}) {
				entries := e.At(p)
				first := slices.IndexFunc(entries, func(e Entry) bool { return !v.Covers(e.Stamp) })
				if entries[first].Stamp == stamp && !yield(Change{p, entries}) {
					return
				}
			}
		}
	}
}

// PathOf returns the path that bears a stamp, unless a later change has replaced that.
func (e Edition) PathOf(s Stamp) (_ Path, found bool) {
	for stamp, p := range e.stampedAfter(Stamp{s.Run, s.Count - 1}) {
		return p, stamp == s
	}
	return Path{}, false
}

// A Difference is what one edition has and a vector lacks. It is merged whole or not at all.
type Difference struct {
	Base    Vector // the vector that lacks it
	Seen    Vector // the sender's
	Latest  []Stamp
	Changes []Change
}

// Since returns what a holder with this vector needs to have all that e has.
func (e Edition) Since(v Vector) Difference {
	d := Difference{Base: v, Seen: e.seen, Latest: e.latest}
	for c := range e.lackedBy(v) {
		d.Changes = append(d.Changes, c)
	}
	return d
}

// ErrGap is the error for a difference that was made for a later edition than the one that is to merge it.
var ErrGap = errors.New("the difference leaves out changes that this edition lacks")

// Merge returns the edition that has seen all that e and the difference's sender have.
// Merges may come in any order, and any number of times.
func (e Edition) Merge(d Difference) (Edition, error) {
	if !e.Covers(d.Base...) {
		return e, ErrGap
	}
	if e.Covers(d.Seen...) {
		return e, nil
	}
	e.fork()
	for _, c := range d.Changes {
		if !e.seen.coversAll(c.Entries) {
			e.set(c.Path, survivors(e.At(c.Path), c.Entries, e.seen, d.Seen, func(e Entry) Stamp { return e.Stamp }))
		}
	}
	e.latest = survivors(e.latest, d.Latest, e.seen, d.Seen, func(s Stamp) Stamp { return s })
	e.seen = e.seen.With(d.Seen...)
	return e, nil
}

// A draft adds the stamps of one run to an edition, which is whole again after finish.
type draft struct {
	*Edition
	last  Stamp
	now   int64
	begun bool
	path  Stamp // the last that is not in a reserved folder
}

func (e *Edition) draft(run Run, now int64) *draft {
	return &draft{Edition: e, last: Stamp{run, e.seen.count(run)}, now: now}
}

// stamp replaces a path's entries with a new one.
func (d *draft) stamp(p Path, e Entry) {
	if d.last.Run == (Run{}) {
		panic("edition: a change was stamped before a run had begun")
	}
	if !d.begun {
		d.fork()
		d.begun = true
	}
	d.last.Count++
	e.Stamp, e.At = d.last, d.now
	d.set(p, Entries{e})
	if p.Folder < reserved {
		d.path = d.last
	}
}

func (d *draft) finish() {
	if d.begun {
		d.seen = d.seen.With(d.last)
	}
	if d.path.Count != 0 {
		d.latest = []Stamp{d.path}
	}
}
