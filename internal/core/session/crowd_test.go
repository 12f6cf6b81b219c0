package session

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/harness/long"
)

const heralds = 8

// start opens a session by a herald, and sends its request.
func (w *site) start(herald byte, note Note, request []byte) *channel.Channel {
	h := hello{Attempt: 2, Note: note}
	_, _ = w.reader.Source.Read(h.ID[:])
	near, end := w.branch()
	c, _ := channel.Dial(near, w.reader.Source, &current, 0, plain(&h))
	record, _ := end.ReadRecord()
	w.server.Serve(end, slices.Clone(record), &w.holder, claim.Address{herald}, func(*Note, bool) {})
	if _, ok := c.Next(); ok {
		c.Send(append([]byte{recordData}, request...))
	}
	w.ends = append(w.ends, end)
	return c
}

func TestAFloodFromOneEntryAtEveryHeraldCostsTheOthersNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	var pages []*visit
	for step := range 15 * second {
		for i := range floodStep {
			w.start(byte(step+i)%heralds, Note{1}, download)
		}
		if w.step(1); step%7 == 0 {
			pages = append(pages, w.ask(w.dial(), page))
		}
		if w.memory() > 120<<20 {
			t.Fatalf("after %d steps the holder has %d MiB", step, w.memory()>>20)
		}
	}
	w.step(10 * second)
	for _, v := range pages {
		v.expect(t, "a page", 50, time.Second)
	}
}

// Each slow reader names another entry, so that nothing tells them from a crowd on a narrow line.
func TestSlowlyAcknowledgedPagesHoldUpNobody(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, perAck := range []uint64{1, slowestRate / 2} {
		for _, v := range pagesAmongSlowReaders(10, perAck) {
			v.expect(t, "a page", 50, 2*time.Second)
		}
	}
}

func TestManySlowlyAcknowledgedPagesHoldUpNobody(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, v := range pagesAmongSlowReaders(60, slowestRate/2) {
		v.expect(t, "a page", 50, 2*time.Second)
	}
}

// pagesAmongSlowReaders returns ordinary visits to a site at which so many slow ones begin in each second.
func pagesAmongSlowReaders(rate int, perAck uint64) (pages []*visit) {
	w, slow := newSite(), map[*channel.Channel]uint64{}
	for step := range 40 * second {
		for n := len(slow); n*second <= step*rate; n++ {
			slow[w.start(byte(n%heralds), Note{1, byte(2 * n), byte(2 * n >> 8)}, []byte{0, 80})] = 0
		}
		if step%second == 0 {
			w.acknowledgeSlowly(slow, perAck)
		}
		if w.step(1); step%7 == 0 {
			pages = append(pages, w.ask(w.dial(), page))
		}
	}
	w.step(30 * second)
	return pages
}

// acknowledgeSlowly has each reader that has been sent data acknowledge n more bytes of it.
func (w *site) acknowledgeSlowly(readers map[*channel.Channel]uint64, n uint64) {
	for c, acked := range readers {
		if c.End.Buffered() > smallRecord {
			readers[c] = min(acked+n, 16<<10)
			c.Send(fixed.Append([]byte{recordAck}, &ack{Received: readers[c], Window: maxUnread}))
		}
	}
}

func TestANoteThatOnlyNamesAnEntryAsksForNoWayBack(t *testing.T) {
	named := NoteOf(claim.Address{1})
	whole := named
	whole[len(whole)-1] = 1
	for note, want := range map[Note]bool{{}: false, named: false, whole: true} {
		w, asked := newSite(), false
		near, end := w.branch()
		_, _ = channel.Dial(near, w.reader.Source, &current, 0, plain(&hello{Attempt: 1, Note: note}))
		record, _ := end.ReadRecord()
		w.server.Serve(end, slices.Clone(record), &w.holder, claim.Address{}, func(back *Note, _ bool) { asked = back != nil })
		if asked != want {
			t.Errorf("note %x: a way back was asked for: %v", note, asked)
		}
	}
}

// A herald tells that a holder is away just before it passes a reply on.
func TestAnotherHoldersStreamIsSentElsewhereByItsHerald(t *testing.T) {
	w, note := newSite(), NoteOf(claim.Address{1})
	note[len(note)-1] = 1
	near, end := w.branch()
	_, _ = channel.Dial(near, w.reader.Source, &current, 0, plain(&hello{Attempt: 2, Resume: ticket{Copy: [8]byte{1}}, Note: note}))
	record, _ := end.ReadRecord()
	w.server.Serve(end, slices.Clone(record), &w.holder, claim.Address{}, func(back *Note, _ bool) {
		if back != nil {
			t.Error("the reply goes straight to the entry")
		}
	})
	if near.Buffered() == 0 {
		t.Error("there is no reply")
	}
}
