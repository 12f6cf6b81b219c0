package holders

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// lastNumber bounds what another holder can make a first holder count to.
const lastNumber = 1 << 62

// A sharing is what a holder can tell the others of a block, but for its files.
type sharing struct {
	home.Shared
	replica.Serial
	first bool
	block *home.Block // that it was made from
	made  time.Time
}

func (l *sharing) isFor(theirs replica.Serial) bool {
	return l.block != nil && l.Digest != home.Key{} && theirs.Digest != l.Digest && (l.first || l.Number > theirs.Number)
}

// share returns the present sharing. A first holder numbers it above another's, which outlasts a disk that was put back.
func (s *Site) share(theirs replica.Serial) *sharing {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	v := s.view() // before the state, which a follower changes first
	owner := home.Owner{Network: s.Network, State: s.State(), Claimed: func(at claim.Address) bool { return s.Version(at) != 0 }}
	b := owner.State.BlockAt(s.Block)
	if b == nil || b.Standing != home.Held {
		return &sharing{}
	}
	l := s.links
	if l.block != b || time.Since(l.made) > replica.PingEvery { // notices in the mesh change it too
		l = sharing{Shared: owner.Share(b), first: s.first(), block: b, made: time.Now()}
		if l.first {
			s.arrange(&l.Offer)
			text, _ := json.Marshal(l.Shared) // it has no value that could fail
			l.Digest = sha256.Sum256(text)
		}
	}
	if highest := min(theirs.Number, lastNumber); l.first && (l.Digest != v.Links.Digest || highest > v.Links.Number) {
		v = s.change(func(v *view) { v.Links = replica.Serial{Number: max(v.Links.Number, highest) + 1, Digest: l.Digest} })
	}
	l.Serial = v.Links
	s.links = l
	return &l
}

// arrange chooses the main folder of an offer, if any. A folder's copies would have to move if it became that or ceased to be.
func (s *Site) arrange(offer *home.Offer) {
	folders, v := offer.Folders(), s.view()
	main := slices.IndexFunc(folders, func(f home.Folder) bool { return f.Files == v.Main })
	if main < 0 {
		main = slices.IndexFunc(folders, func(f home.Folder) bool { return !slices.Contains(v.Further, f.Files) })
	}
	if *offer = offer.WithMain(home.Port{}); main >= 0 {
		*offer = offer.WithMain(folders[main].Files)
	}
	further := slices.Clip(v.Further)
	for _, f := range offer.More {
		if !slices.Contains(further, f.Files) {
			further = append(further, f.Files)
		}
	}
	if v.Main != offer.Files || len(further) != len(v.Further) {
		s.change(func(v *view) { v.Main, v.Further = offer.Files, further })
	}
}

// linksHad returns those that a follower says it has. Without the current claim, that is none.
func (s *Site) linksHad(v *view, state *home.State) replica.Serial {
	b, f := state.BlockAt(s.Block), state.Following(s.Block)
	if b == nil || b.Standing != home.Held || f == nil || f.Pending {
		return replica.Serial{}
	} else if !v.taken {
		return replica.Serial{Number: v.Links.Number} // the state may have been changed while the router was off
	}
	return v.Links
}

// take has a follower store what another holder has shared, or only its number.
func (s *Site) take(shared *home.Shared, theirs replica.Serial, from *meeting) {
	s.taking <- struct{}{}
	defer func() { <-s.taking }()
	state, v := s.State(), s.view()
	if shared == nil || !from.WithFirst && theirs.Number <= s.linksHad(v, state).Number {
		if theirs.Digest == v.Links.Digest && theirs.Number > v.Links.Number {
			s.change(func(v *view) { v.Links = theirs })
		}
		return
	}
	if f := state.Following(s.Block); f != nil {
		if shared.Offer = f.KeepPlaces(shared.Offer); f.Pending { // the member has just named the folder
			s.change(func(v *view) { v.Disk = "" })
		}
	}
	err := s.Update(func(state *home.State) error {
		return home.Owner{Network: s.Network, State: state}.Take(s.Block, *shared)
	})
	s.change(func(v *view) {
		v.untaken, v.LacksLinks = err, err != nil
		if err == nil {
			v.Links, v.taken = theirs, true
		}
	})
}

// recall has a first holder take back readers whom it has lost with its disk.
func (s *Site) recall(forgotten []home.Reminder, from *meeting) {
	if !s.first() || len(forgotten) == 0 {
		return
	}
	mesh := home.Mesh{Network: s.Network, Has: func(at claim.Address) bool { return s.Version(at) != 0 }}
	if b := s.block(); b == nil || !new(b.Clone()).Recall(forgotten, mesh) {
		return
	}
	_ = s.Update(func(state *home.State) error { // or else the follower's next message does
		if b := state.BlockAt(s.Block); b != nil && b.Claim == from.Under {
			b.Recall(forgotten, mesh)
		}
		return nil
	})
}
