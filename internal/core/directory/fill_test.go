package directory

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// The slow link stands for 250,000 records on a home line.
func TestEmptyNeighboursDoNotVouchForEachOther(t *testing.T) {
	long.Test(t)
	const blocks = 16_000
	m := newMesh(t, 1)
	full := m.line(2, filled(blocks))[0]
	near, far := m.add(filled(100)), m.add(NewMemoryStore())
	m.join(near, far, step)
	m.join(near, full, time.Second)
	m.watch = func() {
		for _, r := range m.routers {
			if r.CaughtUp() && r.Len() < blocks {
				t.Fatalf("one has caught up after %v, with %d blocks", m.now, r.Len())
			}
		}
	}
	if took := m.within(5*time.Minute, "all catch up", m.settled); took < longestCatchUp {
		t.Error("it took only", took)
	}
}

func TestBlocksThatMostFriendsHaveAreNotRationed(t *testing.T) {
	long.Test(t)
	const blocks = freeBlocks + 5000
	large, small := filled(blocks), filled(freeBlocks)
	for _, informed := range []int{1, 2} {
		m := newMesh(t, 1)
		r, mainland := m.line(2, small)[0], []*router{m.add(large.Clone()), m.add(large.Clone())}
		m.join(mainland[0], mainland[1], step)
		m.run(2 * time.Second)
		for _, friend := range mainland[:informed] {
			m.join(r, friend, step)
		}
		m.until(10*time.Second, func() bool { return r.Len() == blocks })
		if (r.Len() == blocks) != (informed == 2) {
			t.Errorf("when %d friends of %d have %d blocks, it has %d", informed, informed+1, blocks, r.Len())
		}
	}
}

// Two routers of one household return together, and their other friends are behind a slow line.
func TestNeighboursThatReturnTogetherMissNoRekey(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		rekeys  int
		delay   time.Duration
		restart bool
	}{
		"a sleep, and over two minutes of records": {8000, 2 * time.Second, false},
		"a restart, and the same":                  {8000, 2 * time.Second, true},
		"under 50 records a second":                {2000, 4 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1)
			pair, store := m.line(2, filled(c.rekeys)), NewMemoryStore()
			for i := range c.rekeys {
				store.Preload(network, record(i, 2, 1, 0))
			}
			mainland := m.add(store)
			m.played(mainland)
			pair[0].paused, pair[1].paused = true, true
			m.run(5 * time.Second)
			for _, r := range pair {
				r.paused = false
				r.loop.Advance(m.now)
				if c.restart {
					m.kill(r)
					m.start(r)
				}
			}
			m.connect(pair[0].ends[0].link)
			line := m.join(pair[0], mainland, step)
			m.watch = func() {
				for _, r := range pair {
					if r.replaced > 0 {
						line.delay = c.delay
					}
					if r.CaughtUp() && r.replaced < c.rekeys {
						t.Fatalf("one has caught up after %v, with %d of %d rekeys", m.now, r.replaced, c.rekeys)
					}
				}
			}
			m.within(5*time.Minute, "all catch up", m.settled)
		})
	}
}

// A notice is a new block.
func TestNeighboursThatSleptInALargeMeshMissNoNewBlock(t *testing.T) {
	long.Test(t)
	lacking := func(known int) int {
		const added = 3000
		m := newMesh(t, 1)
		pair, mainland := m.line(2, filled(known)), m.add(filled(known+added))
		m.played(mainland)
		pair[0].paused, pair[1].paused = true, true
		m.run(5 * time.Second)
		for _, r := range pair {
			r.paused = false
			r.loop.Advance(m.now)
		}
		m.connect(pair[0].ends[0].link)
		m.join(pair[0], mainland, step)
		m.run(step)
		m.within(5*time.Minute, "it catches up", pair[0].CaughtUp)
		return known + added - pair[0].Len()
	}
	if n := lacking(100); n > 0 {
		t.Fatalf("in a small mesh it lacks %d blocks", n)
	}
	if n := lacking(freeBlocks); n > 0 {
		t.Errorf("it has caught up, and lacks %d blocks", n)
	}
}
