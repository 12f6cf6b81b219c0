package session

import (
	"cmp"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

// opening decides what a stream's handshake may carry, and under which key. Whoever seizes a holder can read
// its recorded hellos, so the link's pass and the stream's first bytes go into one only as this allows.
type opening struct {
	early     int  // bytes at the start of the stream that a handshake may carry
	fixed     bool // see Opening
	nameless  bool // likewise
	awaited   bool // likewise
	owesName  bool // a hello has shown the common pass
	showsPass bool // the pass comes from the serving key, and so tells whoever has that nothing

	user    string    // see Opening
	visit   lastVisit // as it was when the stream began
	capsule *capsule  // see awaitsCapsule

	seed      seed // the deepest of its family
	overtaken int  // by so many newer claims, before its first answer

	repeats uint16  // see hello
	beside  [8]byte // the mark of the holder that has the stream from which this one was dialled
}

func (o *opening) showPass() { o.showsPass = true }

// repeat says that the stream begins with so many bytes of its family's first.
func (o *opening) repeat(n int) { o.repeats = uint16(min(n, MaxEarly)) }

// overtake notes a newer claim, under which the stream starts again.
func (o *opening) overtake() { o.overtaken = min(o.overtaken+1, deepestSeed) }

// introduce adds what a hello says while its stream has no holder.
func (o *opening) introduce(h *hello) {
	h.Visits = o.user != ""
	if o.repeats > 0 {
		h.Repeats, h.Resume = o.repeats, ticket{Holder: o.beside}
	}
	if o.overtaken > 0 {
		h.Resume = ticket{cmp.Or(h.Resume.Holder, noHolder), o.seed.shallower(deepestSeed - o.overtaken)}
	}
}

// choose returns what a hello's content is to say, and notes in the hello which cover that needs.
func (o *opening) choose(m *Manager, h *hello, link claim.Link, p *pipe) (shown name, early []byte) {
	if link.Pass == (claim.Pass{}) || o.showsPass || h.Service == askKeys {
		shown.Pass = link.Pass
	} else {
		h.Withheld = true
	}
	// All the rest needs a stamp, and the router's own clock would mark its visits.
	if _, vouched := m.Clock.Started(); p.established || !vouched {
		return shown, nil
	}
	if key := o.visit.key; key != nil {
		h.Cover, h.Key, h.Withheld = coverVisit, key.ID, false
		return nameOf(link), o.first(p)
	}
	if o.awaited && h.Withheld && h.Attempt == 1 { // later hellos are asked for the link, which some holder may not know
		o.owesName = true
		return name{Pass: m.commonLink(link).Pass}, nil
	}
	if !o.fixed && !o.hasCapsule() || o.early == 0 {
		return shown, nil
	}
	common := m.commonLink(link)
	early, nameless := disguise(o.first(p), link, common)
	if !nameless {
		return shown, nil
	}
	if !o.fixed {
		h.Cover, h.Key = coverSlot, o.capsule.key.ID
	}
	if h.Withheld {
		o.owesName, h.Spare[0] = true, opensLocks
	}
	return name{Pass: common.Pass}, early
}

// first returns the bytes that a handshake may carry.
func (o *opening) first(p *pipe) []byte {
	early := make([]byte, o.early)
	p.out.Peek(early, 0)
	return early
}

// pack returns the plain text of a hello, and how many bytes of the pipe it carries.
func (o *opening) pack(m *Manager, h *hello, link claim.Link, p *pipe) (message []byte, carried int) {
	shown, early := o.choose(m, h, link, p)
	if len(early) > 0 || h.Cover != coverNone || h.Withheld && shown != (name{}) {
		h.Stamp = m.Clock.Unix() / stampStep * stampStep
	}
	message = fixed.Append(m.buffer(), h)
	head := message
	if h.Cover == coverSlot {
		message = append(message, o.capsule.sealed[:]...)
	}
	text := append(fixed.Append(nil, &content{shown, uint16(len(early))}), early...)
	return append(message, o.cover(h.Cover, head, padded(text, HelloSize, channel.HelloOverhead+len(message)+coverOverhead))...), len(early)
}

// cover adds coverOverhead to the content that follows a hello, so that no length shows which cover it has.
func (o *opening) cover(kind cover, head, text []byte) []byte {
	switch kind {
	case coverVisit:
		return o.visit.key.seal(head, text)
	case coverSlot:
		return o.capsule.key.seal(head, text)
	}
	return append(text, make([]byte, coverOverhead)...)
}

// packPass returns the answer to a holder that asks for the pass. It has all of the early bytes.
func (o *opening) packPass(m *Manager, link claim.Link, p *pipe) []byte {
	return append(fixed.Append(m.buffer(), &content{nameOf(link), uint16(o.early)}), padded(o.first(p), helloUnit, 0)...)
}

// dropKey follows the handshake. A stream may last for days, and the keys of its covers must not.
func (o *opening) dropKey() { o.visit.key, o.capsule = nil, nil }

// join makes the stream part of its user's visit. If that has begun earlier, it returns the pick that led to its holder.
func (o *opening) join(m *Manager, link claim.Link, wish Opening) (pick byte, continued bool) {
	o.fixed, o.nameless, o.awaited, o.user = wish.Fixed, wish.Nameless, wish.Awaited, wish.User
	if wish.Apart {
		o.user = ""
	}
	if v := m.visits.own[visitName{link, o.user}]; wish.Continues && m.Loop.Now() < v.until {
		o.visit = v
		return v.pick, true
	}
	if o.user != "" {
		_, _ = m.Source.Read(o.visit.id[:])
	}
	return 0, false
}

// handOn takes the visit key that follows a reply, so that the next stream of the same user follows this one.
func (o *opening) handOn(m *Manager, link claim.Link, a *attachment, body []byte) error {
	key := new(visitKey)
	if _, ok := fixed.Cut(body, key); !ok {
		return errRecord
	}
	if o.user != "" {
		m.noteVisit(visitName{link, o.user}, lastVisit{o.visit.id, a.pick, key, a.began + visitLasts})
	}
	return nil
}
