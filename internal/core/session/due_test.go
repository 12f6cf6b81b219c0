package session

import (
	"testing"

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
