package sealed

import (
	"cmp"
	"slices"
)

// mostRuns is how many starts of its router a disk remembers.
const mostRuns = 64

// A Mark says how far a disk had come when a page was sent. A snapshot has the very bytes of a restart,
// and only a later mark at a friend's shows it for what it is.
type Mark struct {
	Run   uint64 `json:"run"`   // random, since an old disk counts the same numbers again
	Count uint64 `json:"count"` // rises throughout all runs
}

// Marks has the last mark of each recent run, by their counts. A mark must be on the disk before any page has it.
type Marks []Mark

// Last returns the mark for pages.
func (m Marks) Last() Mark {
	if len(m) == 0 {
		return Mark{}
	}
	return m[len(m)-1]
}

// Raised returns the marks once the disk has changed in some run.
func (m Marks) Raised(run uint64) Marks { return m.With(Mark{run, m.Last().Count + 1}) }

// With returns the marks once the router has dealt with another.
func (m Marks) With(mark Mark) Marks {
	all := append(slices.DeleteFunc(slices.Clone(m), func(old Mark) bool { return old.Run == mark.Run }), mark)
	slices.SortStableFunc(all, func(a, b Mark) int { return cmp.Compare(a.Count, b.Count) })
	return all[max(len(all)-mostRuns, 0):]
}

// Lacks reports whether a mark is from a disk that had something which this one never had.
func (m Marks) Lacks(mark Mark) bool {
	forgotten := len(m) == mostRuns && mark.Count <= m[0].Count
	return mark.Count > 0 && !forgotten && !slices.ContainsFunc(m, func(own Mark) bool { return own.Run == mark.Run && own.Count >= mark.Count })
}
