package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// Lost self-tests once made the owners of an overloaded mesh sign beacons, which overloaded it more.
func TestOwnersInASlowMeshKeepTheirHeralds(t *testing.T) {
	for _, delay := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond} {
		m := newMesh(t, 24, 21).start()
		var blocks []claim.Address
		for _, owner := range m.routers[:12] {
			blocks = append(blocks, owner.claim(2))
		}
		m.run(time.Second)
		before := m.routers[0].node.Directory().Digest()
		for m.delay < delay {
			m.delay += 10 * time.Millisecond
			m.run(time.Second)
		}
		for i := range 300 {
			m.routers[12+i%12].fetch(blocks[i*5%12], 1)
			m.run(time.Second)
		}
		if m.routers[0].node.Directory().Digest() != before {
			t.Errorf("links of %v caused new beacons", delay)
		}
	}
}
