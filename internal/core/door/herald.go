package door

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

const (
	// maxSeats bounds the tethers for one name: all guards of a few holders.
	maxSeats = 4 * doorset.MaxMembers
	// A seat that has left a hello unanswered for this long, or for twice its usual time, has failed.
	leastLate = time.Second
)

// herald is where readers find a block. It knows the block, and not its guard.
type herald struct {
	part
	names   map[leg.Name][]*seat // oldest first
	tethers int

	complaints []complaint // newest first
}

// seat is a tether at its herald.
type seat struct {
	*leg.Tether
	id       leg.ID
	block    claim.Address
	guest    *leg.Client
	failures int // since it last brought a reply
	failedAt time.Duration
	askedAt  time.Duration // when it was given the oldest hello that it has not answered, or 0
	trip     time.Duration // that its last reply took

	troubledUntil time.Duration // see noteTrouble
	displaced     *leg.Client   // whose seat this one took, and who may want it when this one is dropped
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
	seats := h.names[name]
	i := slices.IndexFunc(seats, func(old *seat) bool { return old.Seat == t.Seat })
	if i < 0 && len(seats) >= maxSeats {
		i = slices.Index(seats, slices.MaxFunc(seats, byDoubt))
	}
	if i >= 0 {
		// Its guest's list must lose it too, or that guest would never put it again.
		old := seats[i]
		old.displaced = nil
		old.guest.Forget(old.id)
		if old.guest != c {
			s.displaced = old.guest
		}
	}
	h.names[name] = append(h.names[name], s)
	h.tethers++
	return func() {
		h.remove(name, func(old *seat) bool { return old == s })
		if s.displaced != nil {
			s.displaced.AskAgain()
		}
	}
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

// doubt puts seats that have failed after the others, and those that have no leg last.
func (s *seat) doubt() int {
	if s.guest.Leg() == nil {
		return math.MaxInt
	}
	return s.failures
}

func (s *seat) late(now time.Duration) bool {
	return s.askedAt != 0 && now >= s.askedAt+max(leastLate, 2*s.trip)
}

func (s *seat) gated() bool { return s.Gate != claim.PublicKey{} }

func byDoubt(a, b *seat) int { return cmp.Compare(a.doubt(), b.doubt()) }

// admitted returns the seats that a hello may go to. Those of a replaced claim get nothing.
func (h *herald) admitted(wish *leg.Wish, hello []byte, gates map[claim.PublicKey]bool) (seats []*seat) {
	for _, s := range slices.Backward(h.names[wish.Name]) {
		open, checked := gates[s.Gate]
		if !checked {
			open = s.Admits(wish.Proof, hello)
			gates[s.Gate] = open
		}
		if open && (s.Blinded() || !h.Directory.Outranks(s.block, &s.Claim)) {
			seats = append(seats, s)
		}
	}
	return seats
}

// order puts first the seats of the holder that the wish picks. All heralds
// pick alike, so that the copies of a hello meet again. It returns those that may be asked.
func (h *herald) order(wish *leg.Wish, seats []*seat) []*seat {
	if len(seats) < 2 {
		return seats
	}
	var holders [][4]byte
	for _, s := range seats {
		if s.late(h.loop.Now()) {
			s.judge(false, h.loop.Now())
		}
		lately := !wish.Resumes && s.failures > 0 && h.loop.Now() < s.failedAt+holdFor
		if (wish.Only || !lately && s.guest.Leg() != nil) && !slices.Contains(holders, s.Holder) {
			holders = append(holders, s.Holder)
		}
	}
	slices.SortFunc(holders, func(a, b [4]byte) int { return bytes.Compare(a[:], b[:]) })
	slices.SortStableFunc(seats, byDoubt)
	if len(holders) == 0 {
		return seats
	}
	holder := holders[int(wish.Pick)%len(holders)]
	var picked, others []*seat
	for _, s := range seats {
		if s.Holder == holder && s.guest.Leg() != nil {
			picked = append(picked, s)
		} else if !wish.Only {
			others = append(others, s)
		}
	}
	// A guard that answers with nonsense looks good from here, so a retry takes one of its equals, and later ones any.
	equals := 1
	for equals < len(picked) && (picked[equals].failures == picked[0].failures || wish.Turn%4 == 3) {
		equals++
	}
	first := int(wish.Turn+wish.Turn/4) % equals
	return slices.Concat(picked[first:], picked[:first], others)
}

// knock takes a reader's hello. A stranger to an unlisted block meets just what
// a visitor to an unknown block does.
func (h *herald) knock(end *flow.End, knock *leg.Knock, hello []byte) bool {
	wish, gates := knock.Wish, map[claim.PublicKey]bool{}
	seats := h.admitted(&wish, hello, gates)
	end.Mask(knock.Mask)
	if len(seats) == 0 {
		return h.control(end, &wish, hello)
	}
	h.Note(end, func() Fact { return Fact{Kind: HeraldVisit, Block: seats[0].block} })
	inner := innerGates{}
	passed := slices.DeleteFunc(slices.Clone(seats), func(s *seat) bool { return !inner.pass(s, &wish, hello) })
	if wish.Turn >= troubleAfter {
		h.noteTrouble(&wish, hello, passed)
	}
	var asked []askedSeat
	var tried []*leg.Leg
	var round round
	j := &splice{width: 1, holds: &wish.Name, ended: func() { round.withdraw(h.loop.Now()) }, discreet: slices.ContainsFunc(seats, (*seat).gated), next: func() *subflow {
		for _, s := range h.order(&wish, h.admitted(&wish, hello, gates)) {
			if over := s.guest.Leg(); over != nil && !slices.Contains(tried, over) {
				if !inner.pass(s, &wish, hello) {
					asked = append(asked, askedSeat{s, &subflow{}})
					return h.offerKeyList(s)
				}
				tried, s.askedAt = append(tried, over), cmp.Or(s.askedAt, h.loop.Now())
				round.asked, round.askedAt = s, h.loop.Now()
				header := append(fixed.Append(nil, &leg.Visit{Tether: s.id, Proof: wish.Proof, Inner: wish.Inner, Spare: wish.Spare}), hello...)
				by := &subflow{end: s.guest.Visit(header), judged: func(good bool) { round.judge(s, good, h.loop.Now()) }}
				asked = append(asked, askedSeat{s, by})
				return by
			}
		}
		return nil
	}}
	j.longAway = func() bool { return len(passed) == len(seats) && allLongAway(asked, h.admitted(&wish, hello, gates)) }
	j.toldLongAway = func() { h.noteTrouble(&wish, hello, passed) } // a guard may have forged it, and the reader will seldom retry
	h.join(end, j)
	return true
}

func (s *seat) judge(good bool, now time.Duration) {
	switch {
	case good && s.askedAt != 0:
		s.failures, s.trip = 0, now-s.askedAt
	case good:
		s.failures = 0
	case s.failures == 0 || now >= s.failedAt+holdFor: // sessions that fail together count once
		s.failures, s.failedAt = s.failures+1, now
	}
	s.askedAt = 0
}

// A round judges the seats that one hello goes to. No holder replies to a revoked link, and its guard says what it would
// of an absent one. So a hello that has failed at two seats counts against neither, unless a third replies.
type round struct {
	doubted []*seat
	acquit  func() // the first of them
	asked   *seat  // the last to be given the hello
	askedAt time.Duration
}

// withdraw ends a round. A hello whose reader has left before it was late counts against no seat.
func (r *round) withdraw(now time.Duration) {
	if s := r.asked; s != nil && s.askedAt == r.askedAt && !s.late(now) {
		s.askedAt = 0
	}
}

func (r *round) judge(s *seat, good bool, now time.Duration) {
	switch {
	case good:
		if len(r.doubted) > 1 {
			for _, other := range r.doubted {
				other.judge(false, now)
			}
		}
		r.doubted = nil
		s.judge(true, now)
		return
	case len(r.doubted) > 0:
		r.acquit()
		s.askedAt = 0
	default:
		failures, failedAt := s.failures, s.failedAt
		s.judge(false, now)
		r.acquit = func() {
			if s.failures == failures+1 && s.failedAt == now {
				s.failures, s.failedAt = failures, failedAt
			}
		}
	}
	r.doubted = append(r.doubted, s)
}
