package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
)

func TestVisitorsGetPastAHolderThatRefusesThemAtThreeGuards(t *testing.T) {
	m := newMesh(t, 20, 1)
	first, second := m.routers[0], m.routers[10]
	first.adjust = func(c *node.Config) { c.Accept = (*session.Stream).Refuse }
	m.start()
	holding := m.holding(m.secret(), 1, 2)
	block := second.hold(holding)
	holding.AllGuards = true
	first.hold(holding)
	m.run(10 * time.Second)
	for range 40 {
		m.routers[5].fetch(block, 1).from(second, 10*time.Second)
	}
}
