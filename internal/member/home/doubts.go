package home

import "slices"

// doubtFriends is for a state that has just turned out to be a copy.
func (s *State) doubtFriends() {
	for i := range s.Friends {
		s.Friends[i].Doubted = len(s.Peers()) > 1
	}
}

// Doubts reports whether a friend may have been removed on a later disk, and another could say so.
func (s *State) Doubts() bool {
	tunnels, doubted := 0, false
	for _, f := range s.Friends {
		if !f.Paused {
			tunnels, doubted = tunnels+1, doubted || f.Doubted
		}
	}
	return doubted && tunnels > 1
}

// Vouch reports whether the records of some friends end those doubts.
func Vouch(heard []Friend) bool {
	return len(heard) > 1 || slices.ContainsFunc(heard, func(f Friend) bool { return !f.Doubted && !f.Unconfirmed })
}

// EndDoubts is for a router that has had them.
func (s *State) EndDoubts() {
	for i := range s.Friends {
		s.Friends[i].Doubted = false
	}
}
