package route

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestHandicapsFormNoLoopAndLoseNoRoute(t *testing.T) {
	long.Test(t)
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			for range 30 {
				if r := c.routers[c.rand.IntN(len(c.routers))]; r.table != nil {
					r.table.SetHandicap(c.now, r.ends[c.rand.IntN(len(r.ends))].friend, []int{0, 16, 64, 256}[c.rand.IntN(4)])
					r.flush()
				}
				c.strike()
				c.run(c.upTo(time.Second))
			}
			c.run(8*time.Second + 30*time.Second)
			if err := c.checkRest(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
