package tunnel

import (
	"net/netip"
	"time"
)

// commonMTUs are the sizes tried: Ethernet, PPPoE, a VPN, and the least that IPv6 and IPv4 allow.
var commonMTUs = [...]int{1500, 1492, 1420, 1280, 1000, 576}

const (
	ethernetHeader = 14
	searchRounds   = 4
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
	searchAt   time.Duration
	tried      uint64 // the fate of the last round is known once this packet is acknowledged
}

func (s *pathSize) least() int { return commonMTUs[len(commonMTUs)-1] - (20 + 8) }

func (s *pathSize) restart(now time.Duration, next uint64) {
	s.datagram, s.searchFrom, s.round, s.searchAt, s.tried = s.least(), next, 0, now, 0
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

func (s *pathSize) lost(now time.Duration, payload *segment, size int) {
	if payload.losses >= blackHoleLosses && size > s.least() && size <= s.datagram && s.lastFull < payload.packet {
		payload.losses = 0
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

// searchPath sends a padded ping of each size that would be a gain. The first
// round tries only the largest, which nearly always passes.
func (p *peer) searchPath(now time.Duration) {
	s := &p.path
	p.sendControl(now, flagPing, 0) // the gap behind it shows a slow line
	for _, mtu := range commonMTUs {
		if size := mtu - s.overhead; size > s.datagram {
			p.sendControl(now, flagPing, size)
		}
		if s.round == 0 {
			break
		}
	}
	s.tried = p.sent.end
	p.sendControl(now, flagPing, 0)
	s.round++
	s.searchAt = now + p.tailTimeout()
	if s.round >= searchRounds {
		s.searchAt = now + searchInterval
	}
}

func (p *peer) forgetPath(now time.Duration) {
	p.path.overhead = ipOverhead(p.way.Address)
	p.path.restart(now, p.sent.end)
	p.congestion.delay = oneWayDelay{}
	p.congestion.restartMeasuring(p.sent.end)
	p.rtt.recent = windowedMin{} // not the long minimum, or the load of the moment would show in it
}
