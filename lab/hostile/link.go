package hostile

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

const (
	// The router's own IDs and labels lie far from the node's.
	firstOwnLabel flow.Label = 1 << 40
	ownIDs                   = 4096
	// maxWaiting keeps a flood that the link cannot carry from piling up here.
	maxWaiting = 4096
	// framing is room for the header of routing messages.
	framing = 4
)

// link is one friend's sequence of payloads.
type link struct {
	id           tunnel.PeerID
	up           bool
	ours, theirs map[uint32]route.Name    // by ID
	idOf         map[claim.Address]uint32 // ours
	lastLabel    flow.Label
	lastID       uint32

	messages []route.Message
	payloads [][]byte
}

func (l *link) waiting() int { return len(l.messages) + len(l.payloads) }

// announce sends an update that the node knows nothing of.
func (l *link) announce(m route.Message) {
	l.lastID = (l.lastID + 1) % ownIDs
	if m.ID = route.MaxID - 1 - l.lastID; l.waiting() < maxWaiting {
		l.messages = append(l.messages, m)
	}
}

func (l *link) send(payload []byte) {
	if l.waiting() < maxWaiting {
		l.payloads = append(l.payloads, payload)
	}
}

// open starts a flow that the node knows nothing of, and writes data on it.
func (r *Router) open(a claim.Address, data []byte) {
	hops := r.node.Table().Route(a, nil)
	if len(hops.Hops) == 0 {
		return
	}
	l := r.links[hops.Hops[r.rand.IntN(len(hops.Hops))].Friend]
	l.lastLabel += 2
	payload := (&flow.Frame{Kind: flow.KindOpen, Label: l.lastLabel, Address: a, Rank: hops.Rank}).Append(nil)
	if len(data) > 0 {
		payload = (&flow.Frame{Kind: flow.KindData, Label: l.lastLabel, Data: data}).Append(payload)
	}
	l.send(payload)
	r.acts++
}

func (r *Router) upLinks(yield func(*link) bool) {
	for _, l := range r.links {
		if l != nil && l.up && !yield(l) {
			return
		}
	}
}

// Up implements tunnel.Handler.
func (r *Router) Up(now time.Duration, p tunnel.PeerID, fresh bool) {
	if fresh {
		r.links[p] = &link{
			id: p, ours: map[uint32]route.Name{}, theirs: map[uint32]route.Name{},
			idOf: map[claim.Address]uint32{}, lastLabel: firstOwnLabel,
		}
	}
	r.links[p].up = true
	r.Handler.Up(now, p, fresh)
}

// Down implements tunnel.Handler.
func (r *Router) Down(now time.Duration, p tunnel.PeerID) {
	r.links[p].up = false
	r.Handler.Down(now, p)
}

// Deliver implements tunnel.Handler.
func (r *Router) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	l := r.links[p]
	routing, frames, _ := node.SplitPayload(payload)
	var encoder route.Encoder
	var kept, rewritten []byte
	for m, about := range r.decode(routing, l.theirs) {
		if m.Kind == route.Update {
			r.learn(m, about)
		}
		if r.passes(func(t *tactic) bool { return t.hear == nil || t.hear(l, m, about) }) {
			kept = encoder.Append(kept, m)
		}
	}
	if kept != nil {
		rewritten = node.AppendRouting(nil, kept)
	}
	rewritten = r.filterFrames(rewritten, frames, func(t *tactic, f *flow.Frame) bool { return t.hearFrame == nil || t.hearFrame(l, f) })
	if rewritten != nil {
		r.Handler.Deliver(now, p, rewritten)
	}
}

// Fill implements tunnel.Handler. The node is asked first, so that a flood
// leaves the router looking alive.
func (r *Router) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	l := r.links[p]
	for {
		if l.waiting() == 0 || r.rand.IntN(8) == 0 {
			if !r.takeFromNode(now, l, len(buf)) && l.waiting() == 0 {
				return 0
			}
		}
		if len(l.messages) > 0 {
			return l.fillMessages(buf)
		}
		if len(l.payloads) > 0 {
			n := copy(buf, l.payloads[0])
			l.payloads = l.payloads[1:]
			return n
		}
	}
}

func (r *Router) takeFromNode(now time.Duration, l *link, room int) bool {
	payload := r.scratch[:min(room, len(r.scratch))]
	payload = payload[:r.Handler.Fill(now, l.id, payload)]
	routing, frames, _ := node.SplitPayload(payload)
	for m, about := range r.decode(routing, l.ours) {
		if m.Named {
			l.idOf[about.Address] = m.ID
		}
		if r.passes(func(t *tactic) bool { return t.say == nil || t.say(l, m, about) }) {
			l.messages = append(l.messages, *m)
		}
	}
	if kept := r.filterFrames(nil, frames, func(t *tactic, f *flow.Frame) bool { return t.sayFrame == nil || t.sayFrame(l, f) }); kept != nil {
		l.payloads = append(l.payloads, kept)
	}
	return len(payload) > 0
}

func (l *link) fillMessages(buf []byte) int {
	var encoder route.Encoder
	var batch []byte
	for len(l.messages) > 0 {
		longer := encoder.Append(batch, &l.messages[0])
		if len(longer)+framing > len(buf) {
			break
		}
		batch, l.messages = longer, l.messages[1:]
	}
	return len(node.AppendRouting(buf[:0], batch))
}

// decode yields each message with the name that its ID is bound to.
func (r *Router) decode(routing []byte, names map[uint32]route.Name) func(func(*route.Message, route.Name) bool) {
	return func(yield func(*route.Message, route.Name) bool) {
		var m route.Message
		for d := (route.Decoder{Network: r.network, Rest: routing}); len(d.Rest) > 0 && d.Next(&m) == nil; {
			if m.Named {
				names[m.ID] = m.Name
			}
			if !yield(&m, names[m.ID]) {
				return
			}
		}
	}
}

func (r *Router) filterFrames(to, frames []byte, hook func(*tactic, *flow.Frame) bool) []byte {
	var f flow.Frame
	for len(frames) > 0 {
		var err error
		if frames, err = f.Parse(frames); err == nil && r.passes(func(t *tactic) bool { return hook(t, &f) }) {
			to = f.Append(to)
		}
	}
	return to
}

// passes reports whether all tactics let something by, as they do before the misdeeds begin.
func (r *Router) passes(lets func(*tactic) bool) bool {
	return r.node == nil || !slices.ContainsFunc(r.tactics, func(t tactic) bool { return !lets(&t) })
}
