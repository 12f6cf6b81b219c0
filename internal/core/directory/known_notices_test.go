package directory

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// A notice is a new block.
func TestNeighboursThatSleptInALargeMeshMissNoNewBlock(t *testing.T) {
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
	var breach error
	if n := lacking(freeBlocks); n > 0 {
		breach = fmt.Errorf("it has caught up, and lacks %d blocks", n)
	}
	knownbug.Expect(t, "caught-up-without-notices", breach)
}
