package owner

import (
	"testing"
	"time"
)

func TestARekeyGetsTheWorkThatAFloodCallsFor(t *testing.T) {
	for name, c := range map[string]struct {
		price, needed int
		within        time.Duration
	}{
		"a low price":                        {12, 12, 0},
		"a high one":                         {promptWork + 3, promptWork + 3, time.Second},
		"one that the router does not know":  {8, 19, 20 * time.Second},
		"one that the block's age is beyond": {40, 0, 0},
	} {
		r := newRig(t)
		block, older := holding(1, 1, 2)
		_, newer := holding(1, 2, 2)
		r.hold(older)
		r.price, r.needed = c.price, c.needed
		r.hold(newer)
		if r.Pass(c.within); r.records[block].Claim != newer.Claim {
			t.Errorf("at %s, the rekey has not got in", name)
		}
	}
}
