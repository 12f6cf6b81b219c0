package tunnel

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// A friend is dialled on every tick at first, and then every slowDialInterval,
	// which is still often enough to hold a hole in a NAT open.
	slowDialInterval = 2 * time.Second
	// redialAfter of silence, the friend may have restarted or moved.
	redialAfter = 600 * time.Millisecond
	// learnedAddressLifetime ends dialling to an address that may now be a stranger's.
	learnedAddressLifetime = time.Hour
	maxAddresses           = 16
)

// dialOnTick sends hellos if a new session is needed.
func (p *peer) dialOnTick(now time.Duration) {
	s := p.current
	switch {
	case s == nil || now-s.began >= settleTime && (now-p.lastHeard >= redialAfter || p.theirFlags&flagDeaf != 0):
		hopeless := now-max(p.since, p.lastHeard) > sequenceLifetime || now-p.copiedAt < duplicateMemory
		if !hopeless || now-p.lastDial >= slowDialInterval {
			p.dial(now)
		}
	case p.leader && (now-s.began >= rekeyAfter || s.packets >= rekeyAfterPackets || s.uplinkKbit != p.endpoint.uplinkKbit()):
		p.initiate(now, p.address, 0)
	case s.uplinkKbit != p.endpoint.uplinkKbit():
		p.sendHello(now, p.address, kindKnock, 0, nil)
	}
}

// dial tries every address of the friend. Of hellos that overtake each other
// only the later is answered, so the addresses take turns at being last.
func (p *peer) dial(now time.Duration) {
	p.lastDial, p.dialNow = now, false
	p.dials++
	var room [maxAddresses + 1]netip.AddrPort
	targets := append(room[:0], p.addresses...)
	if now-p.lastHeard < learnedAddressLifetime && !slices.Contains(targets, p.address) {
		targets = append(targets, p.address)
	}
	for i := range targets {
		to := targets[(uint(i)+p.dials)%uint(len(targets))]
		if p.leader {
			p.initiate(now, to, 0)
		} else {
			p.sendHello(now, to, kindKnock, 0, nil)
		}
	}
}

func (p *peer) setAddresses(addresses []netip.AddrPort) {
	var usable []netip.AddrPort
	for _, a := range addresses {
		if a = unmap(a); a.IsValid() && len(usable) < maxAddresses && !slices.Contains(usable, a) {
			usable = append(usable, a)
		}
	}
	if !slices.Equal(usable, p.addresses) {
		p.addresses, p.dialNow = usable, !p.up && p.pairKey != nil
	}
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
