package browser

import (
	"bufio"
	"errors"
	"net"
	"sync"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
)

var errWouldHearLinks = errors.New("under TLS, this site could hear the secret link of another")

// sealedTunnels keeps the secret links that a browser has used from other sites that it reaches by TLS. The browser
// names the asking page in Origin, where the gate cannot edit it. So TLS passes only while there is no such link to name.
type sealedTunnels struct {
	mu       sync.Mutex
	unlisted map[claim.Address]bool
	open     map[net.Conn]claim.Address
}

// noteLink comes before the browser gets anything under a link.
func (s *sealedTunnels) noteLink(link claim.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if link.Bare() || len(s.unlisted) > 1 { // then none is open, or will be
		return
	}
	if s.unlisted == nil {
		s.unlisted = map[claim.Address]bool{}
	}
	s.unlisted[link.Block] = true
	for conn, block := range s.open {
		if block != link.Block {
			relay.Abort(conn)
		}
	}
}

func (s *sealedTunnels) admit(site net.Conn, block claim.Address) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other := range s.unlisted {
		if other != block {
			return errWouldHearLinks
		}
	}
	if s.open == nil {
		s.open = map[net.Conn]claim.Address{}
	}
	s.open[site] = block
	return nil
}

func (s *sealedTunnels) forget(site net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, site)
}

// beforeTLS is a browser's side of a tunnel, which asks before it begins as TLS does.
type beforeTLS struct {
	in  *bufio.Reader
	ask func() error
}

func (b *beforeTLS) Read(p []byte) (int, error) {
	const handshake = 0x16
	if b.ask != nil {
		first, err := b.in.Peek(1)
		if err == nil && first[0] == handshake {
			err = b.ask()
		}
		if err != nil {
			return 0, err
		}
		b.ask = nil
	}
	return b.in.Read(p)
}
