package tunnel

import (
	"testing"
	"time"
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
