package edition

// Conceal takes the deleted paths, and all those of the folders that are no longer published, out of the edition.
// It is for a first holder that has no follower yet, so that the first learns no name that the site has ceased to have.
// The holder goes on knowing them by itself, since a restore may bring them back.
func (h *Holder) Conceal(published func(Folder) bool) {
	all := h.edition.from(Path{})
	h.edition.fork()
	h.concealed.fork()
	for c := range all {
		if c.Path.Folder < reserved && (c.Entries.Is(Content{}) || !published(c.Path.Folder)) {
			h.edition.remove(c.Path)
			h.concealed.put(&Change{c.Path, Entries{{Stamp: c.Entries[0].Stamp, Earlier: c.Entries.history()}}})
		}
	}
}

// known returns a path's entries, or else the deletion that was concealed.
func (h *Holder) known(p Path) Entries {
	entries := h.edition.At(p)
	if entries != nil {
		return entries
	}
	if c, found := h.concealed.get(&Change{Path: p}); found {
		return c.Entries
	}
	return nil
}

func (h *Holder) isConcealed(p Path) bool {
	_, found := h.concealed.get(&Change{Path: p})
	return found
}

func (h *Holder) concealedSince(since *Holder) (changes []Change) {
	if h.concealed == since.concealed {
		return nil
	}
	for c := range h.concealed.from(&Change{}) {
		if old, _ := since.concealed.get(c); old != c {
			changes = append(changes, *c)
		}
	}
	return changes
}
