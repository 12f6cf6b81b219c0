package tunnel

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// Two friends who cannot reach each other swap addresses in sealed notes. Each
// shows its notes to its other friends, and one who is shown both sides' passes
// them across. Nobody else sees that anything happens, which matters: a stranger
// who could tell that a router nearby is running might match that with a site.
//
// Only when an address is news, and that has not helped, are a few notes spread further.
const (
	noteAfter    = time.Second
	noteInterval = 5 * time.Second
	// noteMemory is how long a friend's note shows that it awaits the other side's.
	noteMemory = 3 * noteInterval

	spreadAfter = 6 * time.Second
	spreadNotes = 3
	spreadHops  = 4
	// A move is announced to the friends that we have heard within movedWithin. The others are just off.
	movedWithin = 2 * time.Minute

	// What one friend may show us and have us spread, each second and at once.
	shownPerSecond  = 2 * MaxPeers * float64(time.Second) / float64(noteInterval)
	shownBurst      = 2 * noteInterval
	spreadPerSecond = 1
	spreadBurst     = MaxPeers * time.Second
	maxPassed       = 256
)

// A note is its hops, its tag, and a sealed hello with the sender's addresses.
// With no hops it is only shown, and with 1 it has been spread as far as it may.
type note [noteSize]byte

const (
	noteHeadSize = 1 + 8
	noteSize     = noteHeadSize + nonceSize + helloHeadSize + maxTold*addressSize + tagSize
)

// noteTag names a pair of friends. Its lowest bit says which of them wrote the note.
type noteTag uint64

func (n *note) hops() byte     { return n[0] }
func (n *note) tag() noteTag   { return noteTag(binary.BigEndian.Uint64(n[1:])) }
func (n *note) sealed() []byte { return n[noteHeadSize:] }

// noteLabel keeps a note from being sent as a hello, to see who answers.
var noteLabel = []byte("note")

type passedNote struct {
	nonce [nonceSize]byte
	hops  byte
}

// notes is our part in the notes to and from one friend, and in those that it passes us.
type notes struct {
	tag        noteTag // on ours to it
	noteAt     time.Duration
	spreadAt   time.Duration
	spreadLeft int

	awaits        map[noteTag]time.Duration // until when
	shown, spread pacer
}

func newNotes(e *Endpoint, now time.Duration, key PublicKey) notes {
	n := notes{noteAt: now, shown: pacer{busyUntil: now}, spread: pacer{busyUntil: now}}
	if e.host == nil {
		return n
	}
	secret, _ := e.config.Key.pairSecret(key, "wick tunnel note"+e.config.Network)
	n.tag = noteTag(binary.BigEndian.Uint64(secret[:])) &^ 1
	if e.leads(key) {
		n.tag |= 1
	}
	// A friend who is added to a running router may have a card that leads nowhere.
	if slices.ContainsFunc(e.peers, func(p *peer) bool { return p.up }) {
		n.planSpread(now + spreadAfter)
	}
	return n
}

func (n *notes) planSpread(at time.Duration) { n.spreadAt, n.spreadLeft = at, spreadNotes }

func (e *Endpoint) announceMove(now time.Duration) {
	for _, p := range e.peers {
		if now-p.lastHeard < movedWithin {
			p.planSpread(now + spreadAfter)
		}
	}
}

func (p *peer) noteOnTick(now time.Duration) {
	e := p.endpoint
	if len(p.awaits) > 0 {
		maps.DeleteFunc(p.awaits, func(_ noteTag, until time.Duration) bool { return until < now })
	}
	needed := e.host != nil && p.dialSince <= now-noteAfter
	if needed && now >= p.noteAt {
		p.noteAt = now + noteInterval
		n := p.writeNote(now)
		e.passOn(now, &n, p)
	}
	if p.spreadLeft == 0 || now < p.spreadAt {
		return
	}
	p.spreadAt, p.spreadLeft = now+noteInterval, p.spreadLeft-1
	if needed && len(e.own.list) > 0 {
		n := p.writeNote(now)
		n[0] = spreadHops
		e.firstPassing(&n)
		e.passOn(now, &n, p)
	}
}

func (p *peer) writeNote(now time.Duration) note {
	own := &p.endpoint.own
	addresses := slices.Clone(own.list)
	if seen := own.seen[0].Addr(); p.spare != 0 && slices.ContainsFunc(addresses, func(a netip.AddrPort) bool { return a.Addr() == seen }) {
		addresses = append(addresses, netip.AddrPortFrom(seen, p.spare)) // most gateways keep a port's number
	}
	head := binary.BigEndian.AppendUint64(make([]byte, 1, noteSize), uint64(p.tag))
	return note(p.sealHello(now, head, kindNote, 0, appendAddresses(nil, maxTold, addresses...), noteLabel))
}

func (e *Endpoint) passOn(now time.Duration, n *note, except *peer) {
	for _, p := range e.peers {
		if p.up && p != except {
			p.sendAside(now, asideNote, n[:])
		}
	}
}

// firstPassing records a note, and reports whether it may go further than any copy before it.
func (e *Endpoint) firstPassing(n *note) bool {
	this := passedNote{[nonceSize]byte(n.sealed()), n.hops()}
	if slices.ContainsFunc(e.passed, func(old passedNote) bool { return old.nonce == this.nonce && old.hops >= this.hops }) {
		return false
	}
	e.passed = append(e.passed[max(len(e.passed)+1-maxPassed, 0):], this)
	return true
}

// receiveNote passes a note on in the same way whether or not it is for us.
func (p *peer) receiveNote(now time.Duration, n note, delivered bool) {
	e := p.endpoint
	if n.hops() > spreadHops || !p.shown.admits(now, shownPerSecond, shownBurst) {
		return
	}
	for _, writer := range e.peers {
		if writer.tag^1 == n.tag() {
			writer.readNote(now, &n)
		}
	}
	switch {
	case delivered:
		return
	case n.hops() == 0:
		if p.awaits == nil {
			p.awaits = map[noteTag]time.Duration{}
		}
		p.awaits[n.tag()^1] = now + noteMemory
	case p.spread.backlog(now) >= spreadBurst || !e.firstPassing(&n):
		return
	default:
		p.spread.charge(now, 1, spreadPerSecond)
	}
	for _, reader := range e.peers {
		if _, awaited := reader.awaits[n.tag()]; awaited && reader.up && reader != p {
			reader.sendAside(now, asideDelivery, n[:])
		}
	}
	if n.hops() > 1 {
		n[0]--
		e.passOn(now, &n, p)
	}
}

func (p *peer) readNote(now time.Duration, n *note) {
	h, ok := p.openHello(n.sealed(), noteLabel)
	if !ok || p.proven || h.kind != kindNote || !p.acquaintances.admit(h.incarnation, h.counter, p.theirIncarnation()) {
		return
	}
	told := parseAddresses(h.body)
	if len(told) == 0 {
		return
	}
	// No friend in common has passed us this address, so none will pass ours.
	if n.hops() > 0 && p.isNews(told) {
		p.planSpread(now)
	}
	p.tell(now, told)
}
