package home

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Undated is a claim that shut a public block while its router had no news. It stays on this disk until the router
// has caught up, and for good if another router has signed one meanwhile, since it must take no block back.
type Undated struct {
	Block Link `json:"block"`
	// Version and Rank are the place of the claim, and the rest is that of the last one that the mesh may have had from here.
	Version     uint64 `json:"claim_version"`
	Rank        byte   `json:"rank"`
	LastVersion uint64 `json:"last_version"`
	LastRank    byte   `json:"last_rank"`
}

// Withheld returns why a block's claim must not reach the mesh yet, or nil.
func (s *State) Withheld(b *Block) *Undated {
	return find(s.Undated, func(u *Undated) bool {
		return b != nil && u.Block.Block == b.Address && b.Standing == Held && placeOf(&b.Claim) == place{u.Version, u.Rank}
	})
}

// Shut unlists a public block without news.
func (o Owner) Shut(b *Block) error {
	last := placeOf(&b.Claim)
	if earlier := o.State.Withheld(b); earlier != nil {
		last = place{earlier.LastVersion, earlier.LastRank}
	}
	o.undated = true
	if err := o.Reclaim(b.Name, &claim.Claim{}, Unlisted); err != nil {
		return err
	}
	o.State.Undated = append(o.State.Undated, Undated{Link{claim.Link{Block: b.Address}}, b.Claim.Version(), b.Claim.Rank(), last.version, last.rank})
	return nil
}

// Release ends the withholding of a block's claim, given the mesh's. A block that has moved is left as if its claim had lost.
func (s *State) Release(block claim.Address, newest *claim.Claim) {
	b := s.BlockAt(block)
	u := s.Withheld(b)
	if u == nil {
		return
	}
	if *newest != b.Claim && placeOf(newest).beats(place{u.LastVersion, u.LastRank}) {
		b.Standing = Superseded
		b.PausePorts() // as a rekey would do, which takes this claim for the newest
		b.Links.pause()
		b.Links.Common = false // the later disk may have given the secret out
	}
	s.Undated = remove(s.Undated, *u)
}

// keepUndated drops those whose blocks have changed since.
func (s *State) keepUndated() {
	s.Undated = slices.DeleteFunc(slices.Clone(s.Undated), func(u Undated) bool {
		withheld := s.Withheld(s.BlockAt(u.Block.Block))
		return withheld == nil || *withheld != u
	})
}
