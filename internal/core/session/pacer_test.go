package session

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
)

// modelLeg reports the bytes of a holder's flows in the order that they were written, at a fixed rate.
type modelLeg struct {
	bundle   *flow.Bundle
	mbit     int
	branches uint32
	queue    []write
	queued   int // bytes
}

type write struct {
	flow.Report
	bytes int
}

func newModelLeg(loop *sched.Loop) *modelLeg {
	l := &modelLeg{bundle: flow.NewBundle(loop), mbit: 1000}
	l.bundle.Ask = func() {}
	return l
}

// branch returns the two ends of a flow to the holder.
func (r *rig) branch() (near, end *flow.End) {
	near, end = r.flows.Pipe()
	if l := r.leg; l != nil {
		l.branches++
		id, before := l.branches, 0
		l.bundle.Add(end, id)
		near.OnArrival = func(total int) {
			l.queue = append(l.queue, write{flow.Report{ID: id, Arrived: uint32(total)}, total - before})
			l.queued, before = l.queued+total-before, total
		}
	}
	return near, end
}

func (l *modelLeg) step() {
	if l == nil {
		return
	}
	var reports []flow.Report
	for room := l.mbit * 1e6 / 8 / second; room > 0 && len(l.queue) > 0; l.queue = l.queue[1:] {
		reports, room, l.queued = append(reports, l.queue[0].Report), room-l.queue[0].bytes, l.queued-l.queue[0].bytes
	}
	l.bundle.Hear(reports, 200*time.Millisecond)
}

func (w *site) page() *visit { return w.ask(w.reader.Dial(claim.Link{}, Service{}, page), nil) }

// pagesAt has so many pages asked for in each second, and returns how long each took, or 0.
func (w *site) pagesAt(rate, seconds int) []time.Duration {
	took := make([]time.Duration, rate*seconds)
	for i := range took {
		w.step(i*second/rate - (i-1)*second/rate)
		end, asked := w.knock(hello{Attempt: 1, Stamp: w.clock}, page).End, w.loop.Now()
		end.Watch(&sched.Task{Run: func() {
			if took[i] == 0 && end.Buffered() > 50<<10 {
				took[i] = w.loop.Now() - asked
			}
		}})
	}
	w.step(3 * second)
	return took
}

// The leg carries 24 pages a second.
func TestInALastingOverloadTheNewestVisitorGoesFirst(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	w.leg.mbit = 10
	if burst := w.pagesAt(60, 1); slices.Contains(burst, 0) || slices.Index(burst, slices.Max(burst)) < 55 {
		t.Errorf("a burst was not served in order: %v", burst)
	}
	quick := 0
	for _, took := range w.pagesAt(60, 20)[600:] {
		if took > 0 && took < time.Second {
			quick++
		}
	}
	if quick < 200 {
		t.Errorf("in ten seconds of overload, %d pages were quick", quick)
	}
}

func TestALegsQueueStaysShortAndNeverRunsDry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, mbit := range []int{2, 10, 50} {
		w := newSite()
		w.leg.mbit = mbit
		for step := range 12 * second {
			w.flood(1+mbit/5, 0, page)
			w.step(1)
			if ms := w.leg.queued * 8 / 1000 / mbit; step > 8*second && (ms < 200 || ms > 600) {
				t.Fatalf("a leg of %d Mbit/s has %d ms of bytes on their way", mbit, ms)
			}
		}
	}
}

// A reader says how long it has waited. That must not choose a Size frame, which the routers on a leg can see.
func TestABacklogHasItsShareAndIsAnnouncedLikeFreshPages(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 10
	fresh := w.knock(hello{Attempt: 1, Stamp: w.clock}, page).End
	w.flood(40, 0, page)
	w.step(2)
	late := w.knock(hello{Attempt: 9, Waited: 200, Stamp: w.clock}, page).End
	for range 4 * second {
		w.flood(2, 0, page)
		w.step(1)
	}
	if late.Buffered() < 50<<10 || late.Size() != fresh.Size() {
		t.Errorf("it has had %d bytes, as size %d and not %d", late.Buffered(), late.Size(), fresh.Size())
	}
}

func TestAnswersThatWaitForALegThatClosesResumeByTheNext(t *testing.T) {
	w := newSite()
	w.leg.mbit = 0
	var pages []*visit
	w.flood(25, 0, page)
	for range 10 {
		pages = append(pages, w.page())
	}
	w.step(second)
	if !slices.ContainsFunc(pages, func(v *visit) bool { return v.bytes == 0 }) {
		t.Fatal("none waits")
	}
	w.leg.bundle.Close()
	w.leg = newModelLeg(&w.loop)
	w.step(second)
	for _, v := range pages {
		v.expect(t, "a page", 50, 2*time.Second)
	}
}

func TestLongAnswersThatTheLinksKeepWaitingHoldUpNoPage(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 0
	w.flood(12, 0, []byte{1, 0})
	w.step(second)
	if !w.leg.bundle.Full() {
		t.Fatal("the long answers have not filled the window")
	}
	w.leg.queue, w.leg.mbit = nil, 10 // theirs never arrive
	v := w.page()
	if w.step(second / 2); v.bytes != 50<<10 {
		t.Errorf("the page has had %d bytes", v.bytes)
	}
}

func TestAnAnswerThatWaitsLongSendsItsStart(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 0
	w.flood(22, 0, page)
	w.step(second)
	v := w.page()
	if w.step(12 * second); v.bytes != tinyRecord {
		t.Errorf("the page has had %d bytes", v.bytes)
	}
}
