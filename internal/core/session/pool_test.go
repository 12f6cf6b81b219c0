package session

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
)

const (
	second    = 20 // steps of the rig
	floodStep = 30 // 600 sessions a second
)

var (
	page     = []byte{0, 50}
	download = []byte{16, 0}
	zeros    = make([]byte, 32<<10)
)

// site is a rig whose holder answers a size in KiB with that many bytes.
type site struct {
	*rig
	open int         // streams that the program has not let go of
	ends []*flow.End // the holder's, of the flood's flows
}

func newSite() *site {
	w := &site{rig: newRig()}
	w.leg = newModelLeg(&w.loop)
	w.server.Accept = func(s *Stream) {
		w.open++
		left := -1
		s.Notify = func() {
			var request [2]byte
			n, err := s.Read(request[:])
			if n > 0 {
				left = (int(request[0])<<8 | int(request[1])) << 10
			}
			for n = 1; left > 0 && n > 0 && err == nil; left -= n {
				n, err = s.Write(zeros[:min(left, len(zeros))])
			}
			if left == 0 || err != nil {
				w.open--
				s.Notify = nil
				s.Close()
			}
		}
	}
	return w
}

// flood opens sessions by a herald, confirms them, and reads no more.
func (w *site) flood(sessions int, herald byte, request []byte) {
	w.floodFrom(claim.Address{}, sessions, herald, request)
}

func (w *site) floodFrom(entry claim.Address, sessions int, herald byte, request []byte) {
	for range sessions {
		h := hello{Attempt: 1, Note: NoteOf(entry)}
		_, _ = w.reader.Source.Read(h.ID[:])
		near, end := w.branch()
		c, _ := channel.Dial(near, w.reader.Source, &current, 0, plain(&h))
		record, _ := end.ReadRecord()
		w.server.Serve(end, slices.Clone(record), &w.holder, claim.Address{herald}, func(*Note, bool) {})
		if _, ok := c.Next(); ok {
			c.Send(append([]byte{recordData}, request...))
		}
		w.ends = append(w.ends, end)
	}
}

// memory is what the holder takes, with the daemon's least for each connection.
func (w *site) memory() int {
	total := w.server.buffered + w.open*(24<<10)
	for _, end := range w.ends {
		if !end.Closed() { // a link drops what a closed flow had left, whereas a pipe keeps it for its reader
			total += end.Unsent()
		}
	}
	return total
}

type visit struct {
	bytes int
	err   error
	took  time.Duration
}

func (w *site) ask(s *Stream, request []byte) *visit {
	v, began := &visit{}, w.loop.Now()
	_, _ = s.Write(request)
	s.Notify = func() {
		for n := 1; n > 0 && v.err == nil; v.bytes += n {
			if n, v.err = s.Read(make([]byte, 16<<10)); n > 0 || v.err != nil {
				v.took = w.loop.Now() - began
			}
		}
		if v.err != nil {
			s.Notify = nil
			s.Close()
		}
	}
	return v
}

func (w *site) dial() *Stream { return w.reader.Dial(claim.Link{}, Service{}, nil) }

func (v *visit) expect(t *testing.T, what string, kib int, within time.Duration) {
	t.Helper()
	if !errors.Is(v.err, io.EOF) || v.bytes != kib<<10 || v.took > within {
		t.Fatalf("%s gave %d bytes and %v after %v; wanted %d KiB within %v", what, v.bytes, v.err, v.took, kib, within)
	}
}

func TestStalledDownloadsTakeBoundedMemoryAndSlowNobody(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	alone := w.ask(w.dial(), download)
	w.step(30 * second)
	alone.expect(t, "a download", 4096, time.Minute)

	for step := range 8192/floodStep + 30*second {
		if len(w.ends) < 8192 {
			w.flood(floodStep, 0, download)
		}
		if w.step(1); w.memory() > 120<<20 {
			t.Fatalf("after %d steps the holder has %d MiB", step, w.memory()>>20)
		}
	}
	after := w.ask(w.dial(), download)
	w.step(30 * second)
	after.expect(t, "a download beside the stalled ones", 4096, alone.took*5/4)
}

func TestIdleStreamsCannotLockReadersOut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, request := range map[string][]byte{"silent": nil, "with a short answer": {0, 1}} {
		t.Run(name, func(t *testing.T) { testFlood(t, request) })
	}
}

func testFlood(t *testing.T, request []byte) {
	t.Parallel()
	w := newSite()
	old := w.dial()
	w.step(10)
	var pages []*visit
	for step := range 20 * second {
		w.flood(floodStep, 0, request)
		if w.step(1); step%7 == 0 {
			pages = append(pages, w.ask(w.dial(), page))
		}
		if w.memory() > 120<<20 {
			t.Fatalf("after %d steps the holder has %d MiB", step, w.memory()>>20)
		}
	}
	pages = append(pages, w.ask(old, page))
	w.step(second)
	for _, v := range pages {
		v.expect(t, "a page", 50, time.Second)
	}
}

func TestAFloodAtOneHeraldCostsTheOthersNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	var pages []*visit
	var paused []*Stream
	for step := range 15 * second {
		w.flood(floodStep, 1, download)
		if w.step(1); step%7 == 0 {
			pages, paused = append(pages, w.ask(w.dial(), page)), append(paused, w.dial())
		}
	}
	for _, s := range paused {
		pages = append(pages, w.ask(s, page))
	}
	w.step(second)
	for _, v := range pages {
		v.expect(t, "a page", 50, time.Second)
	}
}

func TestAnEvictedStreamIsBrokenAtBothEnds(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	accept := w.server.Accept
	var served *Stream
	w.server.Accept = func(s *Stream) {
		served, w.server.Accept = s, accept
		_, _ = s.Write(make([]byte, maxUnsent)) // more than the flow takes
		s.Close()                               // the program is done, and only the delivery is left
	}
	v := w.ask(w.dial(), page)
	for served == nil {
		w.step(1)
	}
	w.blocked = func(*path) bool { return true }
	for range 15 * second {
		w.flood(floodStep, 0, nil)
		w.step(1)
	}
	w.blocked = nil
	w.step(20 * second)
	if _, err := served.Write(zeros); !errors.Is(v.err, ErrReset) || !errors.Is(err, ErrReset) {
		t.Errorf("the reader got %d bytes and %v, and the program %v", v.bytes, v.err, err)
	}
}

func TestAFewFastDownloadsOutlastAnOutage(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	var downloads []*visit
	for range 100 {
		downloads = append(downloads, w.ask(w.dial(), []byte{4, 0}))
	}
	w.step(8)
	for range 60 * second {
		w.breakPaths()
		w.loop.Advance(w.loop.Now() + 50*time.Millisecond)
		w.loop.Run()
	}
	w.step(20 * second)
	for _, v := range downloads {
		v.expect(t, "a download", 1024, 2*time.Minute)
	}
}

func TestRacesAreNotAllAnsweredTwice(t *testing.T) {
	long.Test(t)
	w := newSite()
	const readers, hellos = 200, maxAttachments
	var ends []*flow.End
	for i := range readers * hellos {
		h := hello{ID: streamID{byte(i / hellos)}, Attempt: uint32(i + 1), Stamp: w.clock}
		near, end := w.branch()
		_, _ = channel.Dial(near, w.reader.Source, &current, 0, plain(&h, page...))
		record, _ := end.ReadRecord()
		w.server.Serve(end, slices.Clone(record), &w.holder, claim.Address{}, func(*Note, bool) {})
		ends = append(ends, near)
	}
	w.step(10 * second)
	sent := 0
	for _, end := range ends {
		sent += end.Buffered()
	}
	if pages := sent / (50 << 10); pages < readers || pages > readers*5/4 {
		t.Errorf("%d readers were sent %d pages", readers, pages)
	}
}

func TestACrowdsPagesGoOutInTurn(t *testing.T) {
	w := newSite()
	var pages []*visit
	for range 400 {
		pages = append(pages, w.ask(w.reader.Dial(claim.Link{}, Service{}, page), nil))
	}
	for range 2 * second {
		if w.step(1); w.server.buffered > 8<<20 {
			t.Fatalf("%d pages are on their way at once", w.server.buffered/(50<<10))
		}
	}
	for _, v := range pages {
		v.expect(t, "a page", 50, 2*time.Second)
	}
}

func TestPagesOnConnectionsThatStayOpenAreNotHeldBack(t *testing.T) {
	long.Test(t)
	w := newSite()
	w.server.Accept = func(s *Stream) { // it answers after the reader's first ack
		w.loop.At(&sched.Task{Run: func() { _, _ = s.Write(make([]byte, 50<<10)) }}, w.loop.Now()+100*time.Millisecond)
	}
	var pages []*visit
	for range 5 * second {
		for range 5 {
			pages = append(pages, w.ask(w.reader.Dial(claim.Link{}, Service{}, page), nil))
		}
		w.step(1)
	}
	w.step(second)
	for _, v := range pages {
		if v.bytes != 50<<10 || v.took > time.Second/2 {
			t.Fatalf("a page gave %d bytes after %v", v.bytes, v.took)
		}
	}
}

func TestAnEvictedReaderHearsOfItOnlyAfterTheBytesOnTheirWay(t *testing.T) {
	w := newSite()
	v := w.ask(w.dial(), download)
	w.step(4)
	slow := w.paths[0]
	slow.stalled = true
	w.step(1)
	w.server.pool.visitors[0].evict()
	if w.step(5 * second); slow.far.Closed() || w.open != 0 {
		t.Fatalf("the flow is closed already, or %d programs have not let go", w.open)
	}
	slow.stalled = false
	if w.step(second); !errors.Is(v.err, ErrReset) {
		t.Errorf("the reader got %v", v.err)
	}
}

func TestReadersInTheLobbyAreNotEvictedForWaiting(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	var readers []*Stream
	for range 10 * second {
		w.flood(floodStep, 0, download)
		readers = append(readers, w.dial())
		for _, s := range w.server.pool.visitors { // the crowd reads, for now
			if !s.waiting() {
				s.paidTo = w.loop.Now()
			}
		}
		w.step(1)
	}
	for i, s := range readers {
		if s.Err() != nil {
			t.Fatalf("reader %d: %v", i, s.Err())
		}
	}
}

// knock sends a hello and never confirms it.
func (w *site) knock(h hello, early []byte) *channel.Channel {
	_, _ = w.reader.Source.Read(h.ID[:])
	near, end := w.branch()
	c, _ := channel.Dial(near, w.reader.Source, &current, 0, plain(&h, early...))
	record, _ := end.ReadRecord()
	w.server.Serve(end, slices.Clone(record), &w.holder, claim.Address{}, func(*Note, bool) {})
	return c
}

func TestUnconfirmedHellosCannotLockReadersOut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, kind := range []Kind{Ping, TCP} {
		w := newSite()
		var pages []*visit
		for step := range 10 * second {
			for range floodStep {
				w.knock(hello{Attempt: 1, Service: Service{Kind: kind}}, nil)
			}
			if w.step(1); step%7 == 0 {
				pages = append(pages, w.ask(w.dial(), page))
			}
		}
		if w.step(second); w.server.Len() > maxPlaces {
			t.Errorf("the holder keeps %d streams", w.server.Len())
		}
		for _, v := range pages {
			v.expect(t, "a page", 50, time.Second)
		}
	}
}

func TestAReaderThatIsTurnedAwayTriesTheNextHolder(t *testing.T) {
	long.Test(t)
	w := newSite()
	w.leg.mbit, w.holder.Shared = 10, true
	w.flood(200, 0, page)
	w.step(4 * second)
	stream := w.reader.Dial(claim.Link{}, Service{}, page)
	w.loop.Run()
	first := w.paths[0].try
	w.step(second / 2)
	if last := w.paths[len(w.paths)-1].try; !stream.Established() || last != (Try{Pick: first.Pick + 1}) {
		t.Errorf("the reader tried %+v and then %+v", first, last)
	}
}

func TestFreshPagesGoBeforeABacklog(t *testing.T) {
	long.Test(t)
	w := newSite()
	w.leg.mbit = 10
	for range 1500 {
		w.knock(hello{Attempt: 9, Waited: 200, Stamp: w.clock}, page)
	}
	w.step(2 * second)
	var pages []*visit
	for range 10 {
		pages = append(pages, w.ask(w.reader.Dial(claim.Link{}, Service{}, page), nil))
		w.step(second / 2)
	}
	w.step(second)
	for _, v := range pages {
		v.expect(t, "a page", 50, time.Second)
	}
}

// Programs take their bytes in bursts, since the kernel buffers megabytes for them.
func TestSlowSteadyDownloadsAreNeverEvicted(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	var streams []*Stream
	burst := make([]byte, 1200<<10)
	for step := range 60 * second {
		if step%(second/2) == 0 && len(streams) < 100 {
			streams = append(streams, w.reader.Dial(claim.Link{}, Service{}, []byte{255, 255}))
		}
		for i, s := range streams {
			if (step+i*7)%(6*second) != 0 {
				continue
			}
			if _, err := s.Read(burst); err != nil {
				t.Fatalf("download %d: %v", i, err)
			}
		}
		w.step(1)
	}
	if w.server.buffered > len(streams)*ackEvery || w.reader.buffered > readerStock {
		t.Errorf("the holder keeps %d KiB and the reader %d", w.server.buffered>>10, w.reader.buffered>>10)
	}
}
