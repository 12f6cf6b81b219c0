package edition

import (
	"bytes"
	"cmp"
	"slices"
)

// A Run is the random name under which a first holder counts its changes. No name is ever used twice,
// so the changes of a disk that was put back cannot be mistaken for those that it has lost.
type Run [16]byte

// A Stamp names one change. Counts start at 1.
type Stamp struct {
	Run   Run
	Count uint64
}

func compareRuns(a, b Stamp) int { return bytes.Compare(a.Run[:], b.Run[:]) }

// CompareStamps orders stamps by their runs' names, and then by their counts.
func CompareStamps(a, b Stamp) int { return cmp.Or(compareRuns(a, b), cmp.Compare(a.Count, b.Count)) }

// A Vector is a version vector: the highest stamp seen of each run, in the order of the runs' names.
// It is never changed in place.
type Vector []Stamp

func (v Vector) count(run Run) uint64 {
	if i, found := slices.BinarySearchFunc(v, Stamp{Run: run}, compareRuns); found {
		return v[i].Count
	}
	return 0
}

// Covers reports whether all these changes have been seen. They may be another vector.
func (v Vector) Covers(stamps ...Stamp) bool {
	return !slices.ContainsFunc(stamps, func(s Stamp) bool { return v.count(s.Run) < s.Count })
}

func (v Vector) coversAll(r Entries) bool {
	return !slices.ContainsFunc(r, func(e Entry) bool { return !v.Covers(e.Stamp) })
}

// With returns the least vector that covers v and the stamps.
func (v Vector) With(stamps ...Stamp) Vector {
	if v.Covers(stamps...) {
		return v
	}
	all := slices.Concat(v, stamps)
	slices.SortFunc(all, func(a, b Stamp) int { return cmp.Or(compareRuns(a, b), cmp.Compare(b.Count, a.Count)) })
	return slices.CompactFunc(all, func(a, b Stamp) bool { return a.Run == b.Run })
}

// Within returns the greatest vector that both cover.
func (v Vector) Within(other Vector) (both Vector) {
	for _, s := range v {
		if count := min(s.Count, other.count(s.Run)); count > 0 {
			both = append(both, Stamp{s.Run, count})
		}
	}
	return both
}

// survivors is the rule of every merge: a thing stays if the other side has it too, or has never seen its stamp.
func survivors[T any](ours, theirs []T, weSaw, theySaw Vector, stamp func(T) Stamp) (kept []T) {
	for _, o := range ours {
		if !theySaw.Covers(stamp(o)) || slices.ContainsFunc(theirs, func(t T) bool { return stamp(t) == stamp(o) }) {
			kept = append(kept, o)
		}
	}
	for _, t := range theirs {
		if !weSaw.Covers(stamp(t)) {
			kept = append(kept, t)
		}
	}
	slices.SortFunc(kept, func(a, b T) int { return CompareStamps(stamp(a), stamp(b)) })
	return slices.CompactFunc(kept, func(a, b T) bool { return stamp(a) == stamp(b) })
}
