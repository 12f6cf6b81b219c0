package check

import (
	"slices"
	"testing"

	"lanternwick.org/wick/audit/record"
)

// addMainland adds routers that the sample's three never reach, and gives blocks --stay-dark.
func addMainland(r *record.Record, routers int) {
	r.Settings[0].Routers += routers
	r.Settings[0].StaysDark = true
}

func TestOnlyAChoiceKeepsTheSmallerSideDark(t *testing.T) {
	for _, c := range []struct {
		mainland     int
		chosen, dark bool
	}{{13, true, true}, {13, false, false}, {12, true, true}, {0, true, false}} {
		r := sample(t)
		addMainland(r, c.mainland)
		r.Settings[0].StaysDark = c.chosen
		if got := broken(t, r); slices.Contains(got, "dark") != c.dark {
			t.Errorf("%+v: after an answer, broken are %v", c, got)
		}
		r.Requests[get].By = nil
		if got := broken(t, r); slices.Contains(got, "answered") == c.dark {
			t.Errorf("%+v: with no answer, broken are %v", c, got)
		}
	}
}
