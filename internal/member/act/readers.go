package act

import "lanternwick.org/wick/internal/member/home"

// SitesReadBy names the sites that have a link for a reader. A friend of that name is likely to be the same person.
func SitesReadBy(s *home.State, reader string) (sites []string) {
	for i := range s.Blocks {
		if b := &s.Blocks[i]; b.Standing != home.GivenUp && len(LinksOf(b, reader)) > 0 {
			sites = append(sites, b.Name)
		}
	}
	return sites
}

// LinksOf returns the host names that a site has given to a reader.
func LinksOf(b *home.Block, reader string) (hosts []string) {
	for _, r := range b.Links.Readers {
		if r.Name == reader {
			hosts = append(hosts, r.Link.Host())
		}
	}
	return hosts
}
