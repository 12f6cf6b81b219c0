package slowlines

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// Lost self-tests once made the owners of an overloaded mesh sign beacons, which overloaded it more.
func TestOwnersInASlowMeshKeepTheirHeralds(t *testing.T) {
	long.Test(t)
	for _, delay := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond} {
		m := nodemesh.New(t, 24, 21).Start()
		var blocks []claim.Address
		for _, owner := range m.Routers[:12] {
			blocks = append(blocks, owner.Claim(2))
		}
		m.Run(time.Second)
		before := m.Routers[0].Node.Directory().Digest()
		for m.Delay < delay {
			m.Delay += 10 * time.Millisecond
			m.Run(time.Second)
		}
		for i := range 300 {
			m.Routers[12+i%12].Fetch(blocks[i*5%12], 1)
			m.Run(time.Second)
		}
		if m.Routers[0].Node.Directory().Digest() != before {
			t.Errorf("links of %v caused new beacons", delay)
		}
	}
}
