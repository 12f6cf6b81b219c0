package route

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestADeadRouteDiesOutInEverySlowMesh(t *testing.T) {
	var breach error
	for seed := uint64(0); seed < 24 && breach == nil; seed++ {
		m := randomMesh(t, seed, 1000, 1300).start()
		m.routers[7].mustOriginate(fakeDoor(0))
		m.run(10 * time.Second)
		m.slowDown(500 * ms)
		m.routers[7].kill()
		m.run(30 * time.Second)
		if left := m.total(func(s Stats) uint64 { return uint64(s.Doors) }); left > 0 {
			breach = fmt.Errorf("in mesh %d, %d routers still know the door after 30 s", seed, left)
		}
	}
	knownbug.Expect(t, "dead-route-outlives-its-bound", breach)
}
