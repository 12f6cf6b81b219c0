package edition

import (
	"iter"
	"slices"
)

// A Scan is what the first holder has found in one place: a folder's top, or a mount point in it.
// A place that is away is not scanned. Nor is one that is replaced, until it has stopped filling.
type Scan struct {
	Folder Folder
	Found  []Found // in any order, and each name once; a missing or held-back file is Absent, and other paths are left alone

	// With either of these, Found has every path of the place but the Unchanged: also those that only the edition has, and the Unmatched ones.
	Replaced  bool // the place is another directory than at its last scan
	Unwatched bool // it is the place's first scan since the router started, or since the place was away
	Unchanged int  // how many further files are Matched, and as the edition has them
}

// Found is the state of one path in the folder.
type Found struct {
	Name    string
	Content Content
	// Restored has the path judged as in a replaced place, if it has changed since its last scan.
	Restored bool
	// HeldBack says that an Absent file is still in the folder, and so is no sign of a loss.
	HeldBack bool
}

// A sighting is what the folder last had at a path whose present stamps no scan has matched.
// Every other path was last seen just as the edition has it.
type sighting struct {
	path    Path
	content Content
	suspect bool // it has yet to be judged as in a replaced place
	older   bool // and the folder is known to be older than a follower, so that no content passes for new
}

func (s *sighting) before(o *sighting) bool { return comparePaths(s.path, o.path) < 0 }

// Scan turns what has changed in the folder into entries. It believes what it has watched, and what is new.
// Any other change puts its path in doubt.
func (h *Holder) Scan(s Scan) {
	replaced := s.Replaced || s.Unwatched && h.lostMost(s)
	rebuilt := s.Replaced && slices.ContainsFunc(s.Found, func(f Found) bool {
		return f.Content.IsFile() && len(h.known(Path{s.Folder, f.Name})) == 0
	})
	h.scan(func(j *judge) {
		for _, f := range s.Found {
			j.judge(Path{s.Folder, f.Name}, f.Content, replaced, f.Restored, rebuilt)
		}
	})
}

// Confirm settles every difference between these scans and the edition in favour of the folder, and gives up
// any edition for which the holder is behind. A follower passes no scans, and then serves what it has.
func (h *Holder) Confirm(scans ...Scan) {
	if !h.first {
		h.confirmed, h.passed = true, h.mesh.ID
		return
	}
	for _, s := range scans {
		h.scan(func(j *judge) {
			for _, f := range s.Found {
				if p := (Path{s.Folder, f.Name}); j.At(p).Is(f.Content) {
					j.match(p)
				} else {
					j.believe(p, f.Content)
				}
			}
		})
	}
	h.setBack = false
	for _, id := range h.lacking() {
		h.cover(id)
	}
}

// Withdraw stamps a deletion of each path, whatever the edition has. It is for files whose permission the member has taken back.
func (h *Holder) Withdraw(paths ...Path) {
	h.scan(func(j *judge) {
		for _, p := range paths {
			j.believe(p, Content{})
		}
	})
}

// Reconsider puts a path in doubt whose last change has turned out to be a restore. The site had another content before that.
func (h *Holder) Reconsider(p Path, before Content) {
	h.scan(func(j *judge) {
		entries := j.At(p)
		j.stamp(p, Entry{Content: before, Earlier: entries.history(), Doubt: true})
		j.sight(sighting{path: p, content: entries.Kept()})
	})
}

// Matched reports whether the last scan of a path found it just as the edition has it now.
// Only then is the folder's file the one that an Unhashed entry stands for.
func (h *Holder) Matched(p Path) bool {
	if h.unmatched.isEmpty() {
		return true
	}
	_, unmatched := h.unmatched.get(&sighting{path: p})
	return !unmatched
}

// Unmatched goes through the names in a folder that are not Matched. A scan that looks only at what has changed must
// also look at these, after each Merge, Join and Retire.
func (h *Holder) Unmatched(f Folder) iter.Seq[string] {
	return h.sightings(f, func(*sighting) bool { return true })
}

// Unsettled goes through the names that need the member: those in doubt, and those of which the site has another
// version than the folder had at its last scan. Confirming or mending settles them.
func (h *Holder) Unsettled(f Folder) iter.Seq[string] {
	e := h.edition
	return h.sightings(f, func(s *sighting) bool { return !e.At(s.path).Is(s.content) })
}

func (h *Holder) sightings(f Folder, wanted func(*sighting) bool) iter.Seq[string] {
	all := h.unmatched.from(&sighting{path: Path{Folder: f}})
	return func(yield func(string) bool) {
		for s := range all {
			if s.path.Folder != f || wanted(s) && !yield(s.path.Name) {
				return
			}
		}
	}
}

// lostMost reports whether over half of the files that the place had at its last scan are missing.
func (h *Holder) lostMost(s Scan) bool {
	had, lost := s.Unchanged, 0
	for _, f := range s.Found {
		p := Path{s.Folder, f.Name}
		if last, _ := h.lastSeen(p, h.edition.At(p)); last.content.IsFile() {
			had++
			if f.Content.Kind == Absent && !f.HeldBack {
				lost++
			}
		}
	}
	return 2*lost > had
}

func (h *Holder) lastSeen(p Path, entries Entries) (last sighting, matched bool) {
	if s, found := h.unmatched.get(&sighting{path: p}); found {
		return *s, false
	}
	content, _ := entries.Sure()
	return sighting{path: p, content: content}, true
}

// unmatch records what the folder had at each path that a merge has changed.
func (h *Holder) unmatch(before Edition, suspect bool) {
	h.unmatched.fork()
	for p := range h.edition.ChangedSince(before.seen) {
		last, _ := h.lastSeen(p, before.At(p))
		concealed := before.At(p) == nil && h.isConcealed(p) // its deletion would have been a rival
		last.suspect = last.suspect || suspect || concealed
		h.unmatched.put(&last)
	}
}

func (h *Holder) suspect() {
	all := h.unmatched.from(&sighting{})
	h.unmatched.fork()
	for s := range all {
		h.unmatched.put(&sighting{s.path, s.content, true, s.older})
	}
}

// A judge changes a holder's edition and sightings during one scan.
type judge struct {
	*draft
	holder *Holder
	forked bool
}

func (h *Holder) scan(do func(*judge)) {
	h.change(func(d *draft) { do(&judge{draft: d, holder: h}) })
}

// judge is the table of docs/protocol/holders.md.
func (j *judge) judge(p Path, content Content, replaced, restored, rebuilt bool) {
	entries := j.holder.known(p)
	now, sure := entries.Sure()
	last, matched := j.holder.lastSeen(p, entries)
	replaced = replaced || last.suspect || restored && content != last.content
	changed, watched := content != last.content, matched && !replaced
	switch {
	case content.Kind == Unhashed && !watched:
		j.sight(sighting{p, last.content, replaced, last.older})
	case sure && now == content:
		j.match(p)
	case last.older && entries.otherThan(content) != nil:
		j.stamp(p, Entry{Content: entries.otherThan(content).Kept(), Earlier: append(Entries{{Content: content}}, entries...).history(), Doubt: true})
		j.sight(sighting{path: p, content: content})
	case sure && !changed && !replaced:
		// The edition has a later version than the folder.
	case watched, !entries.LeftBehind(content), rebuilt && matched && content.Kind == Absent:
		j.believe(p, content)
	case sure || changed:
		j.stamp(p, Entry{Content: entries.Kept(), Earlier: entries.history(), Doubt: true})
		fallthrough
	default:
		j.sight(sighting{path: p, content: content})
	}
}

func (j *judge) believe(p Path, content Content) {
	j.stamp(p, j.holder.known(p).replacedBy(content, j.holder.isSince))
	j.match(p)
}

func (j *judge) match(p Path) {
	if !j.holder.Matched(p) {
		j.sightings().remove(&sighting{path: p})
	}
}

func (j *judge) sight(s sighting) {
	if old, found := j.holder.unmatched.get(&s); !found || *old != s {
		j.sightings().put(&s)
	}
}

func (j *judge) sightings() tree[*sighting] {
	if !j.forked {
		j.holder.unmatched.fork()
		j.forked = true
	}
	return j.holder.unmatched
}
