package edition

import "slices"

// Join is Merge for a first holder, when the follower's files have come from another first holder or from an earlier release.
// Nothing says which side is the later one, so each path that differs is judged as in a replaced place.
//
// That leaves out the runs under which it has imported folders that the caller knows to be merely behind.
// There the first holder's entries prevail, and the follower's become their history.
func (h *Holder) Join(d Difference, merelyBehind ...Run) error {
	before := *h
	if err := h.Merge(d); err != nil {
		return err
	}
	merged := h.edition
	mayBeLater := func(e Entry) bool {
		return !before.edition.Covers(e.Stamp) && !slices.Contains(merelyBehind, e.Stamp.Run)
	}
	// A holder that is behind would answer readers with a new file that it has stamped.
	staysNew := func(e Entry) bool { return e.isNew() && before.caughtUp && !before.Behind() }
	h.scan(func(j *judge) {
		for p, entries := range merged.ChangedSince(before.edition.seen) {
			ours, sure := before.edition.At(p).Sure()
			if slices.ContainsFunc(entries, mayBeLater) {
				h.setBack = false
				continue
			}
			if sure && !entries.Is(ours) {
				j.stamp(p, entries.replacedBy(ours, staysNew))
			}
			if before.Matched(p) {
				j.match(p)
			}
		}
	})
	h.suspect()
	return nil
}

// Outdate follows a Join, if the folder is known to be older than what the follower has imported of it. That has no history
// to show which contents are old, so every path that differs between the two comes into doubt.
func (h *Holder) Outdate(f Folder, theirs Difference) {
	has := map[string]bool{}
	for _, c := range theirs.Changes {
		has[c.Path.Name] = has[c.Path.Name] || c.Path.Folder == f
	}
	all := h.edition.Under(Path{Folder: f})
	h.scan(func(j *judge) {
		for p, entries := range all {
			last, matched := h.lastSeen(p, entries)
			if !has[p.Name] && matched && entries.exists() {
				j.stamp(p, Entry{Earlier: entries.history(), Doubt: true})
			} else if !has[p.Name] {
				continue
			}
			j.sight(sighting{p, last.content, true, true})
		}
	})
}

// An Import is what an earlier release has stored about one path.
type Import struct {
	Path    Path
	Content Content
	Earlier []Content // the most recent first
	Doubt   bool
}

// Import gives a new holder the entries of a folder, under a run that is used for nothing else. A first holder takes them for what its folder last had.
func (h *Holder) Import(run Run, all []Import) {
	d := h.edition.draft(run, 0)
	h.unmatched.fork()
	for _, i := range all {
		var earlier Entries
		for _, c := range i.Earlier[:min(len(i.Earlier), MaxEarlier)] {
			earlier = append(earlier, Entry{Content: c})
		}
		d.stamp(i.Path, Entry{Content: i.Content, Earlier: earlier.history(), Doubt: i.Doubt})
		if i.Doubt {
			h.unmatched.put(&sighting{path: i.Path, content: Content{Kind: Unknown}})
		}
	}
	d.finish()
}

// SetBack records that an earlier release has found this first holder's files older than some that it has served.
// It is Behind until a follower joins that is not merely behind, or its member confirms.
func (h *Holder) SetBack() { h.setBack = true }
