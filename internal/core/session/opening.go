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
	private   bool // a hello may carry them only under a visit key
	showsPass bool // the pass comes from the serving key, and so tells whoever has that nothing

	user      string    // see Opening
	visit     lastVisit // as it was when the stream began
	toldNoKey bool      // a holder has told this very stream that it cannot open a box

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

// boxKey returns the key for a hello's box and its day, or day 0 for none. Only a day that witnesses
// have given will do, since a key that lies ahead of the true date is not erased in time.
func (o *opening) boxKey(m *Manager, h *hello, block claim.Address) (key [32]byte, day claim.Day) {
	day = claim.DayOf(m.Clock.Unix())
	key, published := m.DayKeys(block).Of(day)
	mayBeErased := claim.DayOf(m.Clock.Own()) > day && h.Attempt%3 == 0 // if the witnesses are behind
	if !m.hurries() || !published || mayBeErased || o.visit.keyless || h.Service == askKeys {
		return key, 0
	}
	return key, day
}

// hurries reports whether hellos may have early data. That needs a stamp, and the router's own clock would mark its visits.
func (m *Manager) hurries() bool {
	_, vouched := m.Clock.Started()
	return m.Hasty && vouched
}

// pack returns the plain text of a hello, and how many bytes of the pipe it carries.
func (o *opening) pack(m *Manager, h *hello, link claim.Link, p *pipe) (message []byte, early int) {
	key, day := o.boxKey(m, h, link.Block)
	boxed := day != 0
	h.Day, h.Withheld = day, !boxed && link.Pass != claim.Pass{} && !o.showsPass && h.Service != askKeys
	if !p.established && !h.Withheld && m.hurries() && (o.visit.key != nil || boxed && !o.private) {
		early = o.early
	}

	inner, data := content{}, make([]byte, early)
	if !h.Withheld {
		inner.Pass = link.Pass
	}
	p.out.Peek(data, 0)
	if early > 0 {
		h.Stamp = m.Clock.Unix() / stampStep * stampStep
		if k := o.visit.key; k != nil {
			inner.Visit, data = k.ID, k.cipher(h).Seal(nil, visitNonce[:], data, nil)
		}
	}
	inner.Early = uint16(len(data))
	message, data = fixed.Append(m.buffer(), h), append(fixed.Append(nil, &inner), data...)
	data = padded(data, HelloSize, channel.HelloOverhead+len(message)+channel.BoxOverhead)
	if !boxed {
		return append(append(message, data...), make([]byte, channel.BoxOverhead)...), early
	}
	box, _ := channel.Box(m.Source, key, message, data) // a holder that has signed an unusable key says outcomeNoKey
	return append(message, box...), early
}

// packPass returns the answer to a holder that asks for the pass. It has all of the early bytes.
func (o *opening) packPass(m *Manager, link claim.Link, p *pipe) []byte {
	early := make([]byte, o.early)
	p.out.Peek(early, 0)
	return append(fixed.Append(m.buffer(), &content{Pass: link.Pass, Early: uint16(o.early)}), padded(early, helloUnit, 0)...)
}

// takeKey takes the visit key of a holder that cannot open the box, and reports whether the next hello can fare better.
func (o *opening) takeKey(body []byte) bool {
	key := new(visitKey)
	if _, ok := fixed.Cut(body, key); !ok || o.visit.keyless {
		return false
	}
	o.visit.key, o.visit.keyless, o.toldNoKey = key, true, true
	return true
}

// dropKey follows the handshake. A stream may last for days, and its visit key must not.
func (o *opening) dropKey() { o.visit.key, o.private = nil, o.private || o.visit.key != nil }

// join makes the stream part of its user's visit. If that has begun earlier, it returns the pick that led to its holder.
func (o *opening) join(m *Manager, link claim.Link, wish Opening) (pick byte, continued bool) {
	o.private, o.user = wish.Private, wish.User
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
		// Only the stream that was told so hands on that there is no key, so the one after the next tries a box again.
		m.noteVisit(visitName{link, o.user}, lastVisit{o.visit.id, a.pick, key, o.toldNoKey, a.began + visitLasts})
	}
	return nil
}
