package tunnel

import (
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// commonMTUs are the sizes tried: Ethernet, PPPoE, a VPN, and the least that IPv6 and IPv4 allow.
var commonMTUs = [...]int{1500, 1492, 1420, 1280, 1000, 576}

const (
	ethernetHeader = 14
	searchRounds   = 3
	searchInterval = time.Minute
	// blackHoleLosses of one payload, with nothing as large passing, mean that the MTU has shrunk.
	blackHoleLosses = 3
)

func ipOverhead(to netip.AddrPort) int {
	if to.Addr().Is4() {
		return 20 + 8
	}
	return 40 + 8
}

// wireSize is what a datagram costs the bottleneck.
func (p *peer) wireSize(datagram int) int { return datagram + p.path.overhead + ethernetHeader }

// pathSize finds the largest datagram that passes. It trusts only
// acknowledgements, never ICMP.
type pathSize struct {
	datagram   int
	overhead   int
	lastFull   uint64 // the newest acknowledged packet of nearly full size
	searchFrom uint64 // older packets say nothing about the present path
	round      int
	next       int // in commonMTUs
	searchAt   time.Duration
	tried      uint64 // the fate of the last try is known once this packet is acknowledged
}

func (s *pathSize) least() int { return commonMTUs[len(commonMTUs)-1] - (20 + 8) }

func (s *pathSize) restart(now time.Duration, next uint64) {
	s.datagram, s.searchFrom, s.round, s.next, s.searchAt, s.tried = s.least(), next, 0, 0, now, 0
}

func (s *pathSize) passed(number uint64, size int) {
	if number < s.searchFrom {
		return
	}
	s.datagram = max(s.datagram, size)
	if size == s.datagram {
		s.lastFull = max(s.lastFull, number)
	}
}

func (s *pathSize) lost(now time.Duration, payload *segment, number uint64, size int) {
	if s.lastFull > payload.packet { // its earlier losses had another cause
		payload.packet, payload.run = number, 0
	}
	if payload.run++; payload.run >= blackHoleLosses && size > s.least() && size <= s.datagram && s.lastFull < payload.packet {
		payload.losses, payload.run = 0, 0
		s.restart(now, s.lastFull+1)
	}
}

// nextSearch returns when larger sizes should be tried.
func (s *pathSize) nextSearch() time.Duration {
	if s.datagram >= commonMTUs[0]-s.overhead {
		return Never
	}
	return s.searchAt
}

// searchPath sends one padded ping, since a slow line takes no more. It goes
// through the sizes that would be a gain from the largest, which nearly always passes.
func (p *peer) searchPath(now time.Duration) {
	s := &p.path
	s.searchAt = now + p.tailTimeout()
	size := commonMTUs[s.next] - s.overhead
	if size <= s.datagram || s.next == len(commonMTUs)-1 {
		s.next, s.round = 0, s.round+1
		if s.round >= searchRounds {
			// Tunnels that came up together must not all search together.
			s.searchAt = now + searchInterval - time.Duration(p.incarnation%uint64(searchInterval/2))
		}
		return
	}
	p.sendControl(now, flagPing, 0) // the gap behind it shows a slow line
	p.sendControl(now, flagPing, size)
	s.next, s.tried = s.next+1, p.sent.end
	p.sendControl(now, flagPing, 0)
}

func (p *peer) forgetPath(now time.Duration) {
	p.path.overhead = ipOverhead(p.way.Address)
	p.path.restart(now, p.sent.end)
	p.congestion.ForgetPath(p.sent.end)
	p.endpoint.line.Forget(p.bit())
	p.rtt.recent = rate.WindowedMin{} // not the long minimum, or the load of the moment would show in it
}
