package hostile

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

const (
	// The router's own IDs and labels lie far from the node's.
	firstOwnLabel flow.Label = 1 << 40
	ownIDs                   = route.MaxID / 2
	// maxWaiting keeps a flood that the link cannot carry from piling up here.
	maxWaiting = 4096
	// framing is room for the header of a section.
	framing = 4
)

// recordHeader is the length that precedes each record on a flow.
const recordHeader = 2

func asRecord(body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(body))), body...)
}

// port is a flow on one link, under the label that we write.
type port struct {
	link  *link
	label flow.Label
}

// heardOn returns the port of a frame that the friend wrote.
func heardOn(l *link, f *flow.Frame) port { return port{l, f.Label ^ 1} }

// link is one friend's sequence of payloads.
type link struct {
	id           tunnel.PeerID
	up           bool
	ours, theirs map[uint32]claim.Address // by ID
	idOf         map[claim.Address]uint32 // ours
	lastLabel    flow.Label
	lastID       uint32

	messages []route.Message
	news     []directory.Message
	payloads [][]byte
}

func (l *link) waiting() int { return len(l.messages) + len(l.news) + len(l.payloads) }

// announce sends an update that the node knows nothing of.
func (l *link) announce(m route.Message) {
	l.lastID = (l.lastID + 1) % ownIDs
	if m.ID = route.MaxID - 1 - l.lastID; l.waiting() < maxWaiting {
		l.messages = append(l.messages, m)
	}
}

// advertise gives every friend a route to a door that the node knows nothing of.
func (r *Router) advertise(o claim.Origin) {
	for l := range r.upLinks {
		l.announce(route.Message{
			Record: &claim.Record{Claim: o.Claim, Beacon: o.Beacon},
			Routed: true, Metric: uint16(o.Metric), HasToken: true, Token: o.Token,
		})
	}
	r.acts++
}

// push gives every friend a record that the node need not hold.
func (r *Router) push(record *claim.Record) {
	for l := range r.upLinks {
		if l.waiting() < maxWaiting {
			l.news = append(l.news, directory.Message{Kind: directory.KindPush, Record: record, Stored: true})
		}
	}
	r.acts++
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
			id: p, ours: map[uint32]claim.Address{}, theirs: map[uint32]claim.Address{},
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
	parts, _ := node.SplitPayload(payload)
	var encoder route.Encoder
	kept := node.Payload{Sealed: parts.Sealed}
	for m, door := range r.decode(parts.Routing, l.theirs) {
		if m.Kind == route.Update {
			r.learn(m, door)
		}
		if r.passes(func(t *tactic) bool { return t.hear == nil || t.hear(l, m, door) }) {
			kept.Routing = encoder.Append(kept.Routing, m)
		}
	}
	for m := range decodeNews(parts.Directory) {
		if r.passes(func(t *tactic) bool { return t.hearNews == nil || t.hearNews(l, m) }) {
			kept.Directory = m.Append(kept.Directory)
		}
	}
	kept.Frames = r.filterFrames(parts.Frames, func(t *tactic, f *flow.Frame) bool { return t.hearFrame == nil || t.hearFrame(l, f) })
	if rewritten := kept.Append(nil); rewritten != nil {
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
		if len(l.news) > 0 && (len(l.payloads) == 0 || r.rand.IntN(2) == 0) {
			return l.fillNews(buf)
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
	parts, _ := node.SplitPayload(payload)
	for m := range decodeNews(parts.Directory) {
		l.news = append(l.news, *m)
	}
	for m, door := range r.decode(parts.Routing, l.ours) {
		if m.Kind == route.Update {
			l.idOf[door] = m.ID
		}
		if r.passes(func(t *tactic) bool { return t.say == nil || t.say(l, m, door) }) {
			l.messages = append(l.messages, *m)
		}
	}
	if kept := r.filterFrames(parts.Frames, func(t *tactic, f *flow.Frame) bool { return t.sayFrame == nil || t.sayFrame(l, f) }); kept != nil {
		l.payloads = append(l.payloads, kept)
	}
	if len(parts.Sealed) > 0 {
		l.payloads = append(l.payloads, node.Payload{Sealed: parts.Sealed}.Append(nil))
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

func (l *link) fillNews(buf []byte) int {
	var batch []byte
	for len(l.news) > 0 {
		longer := l.news[0].Append(batch)
		if len(longer)+framing > len(buf) {
			break
		}
		batch, l.news = longer, l.news[1:]
	}
	return len(node.AppendDirectory(buf[:0], batch))
}

// decode yields each routing message with the door that its ID is bound to.
func (r *Router) decode(batch []byte, doors map[uint32]claim.Address) iter.Seq2[*route.Message, claim.Address] {
	return func(yield func(*route.Message, claim.Address) bool) {
		var m route.Message
		for d := (route.Decoder{Rest: batch}); len(d.Rest) > 0 && d.Next(&m) == nil; {
			if m.Record != nil {
				doors[m.ID] = m.Record.Claim.Address(r.network)
			} else if m.Named {
				doors[m.ID] = m.Name.Address
			}
			if !yield(&m, doors[m.ID]) {
				return
			}
		}
	}
}

func decodeNews(batch []byte) iter.Seq[*directory.Message] {
	return func(yield func(*directory.Message) bool) {
		var m directory.Message
		for rest, err := m.Cut(batch); err == nil && yield(&m); {
			rest, err = m.Cut(rest)
		}
	}
}

func (r *Router) filterFrames(frames []byte, hook func(*tactic, *flow.Frame) bool) (to []byte) {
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
