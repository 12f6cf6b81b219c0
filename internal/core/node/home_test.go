package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
)

func TestAnOwnerReachesTheOtherHolderOfANewBlock(t *testing.T) {
	m := newMesh(t, 20, 1)
	first, second := m.routers[0], m.routers[10]
	first.adjust = func(c *node.Config) { c.Elsewhere = func(claim.Address, session.Service) bool { return true } }
	m.start()
	holding := m.holding(m.secret(), 1, 2)
	block := first.hold(holding)
	m.run(10 * time.Second)
	second.hold(holding)
	m.run(10 * time.Second)
	first.fetch(block, 1).from(second, 10*time.Second)
}
