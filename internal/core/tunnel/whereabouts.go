package tunnel

import (
	"net/netip"
	"slices"
	"time"
)

// A router behind a gateway cannot see its own public address. Its friends
// report where they see it, and it tells them all where it can be dialled.
const (
	maxTold    = 5
	reportSize = (1+maxTold)*addressSize + rollSize
	// A report goes out on reportRepeats ticks after a change, and once in reportTicks, to each friend at another.
	reportRepeats = 3
	reportTicks   = 240
)

// whereabouts is what one friend has said about addresses.
type whereabouts struct {
	seesUsAt    netip.AddrPort   // zero unless public
	told        []netip.AddrPort // its own
	toldAt      time.Duration    // when it last moved
	reportsLeft int
}

// ownAddresses is where we can be dialled.
type ownAddresses struct {
	port   uint16         // the main one
	mapped netip.AddrPort // what the gateway passes to it, if anything
	// seen is what most friends last said, for IPv4 and IPv6.
	seen     [2]netip.AddrPort
	disputed [2]bool
	list     []netip.AddrPort
}

// SetPort gives the number of the main port, and the public address that the gateway passes to it, if any.
func (e *Endpoint) SetPort(now time.Duration, port uint16, mapped netip.AddrPort) {
	e.own.port, e.own.mapped = port, mapped
	e.listOwnAddresses(now)
}

// OwnAddresses returns the public addresses at which friends may reach us, likeliest first.
func (e *Endpoint) OwnAddresses() []netip.AddrPort { return slices.Clone(e.own.list) }

// Told returns the addresses that a friend has called its own. They are worth keeping across restarts.
func (e *Endpoint) Told(id PeerID) []netip.AddrPort { return slices.Clone(e.byID[id].told) }

// Recall gives back what Told returned in an earlier run.
func (e *Endpoint) Recall(id PeerID, told []netip.AddrPort) {
	e.byID[id].told = slices.Clone(told[:min(len(told), maxTold)])
	e.byID[id].redial()
}

func (p *peer) reportOnTick(now time.Duration) {
	e := p.endpoint
	if e.host == nil || !p.up || p.reportsLeft == 0 && (e.ticks+uint(p.incarnation>>48))%reportTicks != 0 {
		return
	}
	p.reportsLeft = max(p.reportsLeft-1, 0)
	var room [reportSize]byte
	p.sendControlFrame(now, controlReport, p.appendRoll(appendAddresses(appendAddresses(room[:0], 1, p.way.Address), maxTold, e.own.list...)))
	if matches := p.appendMatches(room[:0]); len(matches) > 0 {
		p.sendControlFrame(now, controlMatches, matches)
	}
}

func (p *peer) receiveReport(now time.Duration, report []byte) {
	p.seesUsAt = netip.AddrPort{}
	for _, seen := range parseAddresses(report[:addressSize]) {
		if p.seesUsAt = seen; p.way.Carrier != MainPort { // that port is of no use to others
			p.seesUsAt = netip.AddrPortFrom(seen.Addr(), p.endpoint.own.port)
		}
	}
	p.tell(now, parseAddresses(report[addressSize:reportSize-rollSize]))
	p.receiveRoll(report[reportSize-rollSize:])
}

// tell takes the friend's own addresses.
func (p *peer) tell(now time.Duration, told []netip.AddrPort) {
	if slices.Equal(told, p.told) {
		return
	}
	if p.isNews(told) {
		p.toldAt = now
	}
	p.told = told
	p.redial()
	p.endpoint.host.Moved()
}

// isNews reports whether the friend has moved, and not just changed its spare port.
func (p *peer) isNews(told []netip.AddrPort) bool {
	return len(told) > 0 && !slices.Contains(p.told, told[0])
}

// reviewOwnAddresses believes an address only on the word of most friends. One
// who named a machine of its own would learn where our other friends dial from.
func (e *Endpoint) reviewOwnAddresses(now time.Duration) {
	if e.host == nil {
		return
	}
	for family, before := range e.own.seen {
		seen, witnesses := e.majority(family == 0)
		if witnesses == 0 {
			continue
		}
		disputed := !seen.IsValid()
		if disputed {
			seen = before
		}
		if seen != before || disputed != e.own.disputed[family] {
			e.own.seen[family], e.own.disputed[family] = seen, disputed
			if before.IsValid() && seen.Addr() != before.Addr() {
				e.announceMove(now)
			}
			e.listOwnAddresses(now)
			e.host.Moved()
		}
	}
}

// majority returns where more than half of the friends that use an IP version see us, or else zero.
func (e *Endpoint) majority(ipv4 bool) (seen netip.AddrPort, witnesses int) {
	var room [MaxPeers]netip.AddrPort
	votes := room[:0]
	for _, p := range e.peers {
		if p.up && p.seesUsAt.IsValid() && p.seesUsAt.Addr().Is4() == ipv4 {
			votes = append(votes, p.seesUsAt)
		}
	}
	for _, candidate := range votes {
		agreeing := 0
		for _, vote := range votes {
			if vote.Addr() == candidate.Addr() {
				agreeing++
			}
		}
		if 2*agreeing > len(votes) {
			return candidate, len(votes)
		}
	}
	return netip.AddrPort{}, len(votes)
}

func (e *Endpoint) listOwnAddresses(now time.Duration) {
	own := &e.own
	list := appendNew(nil, own.mapped)
	for family, seen := range own.seen {
		overruled := seen.Addr().Is4() && own.mapped.IsValid() && own.mapped.Addr() != seen.Addr()
		if !own.disputed[family] && !overruled {
			list = appendNew(list, seen)
			if seen.Addr().Is4() { // a port that is forwarded by hand need not be the one that we leave by
				list = appendNew(list, netip.AddrPortFrom(seen.Addr(), own.port))
			}
		}
	}
	if !slices.Equal(list, own.list) {
		own.list = list
		for _, p := range e.peers {
			p.reportsLeft, p.noteAt = reportRepeats, now
		}
	}
}
