package locate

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
	NoteInterval = 5 * time.Second

	SpreadAfter = 6 * time.Second
	SpreadNotes = 3
	SpreadHops  = 6
	// walking stands for the hops of a note that is not spreading yet. One router in walkEnds ends a walk.
	walking  = SpreadHops + 1
	walkEnds = 4
	// A move is announced to the friends that we have heard within movedWithin. The others are just off.
	movedWithin = 2 * time.Minute

	// What one friend may have us spread, each second and at once.
	spreadPerSecond = 1
	spreadBurst     = MaxFriends * time.Second
	maxPassed       = 256
)

// A Note is a sealed hello with the writer's addresses. It names neither friend.
type Note [NoteSize]byte

// NoteSize has room for the addresses, and for the nonce, head and tag of a hello.
const NoteSize = nonceSize + 35 + MaxTold*addressSize + 16

const nonceSize = 12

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

	spread rate.Pacer
}

func (l *Locator) newNotes(now time.Duration) notes {
	n := notes{noteAt: now, relayedAt: longAgo, spread: rate.IdlePacer(now)}
	// A friend who is added to a running router may have a card that leads nowhere.
	if slices.ContainsFunc(l.friends, func(f *Friend) bool { return f.tunnel.Up() }) {
		n.planSpread(now + SpreadAfter)
	}
	return n
}

func (n *notes) planSpread(at time.Duration) { n.spreadAt, n.spreadLeft = at, SpreadNotes }

// AnnounceMove follows a Review that found us moved. lastHeard is when the friend was.
func (f *Friend) AnnounceMove(now, lastHeard time.Duration) {
	if now-lastHeard < movedWithin {
		f.planSpread(now + SpreadAfter)
	}
}

// NoteSoon has the next note written at once, as it will say something new.
func (f *Friend) NoteSoon(now time.Duration) { f.noteAt = now }

// NoteOnTick sends the notes that are due. dialSince is from when on the friend has not answered.
func (f *Friend) NoteOnTick(now, dialSince time.Duration) {
	l := f.locator
	needed := len(l.own.list) > 0 && dialSince <= now-noteAfter
	if needed && now >= f.noteAt {
		f.noteAt = now + NoteInterval
		n := f.writeNote(now)
		for _, relay := range l.friends {
			if relay.tunnel.Up() && f.knownTo[relay.slot] {
				relay.sendNote(now, Relay, byte(f.slot), n)
			}
		}
	}
	if f.spreadLeft > 0 && now >= f.spreadAt {
		f.spreadAt, f.spreadLeft = now+NoteInterval, f.spreadLeft-1
		if needed && now-f.relayedAt > NoteInterval+time.Second {
			l.walkNote(now, f.writeNote(now), nil)
		}
	}
}

func (f *Friend) writeNote(now time.Duration) *Note {
	own := &f.locator.own
	addresses := slices.Clone(own.list)
	_, _, spare := f.tunnel.Way()
	if seen := own.seen[0].Addr(); spare != 0 && slices.ContainsFunc(addresses, func(a netip.AddrPort) bool { return a.Addr() == seen }) {
		addresses = append(addresses, netip.AddrPortFrom(seen, spare)) // most gateways keep a port's number
	}
	return f.tunnel.Seal(now, AppendAddresses(nil, MaxTold, addresses...))
}

func (f *Friend) sendNote(now time.Duration, kind, detail byte, n *Note) {
	f.tunnel.Send(now, kind, append([]byte{detail}, n[:]...))
}

// relayNote passes a note to the friend in a slot of the writer's roll.
func (f *Friend) relayNote(now time.Duration, slot byte, n *Note) {
	if reader, _ := f.match(int(slot % MaxFriends)); reader != nil && reader.tunnel.Up() {
		reader.sendNote(now, Pass, 0, n)
	}
}

// receiveNote spreads a note in the same way whether or not it is for us. One with no hops has been relayed.
func (f *Friend) receiveNote(now time.Duration, hops byte, n *Note) {
	l := f.locator
	for _, writer := range l.friends {
		writer.readNote(now, n, hops == 0)
	}
	if hops <= 1 || hops > walking || l.hasSpread(n, hops-1) || !f.spread.Admits(now, spreadPerSecond, spreadBurst) {
		return
	}
	if hops == walking {
		l.walkNote(now, n, f)
	} else {
		l.spreadNote(now, n, hops-1, f)
	}
}

// walkNote passes a note to one friend, or begins to spread it. The choice depends
// only on where it came from (nil for our own), or each note would tell more about its writer.
func (l *Locator) walkNote(now time.Duration, n *Note, from *Friend) {
	var next *Friend
	for _, f := range l.friends {
		if f.tunnel.Up() && f != from && (next == nil || l.lot(from, f) > l.lot(from, next)) {
			next = f
		}
	}
	switch circled := l.hasSpread(n, 0); {
	case next != nil && (from == nil || !circled && l.lot(from, nil)%walkEnds != 0):
		l.remember(n, 0)
		next.sendNote(now, Pass, walking, n)
	case from != nil:
		l.Begun++
		l.spreadNote(now, n, SpreadHops, nil)
	}
}

// lot is a secret number for a pair of friends, either of whom may be nil. It outlasts a restart.
func (l *Locator) lot(from, to *Friend) uint64 {
	label := "wick tunnel walk"
	for _, f := range [...]*Friend{from, to} {
		var key [32]byte
		if f != nil {
			key = f.pair.Key
		}
		label += string(key[:])
	}
	secret := l.secret(label)
	return binary.BigEndian.Uint64(secret[:])
}

func (l *Locator) hasSpread(n *Note, hops byte) bool {
	return slices.ContainsFunc(l.passed, func(old passedNote) bool { return old.nonce == [nonceSize]byte(n[:]) && old.hops >= hops })
}

func (l *Locator) remember(n *Note, hops byte) {
	l.passed = append(l.passed[max(len(l.passed)+1-maxPassed, 0):], passedNote{[nonceSize]byte(n[:]), hops})
}

func (l *Locator) spreadNote(now time.Duration, n *Note, hops byte, except *Friend) {
	l.remember(n, hops)
	for _, f := range l.friends {
		if f.tunnel.Up() && f != except {
			f.sendNote(now, Pass, hops, n)
		}
	}
}

func (f *Friend) readNote(now time.Duration, n *Note, relayed bool) {
	addresses, ok := f.tunnel.Open(n)
	if !ok {
		return
	}
	told := parseAddresses(addresses)
	if relayed {
		f.relayedAt = now
	} else if f.isNews(told) { // the friend may lack our address too
		f.planSpread(now + SpreadAfter/2)
	}
	f.tell(now, told)
}
