package depot

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A piece leaves readTime after it was asked of the disk, and no sooner. Otherwise a reader could time
	// whether the system had it in memory, and so whether another had read it. That holds one flow to 35 Mbit/s.
	readTime = 15 * time.Millisecond
	// After mostReadTime the piece counts as lost.
	mostReadTime = 2 * time.Second
	// maxReading bounds the pieces that are in memory for that, to 16 MiB.
	maxReading = 256
)

// Outlet is a guard's way to a reader.
type Outlet interface {
	Room() int
	// Write may overwrite data.
	Write(data []byte)
	// Announce and Expect are as for a flow.End.
	Announce(flow.Size)
	Expect(n uint64)
}

// Expander passes a holder's records on, with a piece in the place of each order. An order that it cannot obey
// closes the flow, and the reader resumes. So does one from a holder that has hung up, which may have shut the reader out.
type Expander struct {
	// Herald is the one that the outlet leads to, or zeros. Orders for the pieces of its copy are passed on.
	Herald claim.Address

	store *Store
	task  *sched.Task // its user's

	left    int    // of the record that is passing
	halfway bool   // through its length, so that left lacks the low byte
	ordered bool   // an order is next
	held    []byte // bytes that have been read past the start of an order
	fetch   *fetch
	rest    int // of an answer whose size an order has told
}

// fetch is an order whose piece is being read. It keeps its place among maxReading until both the disk and the clock are done.
type fetch struct {
	Order
	piece     *stored
	orderedAt time.Duration
	dueAt     time.Duration // 0 while it waits for a place
	read      bool
	ended     bool // the piece is to leave, or is lost
	sealed    []byte
	task      sched.Task
}

// Expander returns one for a flow. It wakes a task when Pass may get further.
func (s *Store) Expander(task *sched.Task) *Expander { return &Expander{store: s, task: task} }

// Pass moves bytes as far as there is room. The buffer is for its own use.
func (x *Expander) Pass(from *flow.End, to Outlet, buffer []byte) {
	for {
		switch {
		case (x.ordered || x.fetch != nil) && from.Closed(), x.fetch != nil && x.fetch.ended && x.fetch.sealed == nil:
			from.Close()
			return
		case x.fetch != nil && !x.fetch.ended:
			return
		case x.fetch != nil:
			x.expand(to, buffer)
		case len(x.held)+from.Buffered() == 0, x.ordered && (to.Room() == 0 || len(x.held)+from.Buffered() < lengthSize+orderSize):
			return
		case x.ordered:
			x.obey(from, to, buffer)
		case !x.copy(from, to, buffer[:min(len(buffer), to.Room())]):
			return
		}
	}
}

func (x *Expander) read(from *flow.End, into []byte) []byte {
	n := copy(into, x.held)
	x.held = x.held[n:]
	return into[:n+from.Read(into[n:])]
}

// copy passes on what has come, up to the next order. It reports whether it had room for any.
func (x *Expander) copy(from *flow.End, to Outlet, buffer []byte) bool {
	data, n := x.read(from, buffer), 0
	for n < len(data) && !x.ordered {
		switch next := int(data[n]); {
		case x.halfway:
			n, x.left, x.halfway = n+1, x.left+next, false
		case x.left > 0:
			passing := min(x.left, len(data)-n)
			n, x.left = n+passing, x.left-passing
		case next<<8 >= orderFlag:
			x.ordered, x.held = true, slices.Concat(data[n:], x.held)
		default:
			n, x.left, x.halfway = n+1, next<<8, true
		}
	}
	if n > 0 {
		if x.rest <= 0 {
			to.Announce(from.Size())
		}
		x.write(to, buffer[:n])
	}
	return len(data) > 0
}

func (x *Expander) write(to Outlet, data []byte) {
	x.rest = max(x.rest-len(data), 0)
	to.Write(data)
}

// obey reads an order, and passes it on or starts to fetch its piece.
func (x *Expander) obey(from *flow.End, to Outlet, buffer []byte) {
	s := x.store
	f := &fetch{orderedAt: s.loop.Now()}
	fixed.Cut(x.read(from, buffer[:lengthSize+orderSize])[lengthSize:], &f.Order)
	x.ordered, x.fetch, f.piece = false, f, s.pieces[f.Slot]
	if f.ended = f.piece == nil || !validFiller(f.Filler); f.ended {
		return
	}
	if at, found := f.piece.copyAt(x.Herald); found {
		f.Slot, x.fetch, x.rest = at, nil, 0
		to.Expect(0)
		to.Write(f.record())
		return
	}
	f.task.Run = func() {
		if !f.ended && f.advance(s) {
			f.ended = true
			s.loop.Wake(x.task)
		}
	}
	s.loop.Wake(&f.task)
}

// advance reports whether the fetch has ended, and otherwise sets its alarm.
func (f *fetch) advance(s *Store) bool {
	now := s.loop.Now()
	if f.dueAt == 0 && s.reading < maxReading {
		s.reading++
		f.dueAt = now + readTime
		s.read(f.piece, func(sealed []byte) {
			if f.ended {
				s.reading--
				return
			}
			f.read, f.sealed = true, sealed
			s.loop.Wake(&f.task)
		})
	}
	switch givenUpAt := f.orderedAt + mostReadTime; {
	case f.read && now < f.dueAt:
		s.loop.At(&f.task, f.dueAt)
	case f.read, now >= givenUpAt:
		if f.read {
			s.reading--
		}
		if f.sealed == nil {
			f.piece.lose()
		}
		s.loop.At(&f.task, sched.Never)
		return true
	case f.dueAt == 0:
		s.loop.At(&f.task, now+readTime)
	default:
		s.loop.At(&f.task, givenUpAt)
	}
	return false
}

// expand writes a whole piece. What that takes beyond the outlet's room is then counted in the router's queues.
func (x *Expander) expand(to Outlet, buffer []byte) {
	f := x.fetch
	x.fetch, x.rest = nil, int(min(f.Rest, 1<<30))
	to.Expect(uint64(x.rest))
	x.store.Given++
	mask := f.Mask.stream()
	send := func(record []byte) {
		masked := binary.BigEndian.AppendUint16(buffer[:0], uint16(len(record)))[:lengthSize+len(record)]
		mask.XORKeyStream(masked[lengthSize:], record)
		x.write(to, masked)
	}
	last := (len(f.sealed) - 1) / recordSize * recordSize
	for record := range slices.Chunk(f.sealed[:last], recordSize) {
		send(record)
	}
	var zeros [recordSize + LeastFiller]byte
	for owed := int(f.Filler); owed > 0; owed -= lengthSize + nextFiller(owed) {
		send(zeros[:nextFiller(owed)])
	}
	send(f.sealed[last:])
}
