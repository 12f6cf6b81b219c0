package home

import "slices"

// A block that came from a backup has the ports that its member has chosen here. If its claim was out of date already,
// that choice is later than the newest claim. If the router has served it, whoever replaced it may have dropped a port since.

func (b *Block) claimID() Key { return Key(b.Claim.Hash()) }

// Untried reports whether a block has another router's claim, which this one has never known to be the newest.
// A follower's is always so, as its first holder decides which copies it has.
func (s *State) Untried(b *Block) bool {
	return b.Copied && (s.Following(b.Address) != nil || !slices.Contains(s.Served, b.claimID()))
}

// NoteServed records that the claim of a copied block is the newest.
func (s *State) NoteServed(b *Block) {
	if !slices.Contains(s.Served, b.claimID()) {
		s.Served = append(s.Served, b.claimID())
	}
}

// presumeServed is for the state of an earlier release, which kept no such record.
func (s *State) presumeServed() {
	for i := range s.Blocks {
		if b := &s.Blocks[i]; s.Version < 5 && b.Copied && s.Following(b.Address) == nil {
			s.NoteServed(b)
		}
	}
}

// keepServed drops the claims that no block has any more.
func (s *State) keepServed() {
	s.Served = slices.DeleteFunc(slices.Clone(s.Served), func(id Key) bool {
		return !slices.ContainsFunc(s.Blocks, func(b Block) bool { return b.Copied && b.claimID() == id })
	})
}
