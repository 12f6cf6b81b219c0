package metadata

import (
	"bytes"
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
		text := decode(data)
		s.links(text)
		s.foldedLinks(text)
	}
}

// foldedLinks notes the secret links that are cut into pieces, as by the end of a line, by a hyphen or by tags.
func (s *search) foldedLinks(text []byte) {
	const keep, longestTag = 4 * claim.LinkLetters, 1 << 10
	var run []byte
	var starts []bool // whether a piece starts with each letter
	isCut, lastFigure := true, 0
	for at := 0; at < len(text); at++ {
		switch c := text[at]; {
		case isLinkLetter(c):
			if len(run) == keep {
				run, starts, lastFigure = append(run[:0], run[keep/2:]...), append(starts[:0], starts[keep/2:]...), lastFigure-keep/2
			}
			if run, starts, isCut = append(run, c), append(starts, isCut), false; c <= '7' {
				lastFigure = len(run)
			}
			if at+1 < len(text) && isLinkLetter(text[at+1]) || lastFigure <= 0 {
				continue
			}
			// Prose is spared the checksum, since all but two links in a million have a figure.
			for _, letters := range []int{claim.ShortLinkLetters, claim.LinkLetters} {
				if from := len(run) - letters; from >= 0 && starts[from] && lastFigure > from {
					s.link(run[from:])
				}
			}
		case c <= ' ', c == '-':
			isCut = true
		case c == '<' && bytes.IndexByte(text[at:min(len(text), at+longestTag)], '>') > 0:
			at, isCut = at+bytes.IndexByte(text[at:], '>'), true
		default:
			run, starts, isCut, lastFigure = run[:0], starts[:0], true, 0
		}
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
		s.link(run[:letters])
		s.link(run[len(run)-letters:])
	}
}

func (s *search) link(label []byte) {
	if link, err := claim.ParseLink(string(label) + claim.Suffix); err == nil {
		if at, known := slices.BinarySearch(s.sites, string(link.Block[:])); !known {
			s.sites = slices.Insert(s.sites, at, string(link.Block[:]))
		}
	}
}

func isLinkLetter(b byte) bool {
	return 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || '2' <= b && b <= '7'
}
