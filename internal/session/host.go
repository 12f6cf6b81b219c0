package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/sched"
)

// What visitors may cost a holder, in bytes of memory.
const (
	// Above evictAbove, visitors that have stalled are evicted.
	evictAbove = 68 << 20
	// At memoryLimit none is admitted, and above it none has any grace.
	memoryLimit = 96 << 20
	// The oldest idle visitors, up to this cost, outlast any flood.
	spared = 16 << 20

	stateCost    = 2 << 10   // a stream, and each of its attachments
	programCost  = 32 << 10  // goroutines and a socket; as much again behind a full queue
	datagramCost = 128 << 10 // buffers for the largest datagram, both ways
)

const (
	// An entrance gets at most this many times what is left, of memory and of openings.
	shareGain = 4

	// A visitor is an opening until it has its first page. With more of them, the
	// line would carry the start of every page, and the end of none.
	maxOpenings = 128
	pageSize    = 80 << 10
	// An opening ends after this long at the latest, or after answerTime with no answer.
	openingTime = 5 * time.Second
	answerTime  = 250 * time.Millisecond

	// A visitor has stalled once it is grace behind slowestRate, in bytes a second.
	slowestRate = 4 << 10
	grace       = 3 * time.Second
	// When memory is short and nobody has stalled for longer, a round trip must do.
	leastGrace = time.Second

	// The lobby's room, in all and for one entrance.
	maxWaiting     = 4096
	maxWaitingEach = 512
	// The newest in the lobby go first, since the oldest may have been given up.
	// One in this many is the oldest, so that none waits for ever.
	oldestEvery = 4

	reviewGap = 50 * time.Millisecond
)

// entrance is all that a holder knows of where a reader comes from.
type entrance struct{ block, herald claim.Address }

// visitor is the holder's half of a stream.
type visitor struct {
	entrance entrance
	admitted time.Duration
	paidTo   time.Duration // how long its progress would have taken at slowestRate
	earned   int           // bytes moved since it last fell behind that rate
	cramped  bool          // the program has more to write than was taken
	asked    uint64        // offset at which an ack was last asked for
	evicted  bool
}

// host decides which visitors the holder's programs serve. A stream waits in
// the lobby, where it costs next to nothing, until there is memory for it.
type host struct {
	loop     *sched.Loop
	visitors []*Stream // oldest first
	waiting  tally     // streams in the lobby
	cost     tally     // as of the last review, and admissions since
	openings tally     // likewise
	bytes    int       // in visitors' queues
	stalled  int       // those of them that stalled visitors held at the last review
	turn     int
	reviewed time.Duration
	task     sched.Task
}

// tally is a sum by entrance.
type tally struct {
	total int
	each  map[entrance]int
}

func (t *tally) add(e entrance, n int) {
	if t.each == nil {
		t.each = map[entrance]int{}
	}
	t.total += n
	if t.each[e] += n; t.each[e] == 0 {
		delete(t.each, e)
	}
}

func (t *tally) allows(e entrance, limit int) bool { return t.each[e] < shareGain*(limit-t.total) }

func (h *host) reviewSoon() { h.loop.By(&h.task, h.reviewed+reviewGap) }

// enter puts a new stream in the lobby.
func (h *host) enter(s *Stream, e entrance) {
	s.entrance, s.paidTo = e, h.loop.Now()
	h.visitors = append(h.visitors, s)
	h.waiting.add(e, 1)
	h.reviewSoon()
}

// lobbyHasRoom makes room, if need be, at the cost of a hello that nobody followed up.
func (h *host) lobbyHasRoom(e entrance) bool {
	if h.waiting.each[e] < min(maxWaitingEach, maxWaiting-h.waiting.total) {
		return true
	}
	for _, s := range h.visitors {
		if s.entrance == e && s.err == nil && !s.announced && !s.established && h.loop.Now()-s.heard >= grace {
			s.evict()
			return true
		}
	}
	return false
}

// admit gives the holder's program a stream once it cannot be a replay (its hello
// was fresh, or its reader has used the keys of this handshake), if there is room.
func (h *host) admit(s *Stream) bool {
	ping, e := s.service.Kind == Ping, s.entrance
	if !s.admissible() || !ping && !h.hasRoom(e) {
		return false
	}
	s.announced, s.admitted, s.paidTo = true, h.loop.Now(), h.loop.Now()
	h.waiting.add(e, -1)
	h.reviewSoon()
	if ping {
		s.Close()
	} else {
		h.cost.add(e, programCost+pageSize)
		h.openings.add(e, 1)
		s.m.Accept(s)
	}
	return true
}

func (h *host) hasRoom(e entrance) bool {
	return h.cost.allows(e, memoryLimit) && h.openings.allows(e, maxOpenings)
}

func (s *Stream) admissible() bool {
	return !s.announced && s.err == nil && len(s.attachments) > 0 && (s.established || s.earlyStamp != 0)
}

func (h *host) review() {
	h.reviewed = h.loop.Now()
	h.evictStalled()
	h.visitors = slices.DeleteFunc(h.visitors, (*Stream).gone)

	var lobby []*Stream
	h.cost, h.openings, h.stalled = tally{}, tally{}, 0
	for _, s := range h.visitors {
		h.cost.add(s.entrance, s.cost())
		if s.opening() {
			h.openings.add(s.entrance, 1)
		}
		if s.lag() >= grace {
			h.stalled += s.in.Len() + s.out.Len()
		}
		if s.admissible() {
			lobby = append(lobby, s)
		}
	}
	if len(lobby) > 0 || h.cost.total > evictAbove || h.bytes >= freeBuffer {
		h.reviewSoon()
	}
	for len(lobby) > 0 {
		next := lobby[0]
		if h.turn%oldestEvery == 0 {
			lobby = lobby[1:]
		} else {
			next, lobby = lobby[len(lobby)-1], lobby[:len(lobby)-1]
		}
		if h.admit(next) {
			h.turn++
			h.loop.Wake(&next.task)
		}
	}
}

// evictStalled frees memory at the entrances that have more than their share,
// starting with the visitors that have held most for longest.
func (h *host) evictStalled() {
	var others []*Stream
	var shares tally
	safe := 0
	for _, s := range h.visitors {
		switch {
		case s.gone():
		case s.idle() && safe+s.cost() <= spared:
			safe, s.paidTo = safe+s.cost(), h.loop.Now()
		default:
			others = append(others, s)
			shares.add(s.entrance, s.cost())
		}
	}
	if safe+shares.total <= evictAbove {
		return
	}
	waste := func(s *Stream) int64 { return int64(s.cost()) * s.lag().Milliseconds() }
	slices.SortStableFunc(others, func(a, b *Stream) int { return cmp.Compare(waste(b), waste(a)) })
	for _, s := range others {
		total := safe + shares.total
		if total <= evictAbove {
			return
		}
		if (s.lag() >= leastGrace || total > memoryLimit) && shares.each[s.entrance] >= shares.total/len(shares.each) {
			shares.add(s.entrance, -s.cost())
			s.evict()
		}
	}
}

func (s *Stream) evict() {
	s.evicted = true
	s.stopReading()
	s.leave(recordReset, ErrReset)
	s.m.Loop.Wake(&s.task)
}

// Evicted reports whether the holder has broken off this stream for want of
// memory. Its program must then let go of all that it keeps for it.
func (s *Stream) Evicted() bool { return s.evicted }

// gone is later than finished: a reader can finish a stream at will, and leave
// its program stuck.
func (s *Stream) gone() bool { return s.err != nil && s.closed }

func (s *Stream) idle() bool {
	return s.announced && !s.closed && s.err == nil && !s.cramped && s.in.Len()+s.out.Len() <= leastBuffer
}

// cost estimates the memory that a visitor takes, here and in the daemon.
func (s *Stream) cost() int {
	cost := stateCost + s.in.Len() + s.out.Len()
	for _, a := range s.attachments {
		cost += stateCost + a.channel.End.Unsent()
	}
	if s.announced && !s.closed {
		cost += programCost
		if s.cramped || s.in.Len() > 0 {
			cost += programCost
		}
		if s.service.Kind == UDP {
			cost += datagramCost
		}
	}
	return cost
}

func (s *Stream) opening() bool {
	age := s.m.Loop.Now() - s.admitted
	switch {
	case !s.announced || s.err != nil:
		return false
	case s.written() == 0:
		return s.received > 0 && age < answerTime
	}
	return s.acked < min(s.written(), pageSize) && age < openingTime
}

// lag is how far a visitor is behind slowestRate.
func (s *Stream) lag() time.Duration { return s.m.Loop.Now() - s.paidTo }

// moved credits a visitor with bytes that its reader or its program has taken.
// They are counted, so that a trickle does not pass for progress.
func (s *Stream) moved(n int) {
	now := s.m.Loop.Now()
	s.paidTo = min(now, max(s.paidTo, now-2*grace)+time.Duration(n)*time.Second/slowestRate)
	if s.lag() >= grace {
		s.earned = 0
	} else if max(s.acked, s.received) > pageSize {
		s.earned = min(s.earned+n, maxUnread)
	}
}
