package node_test

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestBlocksThatAreRekeyedTogetherDoNotArriveTogether(t *testing.T) {
	m := nodemesh.New(t, 12, 7).Start()
	keys := []claim.BlockKey{m.Secret(), m.Secret(), m.Secret()}
	for _, key := range keys {
		m.Routers[0].Hold(m.Holding(key, 1, 2))
	}
	began, seen := m.Loop.Now(), 0
	for _, key := range keys {
		newer := m.Holding(key, 2, 2)
		block := m.Routers[0].Hold(newer)
		if m.Until(time.Minute, func() bool { return m.Routers[6].Node.Directory().Holds(block, &newer.Claim) }) {
			seen++
		}
	}
	var breach error
	if seen == len(keys) && m.Loop.Now()-began < time.Minute {
		breach = errors.New("another member saw them all arrive within a minute")
	}
	knownbug.Expect(t, "rekeys-link-their-blocks", breach)
}
