package program

import (
	"bufio"
	"net"
	"regexp"

	"lanternwick.org/wick/internal/access/headers"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
)

// headerBuffer holds most headers. Bodies go past it, and every waiting visitor costs two.
const headerBuffer = 1 << 10

var secretLink = regexp.MustCompile(`(?i)[a-z2-7]{63}\.wick`)

// A mask shows a web server the block's bare name in place of the visitor's secret link, which it
// would log, and might store or show to another reader. The zero mask changes nothing.
//
// Pages are never changed back, or whoever can post to the site could have readers' links put into
// an address of their choice. See journal/visitors-address.md.
type mask struct{ bare, link string }

func (p *Program) maskFor(v Visitor) mask {
	if p.service.ShowLink || v.Link.Secret == (claim.Secret{}) {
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
	return headers.Rename(m.bare, m.link)(name, value)
}

// join is relay.Join with the mask on any HTTP/1 that passes.
func (m mask) join(visit, conn net.Conn) {
	if m != (mask{}) {
		requests := headers.Requests(bufio.NewReaderSize(visit, headerBuffer), m.hide)
		replies := requests.Replies(bufio.NewReaderSize(conn, headerBuffer), m.restore)
		visit, conn = relay.Through(visit, requests), relay.Through(conn, replies)
	}
	relay.Join(visit, conn)
}
