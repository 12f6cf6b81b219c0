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
	if !before.watching || !before.Serving() || before.Behind() {
		s.replaced = nil
		return
	}
	s.replaced = map[Version]edition.Vector{}
	defer maps.DeleteFunc(s.replaced, func(old Version, _ edition.Vector) bool { // a deletion shows at once
		return old.Sum != edition.Sum{} && s.Edition().At(old.Path).Is(edition.Content{})
	})
	for old, stood := range before.replaced {
		if stood.Covers(s.firm...) || slices.ContainsFunc(s.away, func(p Place) bool { return FolderAt(p.Port) == old.Path.Folder && p.Name.Covers(old.Path.Name) }) {
			s.replaced[old] = stood
		}
	}
	if !stood.Covers(s.firm...) { // a path's entry does not tell whether that change was to it too
		return
	}
	for path := range s.Edition().ChangedSince(stood) {
		scanned := slices.ContainsFunc(s.Scanned, func(id FolderID) bool { return FolderAt(id.Port) == path.Folder })
		if was, sure := before.Edition().At(path).Sure(); sure && scanned && (was.Kind == edition.File || was.Kind == edition.Absent) {
			s.replaced[Version{path, was.Sum, was.Size}] = stood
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
	maps.DeleteFunc(s.replaced, func(old Version, _ edition.Vector) bool {
		return slices.ContainsFunc(s.Edition().At(old.Path), func(e edition.Entry) bool {
			_, found := slices.BinarySearchFunc(copied, e.Stamp, edition.CompareStamps)
			return found
		})
	})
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

// showsEarlier reports whether the edition has a file at a path, and no other holder takes this one to be stopped, by the signpost or by a notice.
func (s Follower) showsEarlier(path edition.Path) bool {
	now, sure := s.Answer(path)
	return sure && now.IsFile() && !s.Behind() && !s.ServesUnacknowledged() && (s.Abreast == s.signpostID || !s.isGiven(outranLabel))
}

// Earlier returns what its copy has at a path, if that may be shown in place of the edition's file.
func (s Follower) Earlier(path edition.Path) (earlier edition.Content, shown bool) {
	earlier = s.World.Copied(path)
	_, replaced := s.replaced[Version{path, earlier.Sum, earlier.Size}]
	return earlier, replaced && !s.Edition().At(path).Is(earlier) && s.showsEarlier(path)
}

// Replaced returns all versions that may be shown in place of a file, each with the last edition that had it.
func (s Follower) Replaced(path edition.Path) map[Version]edition.Vector {
	all := map[Version]edition.Vector{}
	for old, stood := range s.replaced {
		if old.Path == path && s.showsEarlier(path) {
			all[old] = stood
		}
	}
	return all
}
