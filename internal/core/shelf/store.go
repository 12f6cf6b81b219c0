package shelf

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door keeps this much in memory. Each counts as leastCost at least.
	maxStored, leastCost = 32 << 20, 4 << 10
	// These bound the pieces that are being asked for, and those that are arriving.
	maxGets, maxArrivals = 512, 64
	// transferWithin is how long a flow with a piece is kept open.
	transferWithin = 15 * time.Second
)

// Store is a door's shelf.
type Store struct {
	loop *sched.Loop
	draw func() channel.Peer
	call Call // to other doors

	closed         bool
	pieces         map[Name][]byte
	ages           []stored // oldest first
	bytes          int
	waiting        map[Name][]*sched.Task // gets of pieces that are not here
	copying        map[Name]bool
	gets, arrivals places
	brought        tally // of bytes
	task           sched.Task
}

type stored struct {
	name   Name
	source int
	until  time.Duration
}

// NewStore returns an empty shelf. Draw gives a random door, or zeros.
func NewStore(loop *sched.Loop, draw func() channel.Peer, call Call) *Store {
	s := &Store{loop: loop, draw: draw, call: call, pieces: map[Name][]byte{}, waiting: map[Name][]*sched.Task{}, copying: map[Name]bool{}}
	s.task.Run = s.expire
	return s
}

// SetOpen says whether the shelf keeps anything.
func (s *Store) SetOpen(open bool) {
	s.closed = !open
	s.expire()
}

// Bytes returns how much the shelf holds.
func (s *Store) Bytes() int { return s.bytes }

func (s *Store) expire() {
	for len(s.ages) > 0 && (s.closed || s.loop.Now() >= s.ages[0].until) {
		s.drop(0)
	}
	for s.bytes > maxStored {
		source := s.brought.greediest()
		s.drop(slices.IndexFunc(s.ages, func(piece stored) bool { return piece.source == source }))
	}
	if len(s.ages) > 0 {
		s.loop.At(&s.task, s.ages[0].until)
	}
}

func (s *Store) drop(at int) {
	old := s.ages[at]
	s.count(old.source, -max(len(s.pieces[old.name]), leastCost))
	delete(s.pieces, old.name)
	s.ages = slices.Delete(s.ages, at, at+1)
}

func (s *Store) count(source, bytes int) {
	s.bytes += bytes
	s.brought[source] += bytes
}

// Serve answers a request, and reports whether its flow goes on.
func (s *Store) Serve(c *channel.Channel, hello []byte) bool {
	var r request
	_, ok := fixed.Cut(hello, &r)
	switch {
	case ok && r.Kind == kindDraw: // also if it keeps nothing: its guests have nobody else to ask
		door := s.draw()
		c.Send(fixed.Append(nil, &door))
		return false
	case !ok || s.closed:
		return false
	case r.Kind == kindGet:
		s.get(c, r.Place)
	case r.Kind == kindPut && r.Size <= MaxPiece:
		s.put(c, &r)
	default:
		return false
	}
	return true
}

// follow runs step whenever a flow has news, until it reports the end or the time is up. It then calls ended, and closes the flow.
func follow(loop *sched.Loop, end *flow.End, step func() (over bool), ended func()) *sched.Task {
	task, until := &sched.Task{}, loop.Now()+transferWithin
	task.Run = func() {
		if over := step(); !over && !end.Closed() && loop.Now() < until {
			loop.At(task, until)
			return
		}
		task.Run = func() {} // it may have been woken again
		loop.At(task, sched.Never)
		ended()
		end.Close()
	}
	end.Watch(task)
	return task
}

// get sends a piece, and waits for one that is not here: its order may have overtaken it.
func (s *Store) get(c *channel.Channel, p Place) {
	at, sent := &place{source: sourceOf(c.End), end: c.End}, false
	at.task = follow(s.loop, c.End, func() bool {
		if piece, here := s.pieces[p.Name]; here && !sent {
			sent = true
			c.Send(nil)
			send(c, piece, p.Bulk)
		}
		return !sent && p.From != claim.Address{} && !s.copying[p.Name]
	}, func() {
		s.gets.leave(at)
		s.waiting[p.Name] = slices.DeleteFunc(s.waiting[p.Name], func(other *sched.Task) bool { return other == at.task })
		if len(s.waiting[p.Name]) == 0 {
			delete(s.waiting, p.Name)
		}
	})
	s.gets.take(at, maxGets)
	if _, here := s.pieces[p.Name]; here {
		return
	}
	s.waiting[p.Name] = append(s.waiting[p.Name], at.task)
	if p.From == (claim.Address{}) || s.copying[p.Name] {
		return
	}
	if f := Get(Order{Door: channel.Peer{Address: p.From}, Place: Place{Name: p.Name, Bulk: p.Bulk}}, s.call); f != nil {
		s.copying[p.Name] = true
		s.take(p.Name, at.source, f.End(), f.receive, func(bool) { delete(s.copying, p.Name) })
	}
}

// put replies at once, since the guard holds the bytes back until then, and again once it has the piece.
func (s *Store) put(c *channel.Channel, r *request) {
	c.Send(nil)
	piece, got := make([]byte, r.Size), 0
	s.take(r.Name, sourceOf(c.End), c.End, func() ([]byte, error) {
		got += c.End.Read(piece[got:])
		if got < len(piece) {
			return nil, nil
		}
		crypt(r.Mask, piece)
		return r.Name.check(piece)
	}, func(whole bool) {
		if whole {
			c.Send(nil)
		}
	})
}

// take keeps a piece once receive gives it.
func (s *Store) take(name Name, source int, end *flow.End, receive func() ([]byte, error), ended func(whole bool)) {
	var piece []byte
	at := &place{source: source, end: end}
	at.task = follow(s.loop, end, func() bool {
		var err error
		piece, err = receive()
		return piece != nil || err != nil
	}, func() {
		s.arrivals.leave(at)
		if _, here := s.pieces[name]; piece != nil && !here {
			s.pieces[name] = slices.Clone(piece)
			s.count(source, max(len(piece), leastCost))
			s.ages = append(s.ages, stored{name, source, s.loop.Now() + Life})
			s.expire()
		}
		for _, task := range s.waiting[name] {
			s.loop.Wake(task)
		}
		ended(piece != nil)
	})
	s.arrivals.take(at, maxArrivals)
}
