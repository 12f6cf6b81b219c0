package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAPathThatShrinksIsNoticedThoughOlderPayloadsWereLostBefore(t *testing.T) {
	long.Test(t)
	for _, mbit := range []float64{1, 10, 300} {
		for _, spell := range []time.Duration{5 * ms, 40 * ms, 300 * ms} {
			for seed := range uint64(3) {
				t.Run(fmt.Sprint(mbit, spell, seed), func(t *testing.T) {
					n, a, b := connect(t, seed, line{mbit: mbit, delay: 2 * ms}, 0)
					a.send(int(mbit * 1e6 / 8 * 0.7))
					n.run(400 * ms)
					a.line.loss = 0.9
					n.run(spell)
					a.line.loss, a.line.mtu = 0, 576
					n.drain(a, b, 20*time.Second)
				})
			}
		}
	}
}
