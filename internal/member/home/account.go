package home

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A Withdrawal is a notice that the router owes the mesh, and that no block in its state still stands for.
type Withdrawal struct {
	Notice Notice `json:"notice"`
	// Friend says that somebody knows who gives the notice, as a removed friend does. So it must not use the router's guards.
	Friend   bool `json:"friend,omitempty"`
	StayDark bool `json:"stay_dark,omitempty"` // as its block did
	// At is when a grant was taken back. It is zero for a link's notice, which must be the same from every holder.
	At Moment `json:"at,omitempty"`
}

// A ledger is what a state grants and what its blocks owe, before a change.
type ledger struct {
	grants []Grant
	links  []Withdrawal
}

func (s *State) ledger() ledger {
	l := ledger{grants: s.Grants()}
	for i := range s.Blocks {
		for _, n := range s.Blocks[i].Notices() {
			l.links = append(l.links, Withdrawal{Notice: n, StayDark: s.Blocks[i].StayDark})
		}
	}
	return l
}

// OwesAllOf reports whether s has every notice for the mesh that an earlier state had. Only an old disk drops one.
func (s *State) OwesAllOf(earlier *State) bool {
	owed := map[Notice]bool{}
	for _, w := range slices.Concat(s.Withdrawn, s.ledger().links) {
		owed[w.Notice] = true
	}
	return !slices.ContainsFunc(slices.Concat(earlier.Withdrawn, earlier.ledger().links), func(w Withdrawal) bool { return !owed[w.Notice] })
}

// account gives each new grant a notice, and owes the mesh all those that have gone from the state since before.
func (s *State) account(before ledger, draw func(id string) Key) {
	for i := range s.Blocks {
		if b := &s.Blocks[i]; b.Standing == GivenUp {
			b.Key = claim.ServingKey{} // as it is stored; an old claim's notices derive from it
		}
		if b := &s.Blocks[i]; len(b.Links.Revoked) > 0 {
			b.advanceMain(Mesh{}) // a backup may have brought the revocation
		}
		s.fitGate(&s.Blocks[i])
	}
	for i := range s.Follows {
		s.Follows[i].noteDeclined(s.BlockAt(s.Follows[i].Link.Block))
	}
	after, kept := s.ledger(), map[Notice]bool{}
	s.dropBatches(func(batch Batch) bool {
		return !slices.ContainsFunc(after.grants, func(g Grant) bool { return Path(g.agreement) == batch.Folder })
	})
	s.Granted, s.Histories = nil, nil
	manners := map[string]manner{}
	for _, g := range before.grants {
		manners[g.id] = g.manner
	}
	for _, g := range after.grants {
		if was, had := manners[g.id]; had && was != g.manner {
			g.Notice, g.History = Notice{}, History{}
		}
		if g.Notice == (Notice{}) {
			g.Notice = Notice(draw(g.id))
		}
		if s.Granted == nil {
			s.Granted = map[string]Notice{}
		}
		s.Granted[g.id] = g.Notice
		s.setHistory(g.id, g.History)
		for _, n := range g.owed() {
			kept[n] = true
		}
	}
	for _, w := range slices.Concat(after.links, s.Withdrawn) {
		kept[w.Notice] = true
	}
	gone, now := before.links, time.Now()
	for _, g := range before.grants {
		twins := s.dropTwins(g, kept)
		if _, alone := s.Granted[g.within]; alone || g.within == "" {
			for _, n := range slices.Concat(g.owed(), twins, s.closings(g, before.grants)) {
				gone = append(gone, Withdrawal{Notice: n, Friend: g.friend, StayDark: g.stayDark, At: momentOf(now)})
			}
		}
	}
	for _, w := range gone {
		if !kept[w.Notice] {
			s.Withdrawn, kept[w.Notice] = append(s.Withdrawn, w), true
		}
	}
	s.heard = nil
	s.keepLosses(now, after.grants)
	s.keepRemarks(now)
	s.keepAwakened()
	s.keepUndated()
	s.keepServed()
}

// own returns the notices that the grant has had since the router was last renewed.
func (g *Grant) own() []Notice { return append(slices.Clone(g.Former), g.Notice) }

// owed returns the notices that are given when the grant goes.
func (g *Grant) owed() []Notice {
	notices := g.own()
	for _, n := range g.Parted {
		notices = append(notices, n.echo())
	}
	return notices
}

// oldest returns the first of a grant's own notices. Followers know a folder by it, so confirming must not change it.
func (s *State) oldest(id string) (n Notice, ok bool) {
	if former := s.Histories[id].Former; len(former) > 0 {
		return former[0], true
	}
	n, ok = s.Granted[id]
	return n, ok
}

// ConfirmFriend says that the member has just asked for a friend, who may have been there already.
//
// The directory may be an old copy, and the mesh may have the grant's notice from an earlier withdrawal.
// That must not end what the member has said since. So unless the mesh is known to lack it, the grant gets a further one.
func (s *State) ConfirmFriend(key Key, mesh Mesh) { s.confirm(friendID(key), mesh) }

// ConfirmBlock is ConfirmFriend for a block. It confirms none of the block's parts.
func (s *State) ConfirmBlock(b *Block, mesh Mesh) { s.confirm(blockID(b.Address), mesh) }

// ConfirmExposure is ConfirmFriend for one of a block's choices.
func (s *State) ConfirmExposure(b *Block, e Exposure, mesh Mesh) { s.confirm(b.exposureID(e), mesh) }

// ConfirmPort is ConfirmFriend for a service and its options. It confirms the list of files only if the member has asked for that.
func (s *State) ConfirmPort(b *Block, service Service, list bool, mesh Mesh) {
	port := serviceID(b.Address, service)
	s.recallClosings(mesh)
	if list && !service.Listed {
		s.closeLostList(b, service)
	}
	s.confirm(port, mesh)
	s.confirm(grantID(idle, port), mesh)
	for _, opening := range openings {
		if list || opening.id != listOpening {
			s.confirm(grantID(opening.id, port), mesh)
		}
	}
}

// inDoubt reports whether the mesh may have a notice for the grant.
func (g *Grant) inDoubt(mesh Mesh) bool {
	return !mesh.Current || slices.ContainsFunc(g.Awaited(), mesh.has)
}

func (s *State) confirm(id string, mesh Mesh) {
	// This comes first, since a command may confirm each of thousands of blocks, and listing the grants goes through them all.
	if known := (Grant{Notice: s.Granted[id], History: s.Histories[id]}); known.Notice == (Notice{}) || !known.inDoubt(mesh) {
		return
	}
	grants := s.Grants()
	g := find(grants, func(g *Grant) bool { return g.id == id })
	if g == nil {
		return
	}
	// What is within the grant would have gone with it, under no notice of its own.
	inside := map[string]bool{id: true}
	for _, part := range grants {
		if !inside[part.within] || part.Notice == (Notice{}) {
			continue
		}
		inside[part.id] = true
		for _, inherited := range append(slices.Clone(g.Inherited), Inheritance{Notice: g.Notice}) {
			// An earlier notice of the grant is given whenever a later one is.
			if !slices.ContainsFunc(part.Inherited, func(has Inheritance) bool {
				return has == inherited || inherited.Notice == g.Notice && slices.Contains(g.Former, has.Notice)
			}) {
				part.Inherited = append(part.Inherited, inherited)
			}
		}
		s.setHistory(part.id, part.History)
	}
	s.Granted[id] = Notice(RandomKey())
	g.Former, g.Inherited = g.own(), nil
	s.setHistory(id, g.History)
}
