package route

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestADeadRouteDiesOutInEverySlowMesh(t *testing.T) {
	long.Test(t)
	var breach error
	for seed := uint64(0); seed < 24 && breach == nil; seed++ {
		if left := routesLeftInASlowMesh(t, seed, 30*time.Second); left > 0 {
			breach = fmt.Errorf("in mesh %d, %d routers still know the door after 30 s", seed, left)
		}
	}
	knownbug.Expect(t, "dead-route-outlives-its-bound", breach)
}
