package home

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// An old disk has lost the notice of a folder that was published later, and draws another if it is published again.
// A follower that has been off all the while waits for the first. So the end of a folder, or of its list, also gives
// the next of a series of notices that derives from the block's grant and the port.

// A Closing is where the next notice of a series will be, and where it will be if the first holder has been renewed by then.
type Closing struct {
	At   Link `json:"at,omitzero"`
	Echo Link `json:"echo,omitzero"`
}

// A series has a notice for each time that a port's folder or list has ended under one claim.
type series struct {
	claim claim.Claim
	port  Port
	list  bool
}

// seriesOf returns nil unless the block's followers may copy the service.
func (b *Block) seriesOf(service Service, f *Following, list bool) *series {
	if f != nil || b.Standing != Held || service.Folder == "" {
		return nil
	}
	return &series{b.Claim, service.At(), list}
}

// next returns the first notice that is not used, given one of the block's own.
func (r series) next(block Notice, used func(Notice) bool) Notice {
	label := "wick folder closed 1"
	if r.list {
		label = "wick list closed 1"
	}
	n := Notice(claim.Derive(block, label, r.claim[:], append(binary.BigEndian.AppendUint16(nil, r.port.Port), r.port.Host)))
	for used(n) {
		n = claim.Derive(n, "wick closed again 1")
	}
	return n
}

func (s *State) withdrawn() map[Notice]bool {
	set := make(map[Notice]bool, len(s.Withdrawn))
	for _, w := range s.Withdrawn {
		set[w.Notice] = true
	}
	return set
}

// owedByBlock returns the notices that are given when a block's own grant goes.
func owedByBlock(grants []Grant, block claim.Address) []Notice {
	id := blockID(block)
	if g := find(grants, func(g *Grant) bool { return g.id == id }); g != nil && g.Notice != (Notice{}) {
		return g.owed()
	}
	return nil
}

// closings returns the further notices for one of the grants that has gone.
func (s *State) closings(g Grant, grants []Grant) (notices []Notice) {
	if _, stays := s.Granted[g.id]; stays || g.series == nil {
		return nil
	}
	withdrawn := s.withdrawn()
	for _, block := range owedByBlock(grants, g.Block) {
		notices = append(notices, g.series.next(block, func(n Notice) bool { return withdrawn[n] }))
	}
	return notices
}

// closeLostList ends a list that only a later disk may have given. One that this disk gives is closed when its grant goes.
func (s *State) closeLostList(b *Block, service Service) {
	g := Grant{id: grantID(listOpening, serviceID(b.Address, service)), Block: b.Address, series: b.seriesOf(service, s.Following(b.Address), true)}
	for _, n := range s.closings(g, s.Grants()) {
		s.Withdrawn = append(s.Withdrawn, Withdrawal{Notice: n, StayDark: b.StayDark, At: momentOf(time.Now())})
	}
}

// recallClosings has an old disk count the times that its folders' ports were closed on a later one. It reports whether that was news.
func (s *State) recallClosings(mesh Mesh) (news bool) {
	withdrawn, grants := s.withdrawn(), s.Grants()
	for i := range s.Blocks {
		b := &s.Blocks[i]
		used := func(n Notice) bool {
			if !withdrawn[n] && mesh.has(n) {
				s.Withdrawn, withdrawn[n], news = append(s.Withdrawn, Withdrawal{Notice: n, StayDark: b.StayDark}), true, true
			}
			return withdrawn[n]
		}
		for _, service := range b.AllServices() {
			for _, list := range []bool{false, true} {
				if r := b.seriesOf(service, s.Following(b.Address), list); r != nil {
					for _, block := range owedByBlock(grants, b.Address) {
						r.next(block, used)
					}
				}
			}
		}
	}
	return news
}

// RecallClosings is for a router that has caught up, and may have been told to publish a folder before that.
func (d *Dir) RecallClosings(mesh Mesh) error {
	if state, err := d.State(); err != nil || !state.recallClosings(mesh) {
		return err
	}
	return d.Update(func(s *State) error { s.recallClosings(mesh); return nil })
}

// withClosings names no notice that the mesh has already, or followers would drop a folder that is published.
func (o Owner) withClosings(b *Block, oldest Notice, offer Offer) Offer {
	withdrawn, echo := o.State.withdrawn(), o.State.Granted[blockID(b.Address)].echo()
	used := func(n Notice) bool { return withdrawn[n] || o.Mesh().has(n) }
	closing := func(r series) (c Closing) {
		c.At.Block, c.Echo.Block = r.next(oldest, used).Address(o.Network), r.next(echo, used).Address(o.Network)
		return c
	}
	add := func(folder *Folder) {
		if folder.Files == (Port{}) {
			return
		}
		folder.Closing = closing(series{b.Claim, folder.Files, false})
		if folder.Listed {
			folder.ListClosing = closing(series{b.Claim, folder.Files, true})
		}
	}
	add(&offer.Folder)
	for i := range offer.More {
		add(&offer.More[i])
	}
	return offer
}
