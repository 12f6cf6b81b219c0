package replica

import (
	"maps"
	"slices"

	"lanternwick.org/wick/internal/core/edition"
)

// A follower shows the state of a file from before a change while the new bytes are on their way, until the change is firm. It cannot time that
// itself, since a stalled meeting looks just like a failed first holder. So the first holder says which changes are firm, and counts a follower
// as having missed a change until that says the same. See journal/firm-changes.md.

// A Version is one content of one file. The zero Sum stands for no file.
type Version struct {
	Path edition.Path
	Sum  edition.Sum
	Size int64
}

// A past is what a follower remembers of a Version that it may show.
type past struct {
	stood   edition.Vector  // the last edition that had it
	entries edition.Entries // there, which may have yet to be published
}

// FirmHere returns the changes from before which it shows nothing.
func (s Follower) FirmHere() edition.Vector {
	if len(s.replaced) == 0 {
		return s.Vector()
	}
	return s.copied.With(s.firm...)
}

// noteReplaced follows a merge. A follower goes on showing only what it has shown up to then, and a deletion shows at once.
// At the first holder's word it also gives up each path of which its copy has no such state. Readers would otherwise wait for each of a run of edits.
func (s Follower) noteReplaced(before Follower, firm edition.Vector, fromFirst bool) {
	s.firm, s.copied, s.replaced = s.firm.With(firm...), before.FirmHere(), nil
	if !before.watching || before.Fitness() != Serving || before.Behind() {
		return
	}
	all, stood := map[Version]past{}, before.Vector()
	for old, was := range before.replaced {
		if was.stood.Covers(s.firm...) || slices.ContainsFunc(s.away, func(p Place) bool { return FolderAt(p.Port) == old.Path.Folder && p.Name.Covers(old.Path.Name) }) {
			all[old] = was
		}
	}
	if stood.Covers(s.firm...) { // a path's entry does not tell whether an earlier change was to it too
		for path := range s.Edition().ChangedSince(stood) {
			scanned := slices.ContainsFunc(s.Scanned, func(id FolderID) bool { return FolderAt(id.Port) == path.Folder })
			if was, sure := before.Edition().At(path).Sure(); sure && scanned && (was.Kind == edition.File || was.Kind == edition.Absent) {
				all[Version{path, was.Sum, was.Size}] = past{stood, before.Edition().At(path)}
			}
		}
	}
	maps.DeleteFunc(all, func(old Version, _ past) bool {
		return old.Sum != edition.Sum{} && s.Edition().At(old.Path).Is(edition.Content{})
	})
	kept := map[edition.Path]bool{}
	for old := range all {
		kept[old.Path] = kept[old.Path] || !fromFirst || s.World.Copied(old.Path).Sum == old.Sum
	}
	maps.DeleteFunc(all, func(old Version, _ past) bool { return !kept[old.Path] })
	s.replaced = all
}

// A lag names a path by one of its latest changes, and a point in that path's past.
type lag struct {
	Change edition.Stamp  `json:"change"`
	Point  edition.Vector `json:"point,omitempty"`
}

// copying returns the paths at which it may still show an earlier state, in an order that stays the same. It shows none that had ended by the Point.
func (s Follower) copying() (lags []lag) {
	points := map[edition.Path]edition.Vector{}
	for old, was := range s.replaced {
		if point, known := points[old.Path]; known {
			points[old.Path] = point.Within(was.stood)
		} else {
			points[old.Path] = was.stood
		}
	}
	for path, point := range points {
		for _, e := range s.Edition().At(path) {
			lags = append(lags, lag{e.Stamp, point})
		}
	}
	slices.SortFunc(lags, func(a, b lag) int { return edition.CompareStamps(a.Change, b.Change) })
	return lags
}

// copiedOf returns those of another follower's copying at which this one would show something later, each with the Point at which that began.
// It cannot judge a path that only one of the two knows to have changed again, and returns those changes as unknown.
func (s Follower) copiedOf(lags []lag) (copied []lag, unknown edition.Vector) {
	for _, l := range lags {
		path, found := s.Edition().PathOf(l.Change)
		if !found {
			unknown = unknown.With(l.Change)
			continue
		}
		has, entries := s.World.Copied(path), s.Edition().At(path)
		if !has.IsFile() || has.Sum != entries.Kept().Sum {
			entries = s.replaced[Version{path, has.Sum, has.Size}].entries
		}
		var began edition.Vector
		for _, e := range entries {
			began = began.With(e.Stamp)
		}
		if !l.Point.Covers(began...) {
			copied = append(copied, lag{l.Change, began})
		}
	}
	return copied, unknown
}

// giveUpEarlier has it show nothing from before what another follower has copied. It relays that instead, so that both may show it.
func (s Follower) giveUpEarlier(copied []lag) {
	if len(copied) == 0 {
		return
	}
	began := map[edition.Path]edition.Vector{}
	for _, l := range copied {
		if path, found := s.Edition().PathOf(l.Change); found {
			began[path] = l.Point
		}
	}
	s.replaced = maps.Clone(s.replaced)
	maps.DeleteFunc(s.replaced, func(old Version, was past) bool { return !was.stood.Covers(began[old.Path]...) })
}

// HasEarlier reports whether it may yet show an earlier state of a path. No reader gets the new one from another holder meanwhile,
// since the follower could not go back from that if the other then failed.
func (s Follower) HasEarlier(path edition.Path) bool {
	for old := range s.replaced {
		if old.Path == path {
			return true
		}
	}
	return len(s.othersCopying) > 1 && s.othersLagAt(path) // one could give the bytes, while another still shows that state
}

// othersLagAt reports whether another follower is copying a path's change, which is at most agreed among followers.
func (s Follower) othersLagAt(path edition.Path) bool {
	for _, lags := range s.othersCopying {
		for _, e := range s.Edition().At(path) {
			if !s.showing().Covers(e.Stamp) && slices.ContainsFunc(lags, func(l lag) bool { return l.Change == e.Stamp }) {
				return true
			}
		}
	}
	return false
}

// Changing counts the files that have just been replaced by others.
func (s Follower) Changing() int {
	paths := map[edition.Path]bool{}
	for old := range s.replaced {
		if old.Sum != (edition.Sum{}) {
			paths[old.Path] = true
		}
	}
	return len(paths)
}

// showsEarlier reports whether a version was published and has been replaced by a file, and no other holder takes this one to be stopped,
// by the signpost or by a notice.
func (s Follower) showsEarlier(old Version) bool {
	was, replaced := s.replaced[old]
	if !replaced || slices.ContainsFunc(was.entries, func(e edition.Entry) bool { return !s.Showable().Covers(e.Stamp) }) {
		return false
	}
	now, sure := s.Answer(old.Path)
	return sure && now.IsFile() && !s.Behind() && !s.ServesUnacknowledged() && (s.Abreast == s.signpostID || !s.isOutran(s.signpostID))
}

// Earlier returns what its copy has at a path, if that may be shown in place of the edition's file.
func (s Follower) Earlier(path edition.Path) (earlier edition.Content, shown bool) {
	earlier = s.World.Copied(path)
	return earlier, s.showsEarlier(Version{path, earlier.Sum, earlier.Size}) && !s.Edition().At(path).Is(earlier)
}

// Replaced returns all versions that may be shown in place of a file, each with the last edition that had it.
func (s Follower) Replaced(path edition.Path) map[Version]edition.Vector {
	all := map[Version]edition.Vector{}
	for old, was := range s.replaced {
		if old.Path == path && s.showsEarlier(old) {
			all[old] = was.stood
		}
	}
	return all
}
