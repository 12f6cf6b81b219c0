package tunnel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// Two friends who cannot reach each other swap addresses in sealed notes, by
// their friends in common. Nobody else sees that anything happens, which matters:
// a stranger who could tell when a router nearby is off might match that with a site.
//
// Only when an address is news, and that has not helped, are a few notes spread to all routers nearby.
// The hops left in a spread note show where it began, so it first walks to another router, and begins there.
const (
	noteAfter    = time.Second
	noteInterval = 5 * time.Second

	spreadAfter = 6 * time.Second
	spreadNotes = 3
	spreadHops  = 6
	// walking stands for the hops of a note that is not spreading yet. One router in walkEnds ends a walk.
	walking  = spreadHops + 1
	walkEnds = 4
	// A move is announced to the friends that we have heard within movedWithin. The others are just off.
	movedWithin = 2 * time.Minute

	// What one friend may have us spread, each second and at once.
	spreadPerSecond = 1
	spreadBurst     = MaxPeers * time.Second
	maxPassed       = 256
)

// A note is a sealed hello with the writer's addresses. It names neither friend.
type note [noteSize]byte

const noteSize = nonceSize + helloHeadSize + maxTold*addressSize + tagSize

// noteLabel keeps a note from being sent as a hello, to see who answers.
var noteLabel = []byte("note")

type passedNote struct {
	nonce [nonceSize]byte
	hops  byte
}

// notes is our part in the notes to and from one friend, and in those that it passes us.
type notes struct {
	noteAt     time.Duration
	relayedAt  time.Duration // when a friend in common last brought one
	spreadAt   time.Duration
	spreadLeft int

	taken, spread rate.Pacer
}

func (e *Endpoint) newNotes(now time.Duration) notes {
	n := notes{noteAt: now, relayedAt: longAgo, taken: rate.IdlePacer(now), spread: rate.IdlePacer(now)}
	// A friend who is added to a running router may have a card that leads nowhere.
	if slices.ContainsFunc(e.peers, func(p *peer) bool { return p.up }) {
		n.planSpread(now + spreadAfter)
	}
	return n
}

func (n *notes) planSpread(at time.Duration) { n.spreadAt, n.spreadLeft = at, spreadNotes }

func (e *Endpoint) announceMove(now time.Duration) {
	for _, p := range e.peers {
		p.stalls.forget(now)
		if now-p.lastHeard < movedWithin {
			p.planSpread(now + spreadAfter)
		}
	}
}

func (p *peer) noteOnTick(now time.Duration) {
	e := p.endpoint
	needed := len(e.own.list) > 0 && p.dialSince <= now-noteAfter
	if needed && now >= p.noteAt {
		p.noteAt = now + noteInterval
		n := p.writeNote(now)
		for _, relay := range e.peers {
			if relay.up && p.knownTo[relay.id] {
				relay.sendNote(now, controlRelay, byte(p.id), n)
			}
		}
	}
	if p.spreadLeft > 0 && now >= p.spreadAt {
		p.spreadAt, p.spreadLeft = now+noteInterval, p.spreadLeft-1
		if needed && now-p.relayedAt > noteInterval+time.Second {
			e.walkNote(now, p.writeNote(now), nil)
		}
	}
}

func (p *peer) writeNote(now time.Duration) *note {
	own := &p.endpoint.own
	addresses := slices.Clone(own.list)
	if seen := own.seen[0].Addr(); p.spare != 0 && slices.ContainsFunc(addresses, func(a netip.AddrPort) bool { return a.Addr() == seen }) {
		addresses = append(addresses, netip.AddrPortFrom(seen, p.spare)) // most gateways keep a port's number
	}
	return (*note)(p.sealHello(now, make([]byte, 0, noteSize), kindNote, 0, appendAddresses(nil, maxTold, addresses...), noteLabel))
}

func (p *peer) sendNote(now time.Duration, kind, detail byte, n *note) {
	p.sendControlFrame(now, kind, append([]byte{detail}, n[:]...))
}

// relayNote passes a note to the friend in a slot of the writer's roll.
func (p *peer) relayNote(now time.Duration, slot byte, n *note) {
	if reader, _ := p.match(int(slot % MaxPeers)); reader != nil && reader.up {
		reader.sendNote(now, controlNote, 0, n)
	}
}

// receiveNote spreads a note in the same way whether or not it is for us. One with no hops has been relayed.
func (p *peer) receiveNote(now time.Duration, hops byte, n *note) {
	e := p.endpoint
	for _, writer := range e.peers {
		writer.readNote(now, n, hops == 0)
	}
	if hops <= 1 || hops > walking || e.hasSpread(n, hops-1) || !p.spread.Admits(now, spreadPerSecond, spreadBurst) {
		return
	}
	if hops == walking {
		e.walkNote(now, n, p)
	} else {
		e.spreadNote(now, n, hops-1, p)
	}
}

// walkNote passes a note to one friend, or begins to spread it. The choice depends
// only on where it came from (nil for our own), or each note would tell more about its writer.
func (e *Endpoint) walkNote(now time.Duration, n *note, from *peer) {
	var next *peer
	for _, p := range e.peers {
		if p.up && p != from && (next == nil || e.lot(from, p) > e.lot(from, next)) {
			next = p
		}
	}
	switch circled := e.hasSpread(n, 0); {
	case next != nil && (from == nil || !circled && e.lot(from, nil)%walkEnds != 0):
		e.remember(n, 0)
		next.sendNote(now, controlNote, walking, n)
	case from != nil:
		e.spreadNote(now, n, spreadHops, nil)
	}
}

// lot is a secret number for a pair of friends, either of whom may be nil. It outlasts a restart.
func (e *Endpoint) lot(from, to *peer) uint64 {
	label := "wick tunnel walk"
	for _, p := range [...]*peer{from, to} {
		var key PublicKey
		if p != nil {
			key = p.key
		}
		label += string(key[:])
	}
	secret := derive(e.config.Key.secret[:], label)
	return binary.BigEndian.Uint64(secret[:])
}

func (e *Endpoint) hasSpread(n *note, hops byte) bool {
	return slices.ContainsFunc(e.passed, func(old passedNote) bool { return old.nonce == [nonceSize]byte(n[:]) && old.hops >= hops })
}

func (e *Endpoint) remember(n *note, hops byte) {
	e.passed = append(e.passed[max(len(e.passed)+1-maxPassed, 0):], passedNote{[nonceSize]byte(n[:]), hops})
}

func (e *Endpoint) spreadNote(now time.Duration, n *note, hops byte, except *peer) {
	e.remember(n, hops)
	for _, p := range e.peers {
		if p.up && p != except {
			p.sendNote(now, controlNote, hops, n)
		}
	}
}

func (p *peer) readNote(now time.Duration, n *note, relayed bool) {
	h, ok := p.openHello(n[:], noteLabel)
	if !ok || p.proven || h.kind != kindNote || !p.acquaintances.admit(h.incarnation, h.counter, p.theirIncarnation()) {
		return
	}
	told := parseAddresses(h.body)
	if relayed {
		p.relayedAt = now
	} else if p.isNews(told) { // the friend may lack our address too
		p.planSpread(now + spreadAfter/2)
	}
	p.tell(now, told)
}
