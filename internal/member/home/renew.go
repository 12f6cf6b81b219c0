package home

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// RenewIdentity gives a stopped router a new secret, and so a new card, and parts it from any router that it is a copy of.
// It returns the names of the invitations that are left to that one, since each may be used only once.
func (d *Dir) RenewIdentity() (left []string, _ error) {
	unlockRouter, err := d.LockRouter()
	if err != nil {
		return nil, err
	}
	defer unlockRouter()
	unlock, err := d.Lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	state, err := d.stateToChange()
	if err != nil {
		return nil, err
	}
	state.keepFormerCopy(d.secret)
	left = state.part(max(momentOf(time.Now()), unsetClock), d.seals(state))
	// The state comes first: an older release's notices derive from the secret.
	if err := d.commit(state); err != nil {
		return nil, err
	}
	return left, d.writeIdentity()
}

// Seal returns the key under which a first holder tells the editions of a block's lowest folder, or of the further one on a port.
// It outlasts a renewal, or an old disk could not tell that followers and mirrors have later files.
func (d *Dir) Seal(s *State, block claim.Address, further *Port) Key {
	id, name := blockID(block), block.Host()
	if b := s.BlockAt(block); further != nil && b != nil {
		id, name = "", fmt.Sprintf("%s:%d:%d", name, further.Port, further.Host)
		if service := find(b.Services, func(s *Service) bool { return s.At() == *further }); service != nil {
			id = serviceID(block, *service)
		}
	}
	if last := d.lastSeals[name]; last != (Key{}) && s.Following(block) == nil {
		return last
	}
	return cmp.Or(s.Histories[id].Seal, claim.Derive(d.secret, "wick edition seal 1", []byte(name)))
}

// KeepSeals has a renewal keep the seals that were last used, by their folders, since the secret that they derive from is lost.
func (d *Dir) KeepSeals(last map[string]Key) { d.lastSeals = last }

// seals returns every Seal, by its grant.
func (d *Dir) seals(s *State) map[string]Key {
	seals := map[string]Key{}
	for _, b := range s.Blocks {
		seals[blockID(b.Address)] = d.Seal(s, b.Address, nil)
		for _, service := range b.Services {
			if service.Folder != "" {
				seals[serviceID(b.Address, service)] = d.Seal(s, b.Address, new(service.At()))
			}
		}
	}
	return seals
}

// echo returns what a renewed router gives in place of a notice that it had before. That stops followers, and ends the grant
// on a directory that is known to be put back. A router that hears it while it runs is the original, and outlives it. Any other pauses the grant.
func (n Notice) echo() Notice { return claim.Derive(n, "wick echo 1") }

// echoedIn reports whether a renewed router has taken the grant back, and this one has not outlived that.
func (g *Grant) echoedIn(mesh Mesh) bool {
	return mesh.has(g.echo()) || slices.ContainsFunc(g.Inherited, func(i Inheritance) bool { return i.echoes() && mesh.has(i.Notice.echo()) })
}

// outlive keeps the echoes that the mesh has from counting against a grant, at its followers or after a renewal.
func (s *State) outlive(g *Grant, mesh Mesh) {
	g.Inherited = slices.Clone(g.Inherited)
	for i, inherited := range g.Inherited {
		g.Inherited[i].Outlived = inherited.Outlived || inherited.echoes() && mesh.has(inherited.Notice.echo())
	}
	for mesh.has(g.echo()) {
		g.Former, g.Notice = g.own(), claim.Derive(g.Notice, "wick outlived 1") // the same in memory and on the disk
		s.Granted[g.id] = g.Notice
	}
	s.setHistory(g.id, g.History)
}

// unsetClock is the moment of a renewal by a clock that says a time before firstDay.
const unsetClock Moment = 1

// mayPrecedeRenewal reports whether the notice of a key from before a renewal puts a grant in doubt. All do that are there
// at the first catch-up, whatever the clocks say. Friends may have been behind then, so a later one does if it is dated earlier.
func (s *State) mayPrecedeRenewal(withdrawal, renewal Moment) bool {
	return s.JustRenewed || withdrawal <= renewal && renewal <= momentOf(time.Now())
}

// settleRenewal is for a router that has caught up, and so has been renewed by now, whatever the clock said then.
func (s *State) settleRenewal(now Moment) {
	for _, h := range s.Histories {
		for i := range h.Inherited {
			if s.JustRenewed && now > unsetClock {
				h.Inherited[i].Until = min(h.Inherited[i].Until, now)
			}
		}
	}
	s.JustRenewed = false
}

// part gives every grant a notice that no other router has, and gives the mesh none. The directory may also
// be an old disk, so the notices that it had, and their echoes, still pause what was taken back before now.
func (s *State) part(now Moment, seals map[string]Key) (invitations []string) {
	s.DropInvitations(func(i Invitation) bool {
		if i.given() {
			invitations = append(invitations, i.Name)
		}
		return i.given()
	})
	for i := range s.Blocks {
		b := &s.Blocks[i]
		for _, h := range slices.Clone(b.Holders) {
			if !h.Joined() {
				invitations = append(invitations, h.Name+" ("+b.Name+")")
				b.Uninvite(h.Pass)
			}
		}
	}
	for _, g := range s.Grants() {
		history := History{Parted: slices.Concat(g.Parted, g.own()), Seal: cmp.Or(g.Seal, seals[g.id])}
		for _, i := range append(slices.Clone(g.Inherited), Inheritance{Notice: g.Notice}) {
			history.Inherited = append(history.Inherited, Inheritance{Notice: i.Notice, Until: cmp.Or(i.Until, now), Own: i.Own})
			if i.echoes() {
				history.Inherited = append(history.Inherited, Inheritance{Notice: i.Notice.echo(), Until: now})
			}
		}
		s.setHistory(g.id, history)
	}
	s.partTwins()
	s.Granted, s.JustRenewed = nil, true
	s.account(ledger{}, func(string) Key { return RandomKey() })
	return invitations
}
