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
	// learnedAddressLifetime ends dialling to an address that the friend only used, and never called its own.
	learnedAddressLifetime = time.Hour
	maxAddresses           = 16
)

// dialOnTick sends hellos if a new session is needed.
func (p *peer) dialOnTick(now time.Duration) {
	s := p.current
	if s == nil || now >= s.settledAt && (now-p.silentSince() >= p.redialAfter() || p.theirFlags&flagDeaf != 0) {
		if now-p.lastDial >= p.dialGap(now) {
			p.dial(now)
		}
		return
	}
	if p.proven {
		p.judgeCarrier(now)
		p.reviewCarrier(now)
	}
	if s.ours != p.endpoint.settings() || p.leader && (now-s.began >= rekeyAfter || s.packets >= rekeyAfterPackets) {
		p.sendKnock(now, p.way, s.theirs.incarnation) // so a recording is of no use once the friend has restarted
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
		return min((now-max(p.dialSince, p.metAt))/4, slowDialInterval)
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
	p.lastDial, p.dialSince = now, min(p.dialSince, now)
	p.dials++
	p.callBy(now, MainPort)
	p.dialNow = false
	p.tryFallbacks(now)
}

// callBy risks an initiation only on new addresses. It can be as large as a dozen knocks, and the friend may be off.
func (p *peer) callBy(now time.Duration, carrier Carrier) {
	for address := range p.targets(now) {
		switch to := (Way{address, carrier}); {
		case p.invited != nil:
			p.introduce(now, to)
		case p.leader && p.dialNow:
			initiation := p.initiation(now, p.secret().attempt)
			if initiation != nil {
				p.sendParts(now, to, 0, initiation, allParts)
			}
		case p.leader || !p.justKnocked(now, to):
			p.sendKnock(now, to, 0)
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

// redialAfter of silence, the friend may have restarted or moved.
func (p *peer) redialAfter() time.Duration {
	return 2 * min(max(p.slowness(p.lastHeard), downAfter), longestStall) / 3
}
