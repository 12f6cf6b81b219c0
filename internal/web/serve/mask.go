package serve

import (
	"regexp"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

var secretLink = regexp.MustCompile(`(?i)[a-z2-7]{63}\.wick`)

// A mask shows a web server the block's bare name in place of the visitor's secret link, which it
// would log, and might store or show to another reader. The zero mask changes nothing.
//
// Pages are never changed back, or whoever can post to the site could have readers' links put into
// an address of their choice. See journal/visitors-address.md.
type mask struct{ bare, link string }

func (s *Site) maskFor(v Visitor) mask {
	if s.ShowLink || v.Link.Secret == (claim.Secret{}) {
		return mask{}
	}
	return mask{v.Link.Block.Host(), v.Link.Host()}
}

// hide takes secret links out of a field of a request.
func (m mask) hide(_, value string) (string, bool) {
	if m == (mask{}) || len(value) < len(m.link) {
		return value, true
	}
	return secretLink.ReplaceAllStringFunc(value, func(host string) string {
		if link, err := claim.ParseLink(host); err == nil {
			return link.Block.Host() // its own, since Origin must still tell another site from this one
		}
		return host
	}), true
}

// restore makes the site's redirects and cookies work under the link.
func (m mask) restore(name, value string) (string, bool) {
	if m == (mask{}) {
		return value, true
	}
	return message.Rename(m.bare, m.link)(name, value)
}
