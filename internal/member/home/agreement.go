package home

import "slices"

// The files of an agreement outlast its grants: some stay after an undo, and all when the folder is unpublished or moves to another port.
// The directory may be an old copy, so whatever would have ended them under the grant that goes must still end them.

// agrees reports whether one of the grants stands for a folder's whole agreement, other than a shelved one.
func agrees(grants []Grant, folder string) bool {
	return slices.ContainsFunc(grants, func(g Grant) bool { return g.agreement == folder && !g.batch && g.within != "" })
}

// shelve keeps a grant for each agreement whose folder is no longer published.
func (d *Dir) shelve(s *State, before ledger) {
	after := s.Grants()
	s.Shelved = slices.DeleteFunc(s.Shelved, func(folder Path) bool { return agrees(after, string(folder)) })
	for _, g := range before.grants {
		if g.agreement == "" || s.heard[g.id] || agrees(after, g.agreement) || slices.Contains(s.Shelved, Path(g.agreement)) {
			continue
		}
		allowed, err := d.Allowed()
		if a := allowed.In(g.agreement); err != nil || a.size() > 0 {
			s.Shelved = append(s.Shelved, Path(g.agreement))
		}
	}
}

// handDown has the grants of each agreement inherit the notices of those that have gone, and of what those were within.
func (s *State) handDown(before ledger) {
	after, stays, was := s.Grants(), map[string]bool{}, map[string]*Grant{}
	for _, g := range after {
		stays[g.id] = g.Notice != Notice{}
	}
	var gone []*Grant
	for i, g := range before.grants {
		was[g.id] = &before.grants[i]
		if g.agreement != "" && !stays[g.id] && !s.heard[g.id] {
			gone = append(gone, was[g.id])
		}
	}
	for _, heir := range after {
		for _, g := range gone {
			if heir.agreement != g.agreement || heir.batch {
				continue
			}
			for ; g != nil && (!stays[g.id] || g.Block != heir.Block); g = was[g.within] {
				heir.inherit(g)
			}
			s.setHistory(heir.id, heir.History)
		}
	}
}

// inherit has a grant end by all that would end another, unless that is this router's own doing.
func (g *Grant) inherit(other *Grant) {
	for _, i := range append(slices.Clone(other.Inherited), Inheritance{Notice: other.Notice, Own: true}) {
		if !slices.Contains(g.Inherited, i) {
			g.Inherited = append(slices.Clip(g.Inherited), i)
		}
	}
}
