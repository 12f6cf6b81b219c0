//go:build linux

package tun

import (
	"cmp"
	"crypto/rand"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
)

// maxLookups bounds the addresses remembered. The least recently used goes first.
const maxLookups = 4096

// aliases are the addresses of nicknames and secret links. Only by its address does a connection show which link its program
// has, or that it will say a nickname, which must be kept from the site. A block lies in this range only by a chance of one in 2^64.
var aliases = netip.MustParsePrefix("fd77:0:0:0:1::/80")

// names remembers how programs named each address. A packet carries only the address,
// and a site may want the secret of its link too.
type names struct {
	expand discreet.Expand
	mu     sync.Mutex
	known  map[netip.Addr]*lookup
	clock  uint64
	secret [32]byte // for aliasOf
}

type lookup struct {
	visit discreet.Visit
	used  uint64
}

// lookUp returns the address of a mesh name.
func (n *names) lookUp(host string) (netip.Addr, error) {
	visit := discreet.NewVisit(host, n.expand)
	link, err := claim.ParseLink(visit.Host)
	if err != nil {
		return netip.Addr{}, err
	}
	ip := link.Block.IPOf(claim.HostOf(visit.Host))
	n.mu.Lock()
	defer n.mu.Unlock()
	if visit.ByNickname() || !link.Bare() {
		ip = n.aliasOf(visit)
	}
	n.remember(ip, visit)
	return ip, nil
}

// aliasOf returns a name's own address. It tells nothing of the name, and is another in each run.
func (n *names) aliasOf(visit discreet.Visit) netip.Addr {
	if n.secret == [32]byte{} {
		_, _ = rand.Read(n.secret[:]) // cannot fail
	}
	ip, drawn := aliases.Addr().As16(), claim.Derive(n.secret, "wick tun alias 1", []byte(visit.Typed+" "+visit.Host))
	copy(ip[aliases.Bits()/8:], drawn[:])
	return netip.AddrFrom16(ip)
}

func (n *names) remember(ip netip.Addr, visit discreet.Visit) {
	if n.known[ip] == nil && len(n.known) == maxLookups {
		delete(n.known, slices.MinFunc(slices.Collect(maps.Keys(n.known)), func(a, b netip.Addr) int {
			return cmp.Compare(n.known[a].used, n.known[b].used)
		}))
	}
	n.clock++
	n.known[ip] = &lookup{visit, n.clock}
}

// visit names an address as well as it can. It fails for that of a nickname which has been forgotten.
func (n *names) visit(ip netip.Addr) (discreet.Visit, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	known := n.known[ip]
	switch {
	case known != nil:
		n.clock++
		known.used = n.clock
		return known.visit, nil
	case aliases.Contains(ip):
		return discreet.Visit{}, control.ErrUnknown
	}
	return discreet.Visit{Typed: ip.String(), Host: ip.String()}, nil
}
