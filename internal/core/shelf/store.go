package shelf

import (
	"cmp"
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

// StoreConfig connects a Store to its door.
type StoreConfig struct {
	Self func() claim.Address
	Draw func() channel.Peer // gives a random door, or zeros
	Call Call                // to other doors
	// UplinkKbit gives the rate of the router's line. If nil, the shelf knows no limit.
	UplinkKbit func() int
}

// Store is a door's shelf.
type Store struct {
	StoreConfig
	loop *sched.Loop

	closed                 bool
	pieces                 map[Name]*stored
	spent                  spent
	ages                   []*stored // the first to expire first
	bytes                  int
	waiting                map[Name][]*sched.Task // gets of pieces that are not here
	copying                map[Name]bool
	gets, copies, arrivals places
	brought                tally // of bytes
	task                   sched.Task

	spentUntil time.Duration // the shelf's share of the uplink
	pacing     sched.Task
}

type stored struct {
	name   Name
	bytes  []byte
	secret secret
	source int
	until  time.Duration
}

// NewStore returns an empty shelf.
func NewStore(loop *sched.Loop, config StoreConfig) *Store {
	s := &Store{StoreConfig: config, loop: loop, pieces: map[Name]*stored{}, waiting: map[Name][]*sched.Task{}, copying: map[Name]bool{}}
	s.task.Run, s.pacing.Run = s.expire, s.pace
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
		s.drop(slices.IndexFunc(s.ages, func(piece *stored) bool { return piece.source == source }))
	}
	if len(s.ages) > 0 {
		s.loop.At(&s.task, s.ages[0].until)
	}
}

func (s *Store) drop(at int) {
	old := s.ages[at]
	s.count(old.source, -max(len(old.bytes), leastCost))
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
		door := s.Draw()
		c.Send(fixed.Append(nil, &door))
		return false
	case !ok || s.closed:
		return false
	case r.Kind == kindGet:
		s.get(c, r.Place)
	case r.Kind == kindCopy:
		s.copy(c, &r)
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

// get sends a piece, and has it copied here if need be.
func (s *Store) get(c *channel.Channel, p Place) {
	s.honour(c, p, s.Self(), func(piece *stored, _ func()) {
		c.Send(piece.secret.mark())
		send(c, piece.bytes, p.Bulk)
	})
	if s.pieces[p.Name] != nil || p.From == (claim.Address{}) || s.copying[p.Name] {
		return
	}
	r := request{Kind: kindCopy, Place: Place{Name: p.Name, Bulk: p.Bulk, Ticket: p.Ticket}, To: s.Self()}
	asked := s.Call(channel.Peer{Address: p.From}, fixed.Append(nil, &r))
	if asked == nil {
		return
	}
	s.copying[p.Name] = true
	at := &place{source: sourceOf(c.End), end: asked.End}
	at.task = follow(s.loop, asked.End, func() bool { return false }, func() {
		s.copies.leave(at)
		delete(s.copying, p.Name)
		s.wake(p.Name)
	})
	s.copies.take(at, maxArrivals)
}

// copy puts a piece at the door that a ticket is for, and then ends the request.
func (s *Store) copy(c *channel.Channel, r *request) {
	s.honour(c, r.Place, r.To, func(piece *stored, end func()) {
		put := request{
			Kind: kindPut, Place: Place{Name: r.Name, Bulk: r.Bulk}, Size: uint32(len(piece.bytes)), Secret: piece.secret,
			Mask: claim.Derive(piece.secret, "wick shelf copy 1", r.Ticket.Tag[:]), LifeMS: uint32(max(0, piece.until-s.loop.Now()).Milliseconds()),
		}
		if to := s.Call(channel.Peer{Address: r.To}, fixed.Append(nil, &put)); to != nil {
			upload(s.loop, to, &put, slices.Clone(piece.bytes), func(bool) { end() })
		} else {
			end()
		}
	})
}

// honour calls give in its turn, if the ticket is for that door and unspent. It waits for a piece that is not here, since its order may have overtaken it.
func (s *Store) honour(c *channel.Channel, p Place, door claim.Address, give func(piece *stored, end func())) {
	at, found := &place{source: sourceOf(c.End), end: c.End}, false
	end := func() {
		c.End.Close()
		s.loop.Wake(at.task)
	}
	at.task = follow(s.loop, c.End, func() bool {
		piece := s.pieces[p.Name]
		switch {
		case found:
			return false
		case piece == nil:
			return p.From != claim.Address{} && !s.copying[p.Name]
		case !piece.secret.issued(p.Ticket, door):
			return true
		}
		found, at.give = true, func() int {
			if !s.spent.spend(s.loop.Now(), p.Ticket) {
				end()
				return 0
			}
			give(piece, end)
			return len(piece.bytes)
		}
		s.pace()
		return false
	}, func() {
		s.gets.leave(at)
		s.waiting[p.Name] = slices.DeleteFunc(s.waiting[p.Name], func(other *sched.Task) bool { return other == at.task })
		if len(s.waiting[p.Name]) == 0 {
			delete(s.waiting, p.Name)
		}
	})
	s.gets.take(at, maxGets)
	if s.pieces[p.Name] == nil {
		s.waiting[p.Name] = append(s.waiting[p.Name], at.task)
	}
}

// put replies at once, since the guard holds the bytes back until then, and again once it has the piece.
func (s *Store) put(c *channel.Channel, r *request) {
	c.Send(nil)
	piece, got := make([]byte, r.Size), 0
	until := s.loop.Now() + min(time.Duration(r.LifeMS)*time.Millisecond, Life)
	s.take(&stored{name: r.Name, secret: r.Secret, source: sourceOf(c.End), until: until}, c.End, func() ([]byte, error) {
		got += c.End.Read(piece[got:])
		if got < len(piece) {
			return nil, nil
		}
		crypt(r.Mask, piece)
		return r.Name.check(r.Secret.mark(), piece)
	}, func(whole bool) {
		if whole {
			c.Send(nil)
		}
	})
}

// take keeps a piece once receive gives its bytes.
func (s *Store) take(piece *stored, end *flow.End, receive func() ([]byte, error), ended func(whole bool)) {
	at := &place{source: piece.source, end: end}
	at.task = follow(s.loop, end, func() bool {
		var err error
		piece.bytes, err = receive()
		return piece.bytes != nil || err != nil
	}, func() {
		s.arrivals.leave(at)
		if piece.bytes != nil && s.pieces[piece.name] == nil {
			s.keep(piece)
		}
		s.wake(piece.name)
		ended(piece.bytes != nil)
	})
	s.arrivals.take(at, maxArrivals)
}

func (s *Store) keep(piece *stored) {
	s.pieces[piece.name] = piece
	s.count(piece.source, max(len(piece.bytes), leastCost))
	at, _ := slices.BinarySearchFunc(s.ages, piece.until+1, func(other *stored, until time.Duration) int { return cmp.Compare(other.until, until) })
	s.ages = slices.Insert(s.ages, at, piece)
	s.expire()
}

func (s *Store) wake(name Name) {
	for _, task := range s.waiting[name] {
		s.loop.Wake(task)
	}
}
