package replica

import (
	"bytes"
	"maps"
	"slices"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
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

// noteReplaced follows a merge. A follower goes on showing only what it has shown up to then.
func (s Follower) noteReplaced(before Follower, firm edition.Vector) {
	stood := before.Vector()
	s.firm, s.copied = s.firm.With(firm...), before.FirmHere()
	if !before.watching || before.Fitness() != Serving || before.Behind() {
		s.replaced = nil
		return
	}
	s.replaced = map[Version]past{}
	defer maps.DeleteFunc(s.replaced, func(old Version, _ past) bool { // a deletion shows at once
		return old.Sum != edition.Sum{} && s.Edition().At(old.Path).Is(edition.Content{})
	})
	for old, was := range before.replaced {
		if was.stood.Covers(s.firm...) || slices.ContainsFunc(s.away, func(p Place) bool { return FolderAt(p.Port) == old.Path.Folder && p.Name.Covers(old.Path.Name) }) {
			s.replaced[old] = was
		}
	}
	if !stood.Covers(s.firm...) { // a path's entry does not tell whether that change was to it too
		return
	}
	for path := range s.Edition().ChangedSince(stood) {
		scanned := slices.ContainsFunc(s.Scanned, func(id FolderID) bool { return FolderAt(id.Port) == path.Folder })
		if was, sure := before.Edition().At(path).Sure(); sure && scanned && (was.Kind == edition.File || was.Kind == edition.Absent) {
			s.replaced[Version{path, was.Sum, was.Size}] = past{stood, before.Edition().At(path)}
		}
	}
}

// copying returns the changes from before which it may still show a file, in an order that stays the same.
func (s Follower) copying() (changes []edition.Stamp) {
	for old := range s.replaced {
		for _, e := range s.Edition().At(old.Path) {
			changes = append(changes, e.Stamp)
		}
	}
	slices.SortFunc(changes, edition.CompareStamps)
	return slices.Compact(changes)
}

// copiedOf returns those of another follower's copying whose bytes this one has.
func (s Follower) copiedOf(changes []edition.Stamp) (copied []edition.Stamp) {
	for _, change := range changes {
		if path, found := s.Edition().PathOf(change); found {
			if has := s.World.Copied(path); has.IsFile() && has.Sum == s.Edition().At(path).Kept().Sum {
				copied = append(copied, change)
			}
		}
	}
	return copied
}

// giveUpEarlier has it relay some changes from another follower that has copied them, so that both may show them.
func (s Follower) giveUpEarlier(copied []edition.Stamp) {
	if len(copied) == 0 {
		return
	}
	s.replaced = maps.Clone(s.replaced)
	maps.DeleteFunc(s.replaced, func(old Version, _ past) bool {
		return slices.ContainsFunc(s.Edition().At(old.Path), func(e edition.Entry) bool {
			_, found := slices.BinarySearchFunc(copied, e.Stamp, edition.CompareStamps)
			return found
		})
	})
}

// mostInterim keeps a position small.
const mostInterim = 256

// interim returns its position's Interim, in an order that stays the same.
func (s Follower) interim() (sums []home.Key) {
	if s.Abreast != s.signpostID {
		return nil
	}
	for old := range s.replaced {
		if old.Sum != (edition.Sum{}) && s.World.Copied(old.Path).Sum == old.Sum {
			sums = append(sums, home.Key(old.Sum))
		}
	}
	slices.SortFunc(sums, func(a, b home.Key) int { return bytes.Compare(a[:], b[:]) })
	return sums[:min(len(sums), mostInterim)]
}

// giveUpBefore has it show no version from before one that another follower shows at the same path.
func (s Follower) giveUpBefore(interim []home.Key) {
	if len(interim) == 0 {
		return
	}
	shown := map[edition.Path]edition.Vector{}
	for old, was := range s.replaced {
		if slices.Contains(interim, home.Key(old.Sum)) {
			shown[old.Path] = shown[old.Path].With(was.stood...)
		}
	}
	s.replaced = maps.Clone(s.replaced)
	maps.DeleteFunc(s.replaced, func(old Version, was past) bool { return !was.stood.Covers(shown[old.Path]...) })
}

// giveUpUnshown comes before followers agree on some changes. A version that is published only together with what has replaced it
// must never be shown, if another follower is Copying that path: its copy may be earlier still.
func (s Follower) giveUpUnshown(agreed edition.Vector) {
	shown, copying := s.Showable(), slices.Concat(slices.Collect(maps.Values(s.othersCopying))...)
	s.replaced = maps.Clone(s.replaced)
	maps.DeleteFunc(s.replaced, func(old Version, was past) bool {
		return slices.ContainsFunc(was.entries, func(e edition.Entry) bool { return !shown.Covers(e.Stamp) }) &&
			slices.ContainsFunc(s.Edition().At(old.Path), func(e edition.Entry) bool { return agreed.Covers(e.Stamp) && slices.Contains(copying, e.Stamp) })
	})
}

// Relay comes before a reader gets the edition's file from another holder. The follower may not go back from that if the other then fails.
func (s Follower) Relay(path edition.Path) {
	s.replaced = maps.Clone(s.replaced)
	maps.DeleteFunc(s.replaced, func(old Version, _ past) bool { return old.Path == path })
}

// HasEarlier reports whether Relay would change anything.
func (s Follower) HasEarlier(path edition.Path) bool {
	for old := range s.replaced {
		if old.Path == path {
			return true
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
