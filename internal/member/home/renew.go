package home

import (
	"slices"
	"time"
)

// RenewIdentity gives a stopped router a new secret, and so a new card, and parts it from any router that it is a copy of.
// It returns the names of the invitations that are left to that one, since each may be used only once.
func (d *Dir) RenewIdentity() (left []string, _ error) {
	unlockRouter, err := d.LockRouter()
	if err != nil {
		return nil, err
	}
	defer unlockRouter()
	unlock, err := d.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	state, err := d.stateToChange()
	if err != nil {
		return nil, err
	}
	left = state.part(momentOf(time.Now()))
	// The state comes first: an older release's notices derive from the secret.
	if err := d.commit(state); err != nil {
		return nil, err
	}
	return left, d.writeIdentity()
}

// part gives every grant a notice that no other router has, and gives the mesh none. The directory may also
// be an old disk, so the notices that it had still end what was taken back before now.
func (s *State) part(now Moment) (invitations []string) {
	for i := range s.Blocks {
		b := &s.Blocks[i]
		b.Holders = slices.DeleteFunc(b.Holders, func(h Holder) bool {
			if !h.Joined() {
				invitations = append(invitations, h.Name+" ("+b.Name+")")
			}
			return !h.Joined()
		})
	}
	for _, g := range s.Grants() {
		inherited := append(slices.Clone(g.Inherited), Inheritance{Notice: g.Notice})
		for i := range inherited {
			if inherited[i].Until == 0 {
				inherited[i].Until = now
			}
		}
		s.setHistory(g.id, History{Inherited: inherited})
	}
	s.Granted = nil
	s.account(ledger{}, func(string) Key { return randomKey() })
	return invitations
}
