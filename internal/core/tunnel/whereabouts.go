package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/locate"
)

// This file ties each tunnel to package locate.

// SetPort gives the number of the main port, and the public address that the gateway passes to it, if any.
func (e *Endpoint) SetPort(now time.Duration, port uint16, mapped netip.AddrPort) {
	e.locator.SetPort(now, port, mapped)
}

// OwnAddresses returns the public addresses at which friends may reach us, likeliest first.
func (e *Endpoint) OwnAddresses() []netip.AddrPort { return e.locator.OwnAddresses() }

// Told returns the addresses that a friend has called its own. They are worth keeping across restarts.
func (e *Endpoint) Told(id PeerID) []netip.AddrPort { return slices.Clone(e.byID[id].place.Told()) }

// Recall gives back what Told returned in an earlier run.
func (e *Endpoint) Recall(id PeerID, told []netip.AddrPort) {
	e.byID[id].place.Recall(told)
	e.byID[id].redial()
}

func (e *Endpoint) reviewOwnAddresses(now time.Duration) {
	changed, moved := e.locator.Review(now)
	if moved {
		for _, p := range e.peers {
			p.stalls.forget(now)
			p.place.AnnounceMove(now, p.lastHeard)
		}
	}
	if changed {
		e.host.Moved()
	}
}

func (p *peer) addToLocator(now time.Duration) {
	e, pair := p.endpoint, locate.Pair{Key: p.key, Leader: p.leader}
	if e.host != nil {
		if secret, ok := e.config.Key.pairSecret(p.key, "wick tunnel roll"); ok {
			pair.Secret = &secret
		}
	}
	p.place = e.locator.Add(now, int(p.id), pair, locatable{p})
}

// noteLabel keeps a note from being sent as a hello, to see who answers.
var noteLabel = []byte("note")

// locatable is a peer as a locate.Tunnel.
type locatable struct{ p *peer }

func (t locatable) Up() bool { return t.p.up }

func (t locatable) Way() (netip.AddrPort, bool, uint16) {
	return t.p.way.Address, t.p.way.Carrier == MainPort, t.p.spare
}

func (t locatable) Send(now time.Duration, kind byte, body []byte) {
	t.p.sendControlFrame(now, kind, body)
}

func (t locatable) Seal(now time.Duration, addresses []byte) *locate.Note {
	return (*locate.Note)(t.p.sealHello(make([]byte, 0, locate.NoteSize), t.p.nextHello(now, kindNote, 0, addresses), noteLabel))
}

func (t locatable) Open(n *locate.Note) ([]byte, bool) {
	p := t.p
	h, ok := p.openHello(n[:], noteLabel)
	if !ok || p.proven || h.kind != kindNote || !p.acquaintances.admit(h.incarnation, h.counter, p.theirIncarnation()) {
		return nil, false
	}
	return h.body, true
}

func (t locatable) Told() {
	t.p.redial()
	t.p.endpoint.host.Moved()
}
