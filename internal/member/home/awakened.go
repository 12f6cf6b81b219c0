package home

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/store"
)

// Awakened is a block that was given up, and is held only until a friend has saved a new claim on it.
type Awakened struct {
	Block   Link   `json:"block"`
	Version uint64 `json:"claim_version"`
	// The rest is as the block had it. It is all zero if another router may have changed it since.
	Services  []Service     `json:"services,omitempty"`
	FewerLegs int           `json:"fewer_legs,omitempty"`
	Depot     bool          `json:"depot,omitempty"`
	AllGuards store.Dropped `json:"all_guards,omitzero"`
	WideLeg   bool          `json:"wide_leg,omitempty"`
}

// Awaken holds a block that has just been signed for, fully hidden and with no port. It keeps those choices for later if they are current.
func (s *State) Awaken(b *Block, current bool) {
	a := Awakened{Block: Link{claim.Link{Block: b.Address}}, Version: b.Claim.Version()}
	if current {
		a.Services, a.FewerLegs, a.WideLeg, a.Depot = b.Services, DefaultLegs-b.Legs, b.WideLeg, b.Depot
	}
	b.PausePorts()
	b.Hide()
	s.Awakened = append(s.Awakened, a)
}

// Awake returns why a block is held, if that is only for the moment.
func (s *State) Awake(b *Block) *Awakened {
	return find(s.Awakened, func(a *Awakened) bool {
		return b != nil && a.Block.Block == b.Address && a.Version == b.Claim.Version() && b.Standing == Held && len(b.Services) == 0
	})
}

// Keep has a block stay held, as its member has now asked for it.
func (s *State) Keep(b *Block) {
	s.Awakened = slices.DeleteFunc(s.Awakened, func(a Awakened) bool { return a.Block.Block == b.Address })
}

// Rest gives the block of a claim up again, and reports whether it was awakened by that claim.
func (s *State) Rest(block claim.Address, c claim.Claim) bool {
	b := s.BlockAt(block)
	a := s.Awake(b)
	if a == nil || b.Claim != c {
		return false
	}
	b.Standing, b.Legs, b.WideLeg, b.Depot = GivenUp, DefaultLegs-a.FewerLegs, a.WideLeg, a.Depot
	for _, service := range a.Services {
		if at := slices.Index(b.Paused, service); at >= 0 {
			b.Services, b.Paused = append(b.Services, service), slices.Delete(b.Paused, at, at+1)
		}
	}
	s.Keep(b)
	return true
}

// keepAwakened drops those whose blocks have changed since.
func (s *State) keepAwakened() {
	s.Awakened = slices.DeleteFunc(slices.Clone(s.Awakened), func(a Awakened) bool { return s.Awake(s.BlockAt(a.Block.Block)) == nil })
}
