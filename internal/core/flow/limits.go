package flow

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// The limits count memory, and not bytes: a queue of one byte can hold a whole chunk.
const (
	// maxHeld bounds what one friend can have waiting here.
	maxHeld = 24 << 20
	// maxBacklog bounds what waits here from all friends together, and also what waits
	// for all friends, which local Ends and the last words of closed flows add to.
	maxBacklog = 32 << 20
	// A link with less than fewBytes does not make the router add up all the others.
	fewBytes = 256 << 10
	// maxPorts bounds the flows on all links together. One that passes through takes about 500 bytes.
	// One that sleeps counts two thirds, since its bed stays when it is woken.
	maxPorts = 1 << 17
)

// recount tells p's links of a change in its queue's memory, and returns that change.
func (p *port) recount() int {
	change := p.queue.Memory() - int(p.memory)
	if change == 0 {
		return 0
	}
	p.memory += int32(change)
	if to := p.link; to != nil {
		to.backlog += change
	}
	if from := p.other.link; from != nil {
		from.held += change
	}
	return change
}

// A direction picks the bytes that wait here from a link's friend, or those that wait for it.
type direction bool

const fromFriend, toFriend direction = true, false

func (d direction) total(l *link) int {
	if d == fromFriend {
		return l.held
	}
	return l.backlog
}

// side returns the port that queues those bytes of p's flow.
func (d direction) side(p *port) *port {
	if d == fromFriend {
		return p.other
	}
	return p
}

// limitMemory follows the growth of p's queue.
func (s *Switch) limitMemory(p *port) {
	s.limitBytes(p.other.link, fromFriend, maxHeld)
	s.limitBytes(p.link, toFriend, maxBacklog)
}

// limitBytes keeps a link that has grown within its limit, and the router within maxBacklog.
// The link with most pays for that, so that no friend's flood breaks the flows of a calm one.
func (s *Switch) limitBytes(grown *link, d direction, limit int) {
	if grown == nil || d.total(grown) < fewBytes {
		return
	}
	if d.total(grown) > limit {
		s.shedBytes(grown, d, limit*7/8)
	}
	if fullest, sum := s.fullest(d.total); sum > maxBacklog {
		s.shedBytes(fullest, d, d.total(fullest)*7/8)
	}
}

func (s *Switch) fullest(load func(*link) int) (fullest *link, sum int) {
	for _, l := range s.links {
		if l == nil {
			continue
		}
		sum += load(l)
		if fullest == nil || load(l) > load(fullest) {
			fullest = l
		}
	}
	return fullest, sum
}

// shedBytes brings a link's total down. It drops the last words of closed flows, and then
// breaks the flows that add the most. Their sessions resume.
func (s *Switch) shedBytes(l *link, d direction, to int) {
	blame := func(p *port) int32 {
		if d.side(p).closed {
			return maxBacklog
		}
		return d.side(p).memory
	}
	var ports []*port // few of a busy link's
	for _, p := range l.ports {
		if d.side(p).memory > 0 {
			ports = append(ports, p)
		}
	}
	slices.SortFunc(ports, func(a, b *port) int { return cmp.Or(cmp.Compare(blame(b), blame(a)), cmp.Compare(a.label, b.label)) })
	for _, p := range ports {
		if d.total(l) <= to {
			return
		}
		s.discard(d.side(p))
		s.abort(p)
	}
}

// limitFlows makes room in a full router at the cost of the link with the most flows, and
// there of the doors with the most, so that a flood pushes out only itself. Among one door's,
// those that have rested longest go: they are spare legs, and not sessions.
func (s *Switch) limitFlows() {
	if asleep := len(s.dormitory.beds) - len(s.dormitory.free); s.flows-asleep/3 <= maxPorts {
		return
	}
	l, _ := s.fullest((*link).count)
	type candidate struct {
		label    Label
		address  claim.Address
		lastSent time.Duration
		place    int64 // among its door's, and then among all
	}
	all := make([]candidate, 0, l.count())
	for label, p := range l.ports {
		all = append(all, candidate{label, p.flow.address, max(p.lastSent, p.other.lastSent), 0})
	}
	for label, index := range l.asleep {
		f := &s.dormitory.beds[index]
		all = append(all, candidate{label, f.address, max(f.sides[0].lastSent, f.sides[1].lastSent), 0})
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.lastSent, a.lastSent), cmp.Compare(a.label, b.label))
	})
	seen := map[claim.Address]int64{}
	for i := range all {
		seen[all[i].address]++
		all[i].place = seen[all[i].address]<<32 + int64(i)
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(a.place, b.place) })
	for _, c := range all[len(all)*7/8:] {
		if p := s.find(l, c.label); p != nil {
			s.discard(p.other)
			s.abort(p)
		}
	}
}
