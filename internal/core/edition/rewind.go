package edition

import "slices"

// Undoing returns what it takes to get from e back to an earlier edition. It reports false if that has more than some paths.
func (e Edition) Undoing(earlier Edition, mostPaths int) (_ Difference, ok bool) {
	d, paths := Difference{Seen: earlier.seen, Latest: earlier.latest}, 0
	for c := range e.lackedBy(earlier.seen) {
		if paths++; paths > mostPaths {
			return Difference{}, false
		} else if entries := earlier.At(c.Path); len(entries) > 0 {
			d.Changes = append(d.Changes, Change{c.Path, entries})
		}
	}
	slices.SortFunc(d.Changes, func(a, b Change) int { return comparePaths(a.Path, b.Path) })
	return d, true
}

// Rewound returns a follower that is Serving the edition to which the Undoing of h's leads. It is only for answers.
func (h *Holder) Rewound(undoing Difference) Holder {
	e := h.edition
	e.fork()
	for c := range h.edition.lackedBy(undoing.Seen) {
		e.remove(c.Path)
	}
	for _, c := range undoing.Changes {
		e.set(c.Path, c.Entries)
	}
	e.seen, e.latest = undoing.Seen, undoing.Latest
	return Holder{edition: e, records: records{memos: h.memos}, running: running{vouched: true}}
}
