package directory

import (
	"testing"
	"time"
)

// The slow link stands for 250,000 records on a home line.
func TestEmptyNeighboursDoNotVouchForEachOther(t *testing.T) {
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
