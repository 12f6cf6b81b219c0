package door

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// maxSeats bounds the tethers for one name: all guards of a few holders.
	maxSeats = 4 * leg.MaxMembers
	// A tether that has failed comes last for holdFor, which doubles up to maxHoldDown.
	maxHoldDown = 10 * time.Minute
)

// herald is where readers find a block. It knows the block, and not its guard.
type herald struct {
	part
	names   map[leg.Name][]*seat // oldest first
	tethers int
	probes  sched.Budget
}

// seat is a tether at its herald.
type seat struct {
	*leg.Tether
	id       leg.ID
	block    claim.Address
	guest    *leg.Client
	failures int // since it last brought a reply
	failedAt time.Duration
}

func (h *herald) put(c *leg.Client, id leg.ID, t *leg.Tether) (drop func()) {
	if !t.Verify() {
		return nil
	}
	if h.names == nil {
		h.names = map[leg.Name][]*seat{}
	}
	name, s := t.Name(), &seat{Tether: t, id: id, block: h.blockOf(t), guest: c}
	// A guard has one seat, however often it repeats its tether or has been given another.
	h.remove(name, func(old *seat) bool { return old.Seat == t.Seat })
	if seats := h.names[name]; len(seats) >= maxSeats {
		worst := slices.MaxFunc(seats, h.compare)
		h.remove(name, func(old *seat) bool { return old == worst })
	}
	h.names[name] = append(h.names[name], s)
	h.tethers++
	return func() { h.remove(name, func(old *seat) bool { return old == s }) }
}

func (h *herald) remove(name leg.Name, doomed func(*seat) bool) {
	before := len(h.names[name])
	seats := slices.DeleteFunc(h.names[name], doomed)
	h.tethers -= before - len(seats)
	h.names[name] = seats
	if len(seats) == 0 {
		delete(h.names, name)
	}
}

// load is how busy a seat's best leg is. A seat that is held down, or has no leg, comes after all others.
func (h *herald) load(s *seat) int {
	const heldDown, absent = 1 << 24, 1 << 28
	l := s.guest.Leg(nil)
	switch {
	case l == nil:
		return absent
	case s.failures > 0 && h.loop.Now() < s.failedAt+sched.Doubled(4*holdFor, s.failures-1, maxHoldDown):
		return heldDown + s.failures
	}
	return l.Load() / leg.Heavy
}

func (h *herald) compare(a, b *seat) int { return cmp.Compare(h.load(a), h.load(b)) }

// admitted returns the seats that a hello may go to. Those of a replaced claim get nothing.
func (h *herald) admitted(wish *leg.Wish, hello []byte, gates map[claim.PublicKey]bool) (seats []*seat) {
	for _, s := range slices.Backward(h.names[wish.Name]) {
		open, checked := gates[s.Gate]
		if !checked {
			open = s.Admits(wish.Proof, hello)
			gates[s.Gate] = open
		}
		if open && (s.Veiled() || !h.Directory.Outranks(s.block, &s.Claim)) {
			seats = append(seats, s)
		}
	}
	return seats
}

// order puts first the seats of the holder that the wish picks. All heralds
// pick alike, so that the copies of a hello meet again.
func (h *herald) order(wish *leg.Wish, seats []*seat) {
	if len(seats) < 2 {
		return
	}
	var holders [][4]byte
	for _, s := range seats {
		lately := s.failures > 0 && h.loop.Now() < s.failedAt+holdFor
		if !lately && s.guest.Leg(nil) != nil && !slices.Contains(holders, s.Holder) {
			holders = append(holders, s.Holder)
		}
	}
	slices.SortFunc(holders, func(a, b [4]byte) int { return bytes.Compare(a[:], b[:]) })
	slices.SortStableFunc(seats, h.compare)
	if len(holders) == 0 {
		return
	}
	holder := holders[int(wish.Pick)%len(holders)]
	var picked, others []*seat
	for _, s := range seats {
		if s.Holder == holder && s.guest.Leg(nil) != nil {
			picked = append(picked, s)
		} else {
			others = append(others, s)
		}
	}
	// A guard that answers with nonsense looks good from here, so retries take the others in turn.
	first := int(wish.Failed) % len(picked)
	copy(seats, slices.Concat(picked[first:], picked[:first], others))
}

// knock takes a reader's hello. A stranger to an unlisted block meets just what
// a visitor to an unknown block does: a close.
func (h *herald) knock(end *flow.End, knock *leg.Knock, hello []byte) bool {
	wish, gates := knock.Wish, map[claim.PublicKey]bool{}
	seats := h.admitted(&wish, hello, gates)
	if len(seats) == 0 {
		return false
	}
	h.Note(end, func() Fact { return Fact{Kind: HeraldVisit, Block: seats[0].block} })
	end.Mask(knock.Mask)
	var tried []*leg.Leg
	h.join(&strand{end: end}, &junction{width: 1, holds: true, next: func() *strand {
		seats := h.admitted(&wish, hello, gates)
		h.order(&wish, seats)
		for _, s := range seats {
			if over := s.guest.Leg(tried); over != nil && !slices.ContainsFunc(tried, s.guest.Has) {
				tried = append(tried, over)
				header := append(fixed.Append(nil, &leg.Visit{Tether: s.id, Stalled: wish.Stalled, Failed: wish.Failed, Proof: wish.Proof}), hello...)
				h.checkStall(&wish, over)
				return &strand{end: over.Branch(header), over: over, judged: func(good bool) { s.judge(good, h.loop.Now()) }}
			}
		}
		return nil
	}})
	return true
}

// checkStall tests a leg for a session that has stalled. In an
// overload many do, and probes would add to it.
func (h *herald) checkStall(wish *leg.Wish, over *leg.Leg) {
	if wish.Stalled {
		if allowed := h.probes.Take(h.loop.Now(), holdFor, 4); allowed {
			over.ProbePage()
		}
	}
}

func (s *seat) judge(good bool, now time.Duration) {
	switch {
	case good:
		s.failures = 0
	case s.failures == 0 || now >= s.failedAt+holdFor: // sessions that fail together count once
		s.failures, s.failedAt = s.failures+1, now
	}
}
