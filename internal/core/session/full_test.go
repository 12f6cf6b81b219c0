package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// fullSite has a leg that carries nothing, and no credit left for newcomers.
func fullSite() *site {
	w := newSite()
	w.leg.mbit = 0
	w.flood(30, 0, page)
	w.step(second)
	w.flood(mostCredit/visitorPrice, 0, page)
	return w
}

func (w *site) twoPagesASecond(seconds int) (pages []*visit) {
	for range 2 * seconds {
		pages = append(pages, w.page())
		w.step(second / 2)
	}
	return pages
}

func TestAReaderSendsAFullHolderFewHellosAndIsServedSoonAfter(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := fullSite()
	pages := w.twoPagesASecond(15)
	if hellos := int(w.reader.Counts.Hellos); hellos > len(pages)/2 {
		t.Errorf("%d hellos were sent for %d pages", hellos, len(pages))
	}
	w.leg.mbit = 100
	w.step(30 * second)
	for _, v := range pages {
		v.expect(t, "a page", 50, promised)
	}
}

func TestAReaderOfAHolderThatStaysFullIsToldSoInTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for i, v := range fullSite().twoPagesASecond(60)[:60] {
		if !errors.Is(v.err, ErrOverloaded) || v.took > promised {
			t.Fatalf("page %d gave %v after %v", i, v.err, v.took)
		}
	}
}

func TestAnAcceptedPageResumesBeforeThoseThatAFullHolderHasNoRoomFor(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	w.leg.mbit = 0
	w.flood(30, 0, page)
	w.step(second)
	var accepted []*Stream
	for range 10 {
		accepted = append(accepted, w.reader.Dial(claim.Link{}, Service{}, page))
	}
	w.step(second)
	w.flood(mostCredit/visitorPrice, 0, page)
	w.twoPagesASecond(10)
	for _, s := range accepted {
		s.attachments[0].channel.End.Close()
		w.loop.Wake(&s.task)
	}
	w.twoPagesASecond(int(longestPause/time.Second) + 1)
	if i := slices.IndexFunc(accepted, func(s *Stream) bool { return !s.attached() }); i >= 0 {
		t.Errorf("page %d has not resumed: %v", i, accepted[i].Err())
	}
}

func TestStreamsWhoseHolderIsGoneHoldUpNoPageOnceAnotherHasRoom(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	gone := Service{Port: 22}
	for range 4 {
		w.reader.Dial(claim.Link{}, gone, nil)
	}
	w.step(second)
	w.blocked = func(p *path) bool { return p.try.Service == gone }
	w.breakPaths()
	w.leg.mbit = 0
	w.flood(30, 0, page)
	w.step(second)
	w.flood(mostCredit/visitorPrice, 0, page)
	w.twoPagesASecond(8)
	w.leg.mbit = 100
	pages := w.twoPagesASecond(8)
	w.step(30 * second)
	for _, v := range pages {
		v.expect(t, "a page", 50, longestWait)
	}
}

func TestAVisitorWhoGetsInLateIsStillRefusedInTime(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 0
	w.flood(200, 0, page)
	w.step(4 * second)
	for range 25 {
		w.flood(1, 0, page)
		w.step(second)
	}
	w.knock(hello{Attempt: 3, Waited: uint8(22 * time.Second / waitedUnit), Stamp: w.clock}, page)
	visitors := w.server.pool.visitors
	late := visitors[len(visitors)-1]
	if w.step(8 * second); !late.outwaited || !errors.Is(late.pipe.err, ErrOverloaded) {
		t.Errorf("after 30 s in all, it has %v", late.pipe.err)
	}
}
