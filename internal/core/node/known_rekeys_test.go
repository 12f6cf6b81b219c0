package node_test

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestBlocksThatAreRekeyedTogetherDoNotArriveTogether(t *testing.T) {
	m := newMesh(t, 12, 7).start()
	keys := []claim.BlockKey{m.secret(), m.secret(), m.secret()}
	for _, key := range keys {
		m.routers[0].hold(m.holding(key, 1, 2))
	}
	began, seen := m.loop.Now(), 0
	for _, key := range keys {
		newer := m.holding(key, 2, 2)
		block := m.routers[0].hold(newer)
		if m.until(time.Minute, func() bool { return m.routers[6].node.Directory().Holds(block, &newer.Claim) }) {
			seen++
		}
	}
	var breach error
	if seen == len(keys) && m.loop.Now()-began < time.Minute {
		breach = errors.New("another member saw them all arrive within a minute")
	}
	knownbug.Expect(t, "rekeys-link-their-blocks", breach)
}
