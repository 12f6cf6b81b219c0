package tunnel

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestLossesSeldomHoldUpPagesOnALongLine(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		const pages, size = 40, 50 << 10
		l := line{mbit: 20, delay: 600 * ms, loss: 0.05}
		n, a, b := connect(t, seed, l, l.mbit)
		held := 0
		for range pages {
			if n.transfer(a, b, size, time.Minute) > 2*l.delay {
				held++
			}
			n.run(2 * time.Second)
		}
		if held > pages/4 {
			t.Errorf("%d of %d pages waited for a lost packet", held, pages)
		}
	})
}

func TestCopiesTakeNothingFromAFullLine(t *testing.T) {
	t.Parallel()
	l := line{mbit: 4, delay: 250 * ms, loss: 0.03}
	n, a, b := connect(t, 1, l, l.mbit)
	saturate(n, a, b, 20*time.Second)
	if used := saturate(n, a, b, 20*time.Second) / (1 - l.loss); used < 0.9 {
		t.Errorf("used %.2f", used)
	}
}

func TestSoundAndThriftyLinesGetNoCopies(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 0.05} {
		const pages, size = 10, 50 << 10
		n, a, b := connect(t, 1, line{mbit: 20, delay: 600 * ms, loss: loss}, 20)
		b.SetThrifty(loss > 0)
		n.run(10 * time.Second)
		before := a.info().SentBytes
		for range pages {
			n.transfer(a, b, size, time.Minute)
		}
		if sent := a.info().SentBytes - before; sent > pages*size*5/4 {
			t.Errorf("with a loss of %g, %d bytes took %d", loss, pages*size, sent)
		}
	}
}

// Each payload waits for one repair, since some loss is always ahead of it. It should seldom wait for a second.
func TestADownloadSeldomHoldsUpALongLineForTwoRepairs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const seeds, size = 12, 5 << 20
	l, heldTwice := line{mbit: 20, delay: 600 * ms, loss: 0.05}, 0
	for seed := range uint64(seeds) {
		n, a, b := connect(t, seed, l, l.mbit)
		saturate(n, a, b, 5*time.Second)
		n.run(10 * time.Second)
		var sentAt []time.Duration
		var longest time.Duration
		from, to := &a.friends[0], &b.friends[0]
		first := from.sent
		for a.send(size); from.backlog > 0 || to.delivered < from.sent; n.run(20 * ms) {
			for len(sentAt) < int(from.sent-first) {
				sentAt = append(sentAt, n.now)
			}
			if to.delivered < from.sent {
				longest = max(longest, n.now-sentAt[to.delivered-first])
			}
		}
		if longest > 4*l.delay {
			heldTwice++
		}
	}
	if t.Log(heldTwice); heldTwice > seeds*2/3 {
		t.Errorf("%d of %d downloads did", heldTwice, seeds)
	}
}
