package holders

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A lapse is a time in which a first holder had no follower, as after a rekey. It then dates a folder's changes late, misses some,
// and conceals deletions, so no history answers for that time. Its ends are Unix milliseconds, with the ClockOffset.
type lapse struct {
	Port  home.Port `json:"port"`
	From  int64     `json:"from"`
	Until int64     `json:"until,omitempty"` // zero while it lasts
	// Seen are the changes before it. Deletions among those are concealed too.
	Seen edition.Vector `json:"seen,omitempty"`
}

func (s *Site) siteTime(at time.Time) int64 { return at.Add(s.ClockOffset()).UnixMilli() }

// lastLapse returns the index of a folder's, or -1. The latest comes first.
func lastLapse(lapses []lapse, port home.Port) int {
	return slices.IndexFunc(lapses, func(l lapse) bool { return l.Port == port })
}

func isWatched(lapses []lapse, port home.Port) bool {
	at := lastLapse(lapses, port)
	return at >= 0 && lapses[at].Until != 0
}

// beginLapse leaves a folder that has never been watched to endLapse.
func (s *Site) beginLapse(port home.Port) {
	if isWatched(s.view().Lapses, port) {
		s.change(func(v *view) {
			expired := s.siteTime(time.Now().AddDate(0, 0, -2*mirror.BinDays))
			v.Lapses = slices.DeleteFunc(append([]lapse{{Port: port, From: s.siteTime(time.Now()), Seen: changesOf(v.Edition(), folderAt(port))}}, v.Lapses...), func(l lapse) bool {
				return l.Port == port && l.Until != 0 && l.Until < expired
			})
		})
	}
}

// endLapse follows a whole scan of a folder that is watched.
func (s *Site) endLapse(port home.Port) {
	v, now, first := s.view(), s.siteTime(time.Now()), s.siteTime(s.DatesSince())
	if at := lastLapse(v.Lapses, port); at >= 0 && v.Lapses[at].Until == 0 {
		s.change(func(v *view) {
			v.Lapses = slices.Clone(v.Lapses)
			v.Lapses[lastLapse(v.Lapses, port)].Until = now
		})
	} else if at < 0 || v.Lapses[at].Until < first {
		s.change(func(v *view) {
			v.Lapses = append([]lapse{{Port: port, From: first, Until: max(first, now)}}, v.Lapses...)
		})
	}
}

// loseTime begins a lapse for each folder of a first holder that has been put back. Only its followers know since when.
func (v *view) loseTime() {
	for _, l := range v.Lapses {
		if isWatched(v.Lapses, l.Port) {
			v.Lapses = append([]lapse{{Port: l.Port}}, v.Lapses...)
		}
	}
}

// vouchedFor is how long a first holder's message speaks for its folders. No change is published so soon without the follower.
const vouchedFor = 4 * time.Second

func (c *replica) noteLapses(first *meeting) {
	heard, told := *first.heardAt.Load(), first.heard().Lapses
	for _, l := range told {
		if l.Port == c.id.Port && l.Until != 0 {
			c.NoteLapse(cmp.Or(l.From, l.Until), l.Until, l.Seen)
		}
	}
	if ahead := first.ahead.Load(); !isWatched(told, c.id.Port) {
		c.NoteUnwatched()
	} else if ahead != nil {
		c.NoteWatched(heard.Add(*ahead + vouchedFor))
	}
}

// changesOf leaves out those of other folders, which no history of this one covers.
func changesOf(e edition.Edition, f edition.Folder) (seen edition.Vector) {
	for _, entries := range e.Under(edition.Path{Folder: f}) {
		for _, entry := range entries {
			if !seen.Covers(entry.Stamp) {
				seen = seen.With(entry.Stamp)
			}
		}
	}
	return seen
}
