package flow

import (
	"math"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

const (
	// The first window is what 10 Mbit/s carry in two round trips of a leg.
	firstBundleWindow, leastBundleWindow = 1 << 20, 16 << 10
	// ReportAfter is how many bytes of a bundle may arrive before a report is owed. It is well under the least window.
	ReportAfter = leastBundleWindow / 4
	// Bytes that no report has named for this long were swallowed, or the report was.
	reportsLostAfter = 16 * time.Second
)

// A Bundle is the branches of one flow, as seen by the End that answers on them. They share its path, and each has credit of
// its own, so together they could queue any amount there. The bundle counts what they have on the way, by the far end's
// reports, so that their writers can keep to one window. Downloads do not count, since links send them last anyway.
type Bundle struct {
	// Ask is called while reports are needed.
	Ask func()

	loop    *sched.Loop
	window  sched.Window
	flying  map[uint32]*End // those that have bytes in the window
	bySize  [download]int   // those bytes
	sweptAt time.Duration
	sized   bool // see Sized
	task    *sched.Task
	closed  bool
}

// bundled is an End's part in a Bundle.
type bundled struct {
	*Bundle
	id      uint32
	written int64         // bytes in all
	upTo    uint32        // the last of those that count
	pending int           // how many of them are in the window
	size    Size          // that they count as
	movedAt time.Duration // when the first of them was written, or some last arrived
}

// A Report says how many bytes of a branch have reached the far end. The count wraps.
type Report struct{ ID, Arrived uint32 }

// AllArrived stands in a Report for all that was written.
const AllArrived = math.MaxUint32

// missing returns how many of the bytes up to some count have not arrived.
func (r Report) missing(upTo uint32) int {
	if r.Arrived == AllArrived {
		return 0
	}
	return int(max(0, int32(upTo-r.Arrived)))
}

// NewBundle returns a bundle with no branches.
func NewBundle(loop *sched.Loop) *Bundle {
	return &Bundle{loop: loop, window: sched.Window{First: firstBundleWindow, Least: leastBundleWindow}, flying: map[uint32]*End{}}
}

// SetLength takes the path's least round trip.
func (b *Bundle) SetLength(trip time.Duration) { b.window.Length = trip }

// Add takes in a branch to which nothing has been written. Reports know it by id.
func (b *Bundle) Add(e *End, id uint32) { e.bundled = &bundled{Bundle: b, id: id} }

// Bundle returns the bundle that e is in, or nil.
func (e *End) Bundle() *Bundle {
	if e.bundled == nil {
		return nil
	}
	return e.bundled.Bundle
}

// Paced reports whether e's next bytes count in a bundle's window.
func (e *End) Paced() bool {
	return e.bundled != nil && (e.Announced() < download || e.bundled.written < int64(sizeLimits[request]))
}

// Watch has t woken when there may be room, and when the bundle closes.
func (b *Bundle) Watch(t *sched.Task) { b.task = t }

// Close says that no more reports will come.
func (b *Bundle) Close() {
	b.closed = true
	b.loop.Wake(b.task)
}

// Closed reports whether Close was called.
func (b *Bundle) Closed() bool { return b.closed }

// pacedSize is what e's next bytes count as. A download's are its first few, which links send at once.
func (e *End) pacedSize() Size {
	if size := e.Announced(); page < size && size < download {
		return size
	}
	return page
}

// Crowded reports whether a paced writer should wait. Longer transfers do not count
// against it, since links let it pass those, and may keep them waiting for any time.
func (e *End) Crowded() bool { return e.bundled.fullFor(e.pacedSize()) }

// Jammed reports whether every writer is Crowded.
func (b *Bundle) Jammed() bool { return b.fullFor(page) }

func (b *Bundle) fullFor(size Size) bool {
	full, ahead := b.Full(), 0
	for _, n := range b.bySize[:size+1] {
		ahead += n
	}
	return full && ahead >= b.window.Size(b.loop.Now())
}

// Full reports whether the window is.
func (b *Bundle) Full() bool {
	now := b.loop.Now()
	if now >= b.sweptAt+time.Second {
		b.sweptAt = now
		for _, e := range b.flying {
			if now >= e.bundled.movedAt+reportsLostAfter {
				e.unbundle()
			}
		}
	}
	if b.window.Flying >= b.window.Size(now)/4 {
		b.Ask()
	}
	return b.window.Full(now)
}

// Size returns that of the window.
func (b *Bundle) Size() int { return b.window.Size(b.loop.Now()) }

// Sized reports whether the path has been heard to carry anything, or Distrust has cut the window. Until then its size is no guide to what may wait for it.
func (b *Bundle) Sized() bool { return b.sized }

// Distrust comes before bytes that are in no hurry. They may fill only a window that has been measured.
func (b *Bundle) Distrust() {
	before := b.Size()
	b.window.Distrust(b.loop.Now())
	b.sized = b.sized || b.Size() < before
}

// Hear takes reports from the far end of a path whose round trip, with no queue, is trip.
func (b *Bundle) Hear(reports []Report, trip time.Duration) {
	arrived := 0
	for _, r := range reports {
		if e := b.flying[r.ID]; e != nil {
			arrived += e.bundled.settle(r.missing(e.bundled.upTo))
		}
	}
	b.sized = b.sized || arrived > 0
	b.window.Arrived(b.loop.Now(), arrived, trip)
	b.loop.Wake(b.task)
}

// settle leaves at most so many bytes pending, and returns how many it took off.
func (m *bundled) settle(left int) int {
	n := max(0, m.pending-left)
	if n == 0 {
		return 0
	}
	m.bySize[m.size] -= n
	m.pending, m.movedAt = m.pending-n, m.loop.Now()
	if m.pending == 0 {
		delete(m.flying, m.id)
	}
	return n
}

// count notes that n bytes are being written to e.
func (e *End) count(n int) {
	m, paced := e.bundled, e.Paced()
	if m == nil || n == 0 {
		return
	}
	m.written += int64(n)
	if other := m.flying[m.id]; paced && (other == nil || other == e) {
		m.flying[m.id], m.upTo = e, uint32(m.written)
		if m.pending == 0 {
			m.movedAt = m.loop.Now()
		}
		m.bySize[m.size] -= m.pending
		m.pending, m.window.Flying, m.size = m.pending+n, m.window.Flying+n, e.pacedSize()
		m.bySize[m.size] += m.pending
	}
}

// unbundle takes e's bytes out of the window, as lost.
func (e *End) unbundle() {
	if m := e.bundled; m != nil && m.pending > 0 {
		m.window.Flying -= m.settle(0)
		m.loop.Wake(m.task)
	}
}
