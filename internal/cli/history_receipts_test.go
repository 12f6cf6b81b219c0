package cli

import (
	"testing"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
)

func TestAnErasureFailsOnWhateverAReceiptLeaves(t *testing.T) {
	for _, now := range []bool{false, true} {
		e := &erasing{now: now}
		e.own = now
		for _, why := range []history.Reason{
			history.Former, history.Undated, history.Stranded, history.Unlabelled, history.Away, history.Foreign, history.Stray, history.SetAside, history.Nameless, "a later reason",
		} {
			if (&outcomeOfOrder{erasing: e}).explain(mirror.Source{Name: either(now, "", "attic")}, history.Stay{Why: why, Count: 1, Name: "diary"}) == nil {
				t.Errorf("it passes over %q", why)
			}
		}
	}
}
