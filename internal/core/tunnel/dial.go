package tunnel

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/locate"
)

const (
	// A friend is dialled on every tick at first, and then every slowDialInterval,
	// which is still often enough to hold a hole in a NAT open.
	slowDialInterval = DialledWithin / 3
	// On a line slower than slowLine, in bytes a second, dialling on every tick would crowd out the answers.
	slowLine = 500e3 / 8
	// redialAfter of silence, the friend may have restarted or moved.
	redialAfter = 600 * time.Millisecond
	// learnedAddressLifetime ends dialling to an address that the friend only used, and never called its own.
	learnedAddressLifetime = time.Hour
	maxAddresses           = 16
)

// dialOnTick sends hellos if a new session is needed.
func (p *peer) dialOnTick(now time.Duration) {
	s := p.current
	if s == nil || now-s.began >= settleTime && (now-p.silentSince() >= redialAfter || p.theirFlags&flagDeaf != 0) {
		if now-p.lastDial >= p.dialGap(now) {
			p.dial(now)
		}
		return
	}
	if p.proven {
		p.judgeCarrier(now)
		p.reviewCarrier(now)
	}
	switch { // these name the friend's incarnation, so that a recording is of no use once it has restarted
	case p.leader && (now-s.began >= rekeyAfter || s.packets >= rekeyAfterPackets || s.ours != p.endpoint.settings()):
		p.initiate(now, p.way, s.theirs.incarnation)
	case s.ours != p.endpoint.settings():
		p.sendHello(now, p.way, kindKnock, s.theirs.incarnation, nil)
	}
}

// dialGap is the time between two diallings. A friend that has been heard meanwhile
// has our hellos, or cannot get them, so more of them would only fill the line.
func (p *peer) dialGap(now time.Duration) time.Duration {
	hopeless := now-max(p.since, p.lastHeard, p.place.MovedAt()) > sequenceLifetime || now-p.copiedAt < duplicateMemory
	switch {
	case p.endpoint.thrifty && now-p.dialSince > eagerFor:
		return 2 * slowDialInterval
	case hopeless || p.endpoint.onSlowLine():
		return slowDialInterval
	case max(p.lastHeard, p.lastHello) > p.dialSince:
		return min((now-p.dialSince)/4, slowDialInterval)
	}
	return 0
}

// onSlowLine reports whether there are tunnels with a session, and all have found their paths slow.
func (e *Endpoint) onSlowLine() bool {
	slow := false
	for _, p := range e.peers {
		if p.current != nil && p.congestion.Rate() > slowLine {
			return false
		}
		slow = slow || p.current != nil
	}
	return slow
}

// dial tries every address of the friend, the best carrier first.
func (p *peer) dial(now time.Duration) {
	p.lastDial, p.dialNow, p.dialSince = now, false, min(p.dialSince, now)
	p.dials++
	p.callBy(now, MainPort)
	p.tryFallbacks(now)
}

func (p *peer) callBy(now time.Duration, carrier Carrier) {
	for to := range p.targets(now) {
		switch {
		case p.invited != nil:
			p.introduce(now, Way{to, carrier})
		case p.leader:
			p.initiate(now, Way{to, carrier}, 0)
		default:
			p.sendHello(now, Way{to, carrier}, kindKnock, 0, nil)
		}
	}
}

// targets yields the addresses on the friend's card, those that it has told us,
// and the last that it used. Of hellos that overtake each other only the later
// is answered, so the addresses take turns at being last.
func (p *peer) targets(now time.Duration) iter.Seq[netip.AddrPort] {
	return func(yield func(netip.AddrPort) bool) {
		var room [maxAddresses + locate.MaxTold + 1]netip.AddrPort
		all := append(room[:0], p.addresses...)
		for _, address := range p.place.Told() {
			all = locate.AppendNew(all, address)
		}
		if now-p.lastHeard < learnedAddressLifetime && p.way.Carrier != Accepted {
			all = locate.AppendNew(all, p.way.Address)
		}
		for i := range all {
			if !yield(all[(uint(i)+p.dials)%uint(len(all))]) {
				return
			}
		}
	}
}

func (p *peer) setAddresses(addresses []netip.AddrPort) {
	var usable []netip.AddrPort
	for _, address := range addresses {
		if len(usable) < maxAddresses {
			usable = locate.AppendNew(usable, unmap(address))
		}
	}
	if !slices.Equal(usable, p.addresses) {
		p.addresses = usable
		p.redial()
	}
}

// redial has a tunnel that is down try every carrier without waiting.
func (p *peer) redial() { p.dialNow, p.lastFallback = !p.up && p.pairKey != nil, longAgo }

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
