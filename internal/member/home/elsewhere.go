package home

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Elsewhere has, for each block, the links, folders and lists that other holders serve until this router takes them back.
type Elsewhere map[claim.Address]map[string]bool

// ServedElsewhere knows nothing of a holder that was set up by hand from this router's backup.
func (s *State) ServedElsewhere() Elsewhere {
	served := Elsewhere{}
	for i := range s.Blocks {
		b := &s.Blocks[i]
		if b.Standing != Held || !b.Copied && !s.hasFollowers(b) {
			continue
		}
		parts := map[string]bool{}
		for _, r := range b.Links.Readers {
			if !b.Public() {
				parts[r.Link.Host()] = true
			}
		}
		for _, service := range b.Services {
			if id := serviceID(b.Address, service); service.Target == "" && s.hasFollowers(b) {
				parts[id], parts[grantID(listOpening, id)] = true, service.Listed
			}
		}
		served[b.Address] = parts
	}
	return served
}

func (s *State) hasFollowers(b *Block) bool {
	return s.Following(b.Address) == nil && slices.ContainsFunc(b.Holders, Holder.Joined)
}

// NoLongerServed names the blocks of which the other holders must now serve less than before.
func (s *State) NoLongerServed(before Elsewhere) (names []string) {
	for block, parts := range s.ServedElsewhere() {
		for part, was := range before[block] {
			if was && !parts[part] {
				names = append(names, s.BlockAt(block).Name)
				break
			}
		}
	}
	slices.Sort(names)
	return names
}

// Followed names the blocks whose followers copy one of some folders.
func (s *State) Followed(folders ...string) (names []string) {
	for i := range s.Blocks {
		b := &s.Blocks[i]
		if b.Standing == Held && s.hasFollowers(b) && slices.ContainsFunc(b.Services, func(s Service) bool { return slices.Contains(folders, s.Folder) }) {
			names = append(names, b.Name)
		}
	}
	return names
}
