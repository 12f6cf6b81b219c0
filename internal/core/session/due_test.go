package session

import (
	"errors"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// The leg carries ten pages a second, which is what is asked for, so it never works off the burst.
func TestABurstIsServedInTimeOnALegThatFreshPagesJustFill(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	w.leg.mbit = 4
	var pages []*visit
	for step := range 60 * second {
		if step < 12*second || step%2 == 0 {
			pages = append(pages, w.page())
		}
		w.step(1)
	}
	w.step(30 * second)
	for _, v := range pages {
		v.expect(t, "a page", 50, promised)
	}
}

// The pictures take the leg over a minute.
func TestOneReadersPicturesAreNotRefusedForReadersWhoHaveVanished(t *testing.T) {
	t.Parallel()
	w := newSite()
	for entry := range byte(crowd + 2) {
		reader := w.knock(hello{Attempt: 1, Stamp: w.clock, Note: NoteOf(claim.Address{entry + 1})}, page)
		w.step(second)
		reader.End.Close()
	}
	w.step(10 * second)
	w.leg.mbit = 1
	w.flood(200, 0, page)
	visitors := slices.Clone(w.server.pool.visitors)
	w.step(60 * second)
	for i, v := range visitors {
		if errors.Is(v.pipe.err, ErrOverloaded) {
			t.Fatalf("visitor %d of %d was refused", i, len(visitors))
		}
	}
}

func TestAVisitorThatLosesItsPlaceLateIsRefusedAndNotSentRound(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSite()
	w.leg.mbit = 2
	var pages []*visit
	for step := range 55 * second {
		w.flood(110/second, 0, page)
		w.server.pool.pacers[w.leg.bundle].refill()
		if step%second == 0 && step >= 5*second && step < 25*second {
			pages = append(pages, w.page())
		}
		w.step(1)
	}
	for i, v := range pages {
		if v.err == nil || v.took > promised {
			t.Errorf("page %d gave %v after %v", i, v.err, v.took)
		}
	}
}

// refill stands for the credit that a wider leg would earn.
func (q *pacer) refill() {
	if q != nil {
		q.credit = mostCredit
	}
}
