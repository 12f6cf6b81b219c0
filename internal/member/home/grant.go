package home

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// A Grant is something that the member lets others have, and may take back: a friend's tunnel, a block, a port, a folder's
// list, an agreement or an invitation. Each has a secret Notice, which the router gives once the grant has gone.
// So a copy of the directory from before then learns of it from the mesh: journal/old-disks.md.
type Grant struct {
	Notice
	Block claim.Address // zero for a friend

	id, within string // a grant needs no notice if the one that it is within goes too
	end        func(*State)
	agreement  string // the folder, if it is the agreement for one
}

// A Withdrawal is the notice of a grant that has gone.
type Withdrawal struct {
	Notice Notice `json:"notice"`
	// Friend says that the grant was a tunnel. The friend knows who ended it, so the notice must not use the router's guards.
	Friend bool `json:"friend,omitempty"`
}

func grantID(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return hex.EncodeToString(sum[:12])
}

func serviceID(block claim.Address, s Service) string {
	return grantID("port", block.Host(), s.Port, s.UDP, s.Host, s.Folder, s.Target)
}

// Grants returns all that the router grants now.
func (s *State) Grants() (grants []Grant) {
	for _, f := range s.Friends {
		grants = append(grants, Grant{id: grantID("friend", hex.EncodeToString(f.Key[:])), end: func(s *State) {
			s.Friends = slices.DeleteFunc(s.Friends, func(other Friend) bool { return other.Key == f.Key })
		}})
	}
	follows := map[claim.Address]*Following{}
	for i := range s.Follows {
		follows[s.Follows[i].Link.Block] = &s.Follows[i]
	}
	for i := range s.Blocks {
		if b := &s.Blocks[i]; b.Standing != GivenUp {
			grants = b.appendGrants(grants, follows[b.Address])
		}
	}
	for i := range grants {
		grants[i].Notice = s.Granted[grants[i].id]
	}
	return grants
}

// appendGrants leaves out what a follower has from its first holder: if both gave notices at once, observers could pair them.
func (b *Block) appendGrants(grants []Grant, f *Following) []Grant {
	address := b.Address
	add := func(id, within string, end func(*Block)) string {
		grants = append(grants, Grant{Block: address, id: id, within: within, end: func(s *State) { end(s.BlockAt(address)) }})
		return id
	}
	block := add(grantID("block", address.Host()), "", func(b *Block) { b.Standing = GivenUp })
	for _, service := range slices.Concat(b.Services, b.Paused) {
		if f != nil && slices.Contains(f.Copies(), service) {
			continue
		}
		port := add(serviceID(address, service), block, func(b *Block) { b.Unpublish(service) })
		if service.Folder != "" {
			add(grantID("agreement", port), port, func(*Block) {})
			grants[len(grants)-1].agreement = service.Folder
		}
		if service.Listed {
			add(grantID("list", port), port, func(b *Block) {
				for _, services := range [][]Service{b.Services, b.Paused} {
					if listed := find(services, func(s *Service) bool { return s.SamePort(service) }); listed != nil {
						listed.Listed = false
					}
				}
			})
		}
	}
	for _, h := range b.Holders {
		if !h.Joined() { // its use ends an invitation too
			add(grantID("invitation", hex.EncodeToString(h.Pass[:])), block, func(b *Block) {
				b.Holders = slices.DeleteFunc(b.Holders, func(other Holder) bool { return other.Pass == h.Pass })
			})
		}
	}
	return grants
}

// account gives each new grant a notice, and owes the mesh those of the grants that have gone since before.
func (s *State) account(before []Grant, draw func(id string) Key) {
	granted := map[string]Notice{}
	for _, g := range s.Grants() {
		if granted[g.id] = g.Notice; g.Notice == (Notice{}) {
			granted[g.id] = Notice(draw(g.id))
		}
	}
	for _, g := range before {
		if _, alone := granted[g.within]; g.Notice != (Notice{}) && granted[g.id] != g.Notice && (alone || g.within == "") {
			s.Withdrawn = append(s.Withdrawn, Withdrawal{g.Notice, g.Block == claim.Address{}})
		}
	}
	if s.Granted = granted; len(granted) == 0 {
		s.Granted = nil
	}
}

// Reconsider says that the member has taken back a part of the agreement for a folder.
func (s *State) Reconsider(folder string) {
	for _, g := range s.Grants() {
		if g.agreement == folder {
			delete(s.Granted, g.id)
		}
	}
}

// Heed takes in all the notices that the mesh has, and changes nothing but s. It returns the folders whose agreements
// have ended. A notice does not say which part of one was taken back, so all that folder's files are to be judged anew.
func (s *State) Heed(mesh Mesh) (reconsidered []string) {
	for _, g := range s.Grants() {
		if mesh.has(g.Notice) {
			g.end(s)
			delete(s.Granted, g.id)
			if g.agreement != "" {
				reconsidered = append(reconsidered, g.agreement)
			}
		}
	}
	for i := range s.Blocks {
		s.Blocks[i].Heed(mesh)
	}
	for i := range s.Follows {
		s.Follows[i].heed(s.BlockAt(s.Follows[i].Link.Block), mesh)
	}
	return reconsidered
}

// Heed stores what State.Heed makes of the notices that the mesh has.
func (d *Dir) Heed(mesh Mesh) error {
	state, err := d.State()
	if err != nil {
		return err
	}
	for _, folder := range state.Heed(mesh) {
		if err := d.Agree(folder, func(a *Agreement) { a.Always, a.Files = nil, nil }); err != nil {
			return err
		}
	}
	return d.Update(func(s *State) error { s.Heed(mesh); return nil })
}
