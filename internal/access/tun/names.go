//go:build linux

package tun

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
)

// maxLookups bounds the addresses remembered. The least recently used goes first.
const maxLookups = 4096

// names remembers how programs named each address. A packet carries only the address,
// and a site may want the secret of its link too.
type names struct {
	expand discreet.Expand
	mu     sync.Mutex
	known  map[netip.Addr]*lookup
	clock  uint64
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
	// Programs that looked the address up earlier may still be using it, so a plainer name takes nothing away.
	if earlier := n.known[ip]; earlier != nil {
		if !visit.ByNickname() {
			visit.Typed = earlier.visit.Typed
		}
		if link.Bare() {
			visit.Host = earlier.visit.Host
		}
	} else if len(n.known) == maxLookups {
		delete(n.known, slices.MinFunc(slices.Collect(maps.Keys(n.known)), func(a, b netip.Addr) int {
			return cmp.Compare(n.known[a].used, n.known[b].used)
		}))
	}
	n.clock++
	n.known[ip] = &lookup{visit, n.clock}
	return ip, nil
}

// visit names an address as well as it can.
func (n *names) visit(ip netip.Addr) discreet.Visit {
	n.mu.Lock()
	defer n.mu.Unlock()
	known := n.known[ip]
	if known == nil {
		return discreet.Visit{Typed: ip.String(), Host: ip.String()}
	}
	n.clock++
	known.used = n.clock
	return known.visit
}
