package replica

import (
	"slices"

	"lanternwick.org/wick/internal/core/edition"
)

// A follower answers readers from one whole edition. While the bytes of a later one are on their way, that is an earlier one, until
// the changes are firm. It cannot time that itself, since a stalled meeting looks just like a failed first holder. So the first holder
// says which changes are firm, and counts a follower as having missed a change until that says the same.
// See journal/firm-changes.md and journal/whole-editions.md.

// A Version is one content of one file.
type Version struct {
	Path    edition.Path
	Content edition.Content
}

// A past is an edition that a merge has replaced.
type past struct {
	// holder is from just before that merge, and was Serving and not Behind.
	holder edition.Holder
	// awaited are files that the merge has brought. The copies hold all its others.
	awaited []Version
}

// Offered returns the holder from whose edition readers are answered, at every path. Each entry must also be Showable.
// It must not be changed.
func (s *State) Offered() *edition.Holder {
	if f := s.AsFollower(); len(s.pasts) > 0 && f.mayShowEarlier() {
		return &s.pasts[0].holder
	}
	return &s.Holder
}

// Followed returns the edition that its copies are to have. That is the Offered one, unless it has yet to learn whether it may go on showing that.
func (s Follower) Followed() edition.Edition { return s.editionAt(0) }

// Later returns the editions that come after the Followed one, the earliest first.
func (s Follower) Later() (later []edition.Edition) {
	for i := 1; i <= len(s.pasts); i++ {
		later = append(later, s.editionAt(i))
	}
	return later
}

// Awaited counts the files of its present edition that it must fetch before it goes on to that.
func (s Follower) Awaited() (files int) {
	for _, p := range s.pasts {
		for _, v := range p.awaited {
			if !s.hasBytes(v) && s.Edition().At(v.Path).Is(v.Content) {
				files++
			}
		}
	}
	return files
}

// editionAt returns one of the pasts, or else the present edition, which comes after them.
func (s Follower) editionAt(i int) edition.Edition {
	if i < len(s.pasts) {
		return s.pasts[i].holder.Edition()
	}
	return s.Edition()
}

// ShowsFrom returns the changes from before which it will show nothing.
func (s Follower) ShowsFrom() edition.Vector { return s.editionAt(0).Vector() }

// mayShowEarlier reports whether no other holder takes this one to be stopped, by the signpost or by a notice.
func (s Follower) mayShowEarlier() bool { return !s.isStopped() && !s.ServesUnacknowledged() }

// mayKeepEarlier also holds while the first holder may yet answer its acknowledgement of a signpost. Changed paths wait meanwhile.
func (s Follower) mayKeepEarlier() bool {
	return s.mayShowEarlier() || !s.isStopped() && s.Fresh(s.WithFirst())
}

func (s Follower) isStopped() bool {
	return !s.Serving() || s.Behind() || s.Abreast != s.signpostID && s.isOutran(s.signpostID)
}

// noteMerge follows each merge. A follower goes on showing only what it has shown up to then.
func (s Follower) noteMerge(before Follower, scanned []FolderID) {
	// Nothing is published past a site's only follower without a signpost, which would have come with these changes.
	isAwaited := s.AllAcknowledged() && s.isOnlyFollower()
	wasStopped := (!before.watching || before.Fitness() != Serving) && !isAwaited || !before.mayShowEarlier()
	if wasStopped && len(s.pasts) == 0 { // as at a first merge, which may bring a million paths
		return
	}
	files, changed, sure := s.changesSince(before.Vector())
	switch {
	case !sure, changed && wasStopped, !s.hasScannedAll(scanned): // nobody serves a file in doubt, or a folder that is half known
		s.pasts = nil
	case changed:
		copied := s.copiedFolders()
		files = slices.DeleteFunc(files, func(v Version) bool { return !copied[v.Path.Folder] })
		s.pasts = append(slices.Clip(s.pasts), past{before.Holder, files})
		s.dropUnheld()
	}
}

// changesSince returns the files that have come since an edition, whether any path has changed, and whether all of those are sure.
func (s Follower) changesSince(seen edition.Vector) (files []Version, changed, sure bool) {
	for path, entries := range s.Edition().ChangedSince(seen) {
		content, sure := entries.Sure()
		if changed = true; !sure {
			return nil, true, false
		} else if content.IsFile() {
			files = append(files, Version{path, content})
		}
	}
	return files, changed, true
}

func (s Follower) hasScannedAll(folders []FolderID) bool {
	return !slices.ContainsFunc(folders, func(id FolderID) bool { return !s.HasScanned(id) })
}

func (s Follower) copiedFolders() map[edition.Folder]bool {
	copied := map[edition.Folder]bool{}
	for _, c := range s.World.Copies() {
		copied[FolderAt(c.ID.Port)] = s.HasScanned(c.ID)
	}
	return copied
}

// keepMoving goes on to the latest edition that it must show, or has all bytes of.
func (s Follower) keepMoving() {
	defer s.storePast()
	if len(s.pasts) == 0 {
		return
	}
	s.forgetHeld()
	next := len(s.pasts)
	mayStay := s.mayKeepEarlier() && !slices.ContainsFunc(s.World.Copies(), func(c Copy) bool { return c.Ahead }) // a copy may have gone on before a crash
	for mayStay && next > 0 && !s.isHeld(next) && !s.isOverdue(next-1) {
		next--
	}
	if next > 0 {
		s.pasts = s.pasts[next:]
		s.dropUnheld()
		s.changed()
	}
}

// isOverdue reports whether a past lacks a change that is firm, or that another holder shows.
// A change in a place that the first holder has since lost does not count, since nobody can give its bytes.
func (s Follower) isOverdue(i int) bool {
	e := s.editionAt(i)
	if e.Covers(s.firm...) && e.Covers(s.elsewhere...) {
		return false
	}
	for path := range s.Edition().ChangedSince(e.Vector()) {
		if !slices.ContainsFunc(s.away, func(p Place) bool { return FolderAt(p.Port) == path.Folder && p.Name.Covers(path.Name) }) {
			return true
		}
	}
	return false
}

// isHeld reports whether the copies hold every file that an edition has and the Offered one lacks.
func (s Follower) isHeld(i int) bool {
	e := s.editionAt(i)
	return !slices.ContainsFunc(s.pasts[:i], func(p past) bool {
		return slices.ContainsFunc(p.awaited, func(v Version) bool { return !s.hasBytes(v) && e.At(v.Path).Is(v.Content) })
	})
}

func (s Follower) hasBytes(v Version) bool { return v.Content.Kind == edition.File && s.World.Holds(v) }

// forgetHeld shortens the lists of awaited files, so that a large change is not gone through at each step.
func (s Follower) forgetHeld() {
	s.pasts = slices.Clone(s.pasts)
	for i := range s.pasts {
		for p := &s.pasts[i]; len(p.awaited) > 0 && s.hasBytes(p.awaited[0]); {
			p.awaited = p.awaited[1:]
		}
	}
}

// dropUnheld gives up each first past that has a file which the site has since replaced, and the copies lack. Nobody may have that any more.
func (s Follower) dropUnheld() {
	copied := s.copiedFolders()
	isLost := func(e edition.Edition) bool {
		for path := range s.Edition().ChangedSince(e.Vector()) {
			if was, sure := e.At(path).Sure(); copied[path.Folder] && (!sure || was.IsFile() && !s.hasBytes(Version{path, was})) {
				return true
			}
		}
		return false
	}
	for len(s.pasts) > 0 && isLost(s.editionAt(0)) {
		s.pasts = s.pasts[1:]
	}
}
