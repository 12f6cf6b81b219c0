package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// What visitors may cost a holder, in bytes of memory.
const (
	// Above evictAbove, visitors that have stalled are evicted.
	evictAbove = 64 << 20
	// At memoryLimit none is admitted, and above it none has any grace. One
	// entrance's share of it must exceed evictAbove, or its stalled visitors would stay.
	memoryLimit = 88 << 20
	// The oldest idle visitors, up to this cost, outlast any flood.
	spared = 16 << 20

	stateCost    = 2 << 10   // a stream, and each of its attachments
	programCost  = 32 << 10  // goroutines and a socket; as much again behind a full queue
	datagramCost = 128 << 10 // buffers for the largest datagram, both ways
)

const (
	// An entrance gets at most this many times what is left, of memory and of openings.
	shareGain = 4

	// Openings are visitors' first pages on their way. With more than the line
	// carries in a few seconds, it would carry the start of every page and the end of none.
	leastOpenings = 6 << 20
	pageSize      = 80 << 10
	likelyPage    = pageSize / 2
	// A page counts for less and less, since its reader may have left, and not at
	// all after openingTime. A request counts as a likelyPage for answerTime.
	openingTime = 10 * time.Second
	answerTime  = 100 * time.Millisecond

	// A visitor has stalled once it is grace behind slowestRate, in bytes a second.
	slowestRate = 4 << 10
	grace       = 3 * time.Second
	// When memory is short and nobody has stalled for longer, a round trip must do.
	leastGrace = time.Second

	// The lobby's room, in all and for one entrance.
	maxWaiting     = 4096
	maxWaitingEach = 512

	reviewGap = 50 * time.Millisecond
)

// entrance is all that a holder knows of where a reader comes from.
type entrance struct{ block, herald claim.Address }

// visitor is the holder's half of a stream.
type visitor struct {
	entrance          entrance
	entered, admitted time.Duration
	paidTo            time.Duration // how long its progress would have taken at slowestRate
	earned            int           // bytes moved since it last fell behind that rate
	cramped           bool          // the program has more to write than was taken
	asked             uint64        // offset at which an ack was last asked for
	evicted           bool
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
	carried  peak
	newest   bool      // the end of the lobby that goes next
	parting  []parting // oldest first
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

// peak is the most bytes that visitors have lately taken in one openingTime.
type peak struct {
	best, sum int
	since     time.Duration
}

func (p *peak) add(now time.Duration, n int) {
	if now >= p.since+openingTime {
		p.best, p.sum, p.since = p.best-p.best/64, 0, now
	}
	p.sum = min(p.sum+n, memoryLimit)
	p.best = max(p.best, p.sum)
}

func (h *host) reviewSoon() { h.loop.By(&h.task, h.reviewed+reviewGap) }

// enter puts a new stream in the lobby.
func (h *host) enter(s *Stream, e entrance) {
	s.entrance, s.entered, s.paidTo = e, h.loop.Now(), h.loop.Now()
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
			s.finish(ErrUnreachable)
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
		h.openings.add(e, likelyPage)
		s.m.Accept(s)
	}
	return true
}

func (h *host) maxOpenings() int { return max(leastOpenings, h.carried.best/4) }

func (h *host) hasRoom(e entrance) bool {
	return h.cost.allows(e, memoryLimit) && h.openings.allows(e, h.maxOpenings())
}

func (s *Stream) admissible() bool {
	return !s.announced && s.err == nil && len(s.attachments) > 0 && (s.established || s.earlyStamp != 0)
}

// LobbyWait returns how long the oldest stream in the lobby has waited.
func (m *Manager) LobbyWait() time.Duration {
	if i := slices.IndexFunc(m.host.visitors, (*Stream).admissible); i >= 0 {
		return m.Loop.Now() - m.host.visitors[i].entered
	}
	return 0
}

func (h *host) review() {
	h.reviewed = h.loop.Now()
	h.evictStalled()
	h.part()
	h.visitors = slices.DeleteFunc(h.visitors, (*Stream).gone)

	var lobby []*Stream
	share := h.maxOpenings()*shareGain/(shareGain+1) + 1
	h.cost, h.openings, h.stalled = tally{}, tally{}, 0
	for _, s := range h.visitors {
		h.cost.add(s.entrance, s.cost())
		// An entrance that has overshot its share must not use up the others'.
		h.openings.add(s.entrance, min(s.opening(), share-h.openings.each[s.entrance]))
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
		// Oldest first would make every page late in an overload, and newest first would bury some.
		next := lobby[0]
		if h.newest {
			next, lobby = lobby[len(lobby)-1], lobby[:len(lobby)-1]
		} else {
			lobby = lobby[1:]
		}
		if h.admit(next) {
			h.newest = !h.newest
			h.loop.Wake(&next.task)
		}
	}
}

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

// opening returns what a visitor counts for among the openings.
func (s *Stream) opening() int {
	age := s.m.Loop.Now() - s.admitted
	switch {
	case !s.announced || s.err != nil || age >= openingTime:
		return 0
	case s.written() == 0 && s.received > 0 && age < answerTime:
		return likelyPage
	}
	unacked := min(s.written(), pageSize) - min(s.acked, pageSize)
	return int(time.Duration(unacked) * (openingTime - age) / openingTime)
}

// wantsAck reports whether the holder is held up by fewer bytes than a reader
// acknowledges unasked.
func (s *Stream) wantsAck() bool {
	return s.cramped && s.room(&s.out) <= 0 || s.opening() > 0 && s.m.host.openings.total > leastOpenings/4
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
