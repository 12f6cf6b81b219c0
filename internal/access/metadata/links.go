package metadata

import (
	"io"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
)

// Sites has the address of each site that a file has a secret link to, one after another. It has no part of a secret.
type Sites string

// Has reports whether a site is among them.
func (s Sites) Has(site claim.Address) bool {
	for at := 0; at+len(site) <= len(s); at += len(site) {
		if string(s[at:at+len(site)]) == string(site[:]) {
			return true
		}
	}
	return false
}

// SitesIn returns those that a name has a secret link to.
func SitesIn(name string) Sites {
	var s search
	s.links([]byte(name))
	return Sites(strings.Join(s.sites, ""))
}

// linksInText searches a text as far as the budget reaches, which is further than it is searched for names.
func (s *search) linksInText(content *io.SectionReader) {
	for _, data := range windows(io.NewSectionReader(content, 0, min(content.Size(), budget))) {
		s.links(decode(data))
	}
}

// links notes the secret links in data, with or without their ending, in any letter case.
func (s *search) links(data []byte) {
	// A run of letters that could hold a link covers one of these places, so most bytes are never looked at.
	for at := claim.ShortLinkLetters - 1; at < len(data); at += claim.ShortLinkLetters {
		start, end := at, at
		for end < len(data) && isLinkLetter(data[end]) {
			end++
		}
		for end > at && start > 0 && isLinkLetter(data[start-1]) {
			start--
		}
		s.linkIn(data[start:end])
		at = end
	}
}

// linkIn tries both ends of a run, since an escape such as %2F can join letters to a link.
func (s *search) linkIn(run []byte) {
	for _, letters := range []int{claim.ShortLinkLetters, claim.LinkLetters} {
		if len(run) < letters {
			return
		}
		for _, label := range [][]byte{run[:letters], run[len(run)-letters:]} {
			if link, err := claim.ParseLink(string(label) + claim.Suffix); err == nil {
				if at, known := slices.BinarySearch(s.sites, string(link.Block[:])); !known {
					s.sites = slices.Insert(s.sites, at, string(link.Block[:]))
				}
			}
		}
	}
}

func isLinkLetter(b byte) bool {
	return 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || '2' <= b && b <= '7'
}
