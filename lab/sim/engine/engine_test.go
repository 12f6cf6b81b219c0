package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// gossip passes rumours over a random graph whose delays tie often. Where a
// rumour goes next depends on all that the actor has heard, in order.
func gossip(t *testing.T, workers int) (digests []uint64, events uint64) {
	const actors = 600
	random := rand.New(rand.NewPCG(1, 2))
	var links []Link
	out := make([][]Link, actors)
	for a := range actors {
		for range 2 {
			l := Link{a, (a + 1 + random.IntN(actors-1)) % actors, time.Duration(1+random.IntN(20)) * time.Millisecond}
			links = append(links, l)
			out[l.A] = append(out[l.A], l)
			out[l.B] = append(out[l.B], Link{l.B, l.A, l.Delay})
		}
	}
	e := New(actors, links, workers)
	digests = make([]uint64, actors)
	clocks := make([]time.Duration, actors)
	var rumour func(actor int, text uint64) Func
	rumour = func(actor int, text uint64) Func {
		return func(now time.Duration) {
			if now < clocks[actor] {
				t.Errorf("actor %d went back from %v to %v", actor, clocks[actor], now)
			}
			clocks[actor] = now
			digests[actor] = digests[actor]*1099511628211 + text + uint64(now)
			l := out[actor][digests[actor]>>32%uint64(len(out[actor]))]
			e.Post(actor, l.B, now+l.Delay, rumour(l.B, digests[actor]))
		}
	}
	for i := range 4 * actors {
		e.Post(Outside, i%actors, 0, rumour(i%actors, uint64(i)))
	}
	e.RunUntil(time.Second)
	return digests, e.Events()
}

func TestResultIgnoresCoreCount(t *testing.T) {
	long.Test(t)
	want, events := gossip(t, 1)
	if events < 100_000 {
		t.Fatalf("only %d events", events)
	}
	for _, workers := range []int{2, 7} {
		if got, _ := gossip(t, workers); !slices.Equal(got, want) {
			t.Errorf("%d workers gave another result than one", workers)
		}
	}
}

func TestIdleTimeIsSkipped(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	e := New(2, []Link{{0, 1, time.Millisecond}}, 1)
	var seen []time.Duration
	for _, at := range []time.Duration{century, time.Hour} {
		e.Post(Outside, 1, at, Func(func(now time.Duration) { seen = append(seen, now) }))
	}
	e.RunUntil(century)
	if !slices.Equal(seen, []time.Duration{time.Hour}) || e.Now() != century {
		t.Errorf("saw %v by %v, want only the event at 1h", seen, e.Now())
	}
}
