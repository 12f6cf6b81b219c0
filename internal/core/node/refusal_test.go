package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestVisitorsGetPastThreeHoldersThatRefuseThem(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 20, 1)
	refusing, second := m.Routers[:3], m.Routers[10]
	for _, r := range refusing {
		r.Adjust = func(c *node.Config) { c.Accept = (*session.Stream).Refuse }
	}
	m.Start()
	holding := m.Holding(m.Secret(), 1, 2)
	block := second.Hold(holding)
	for _, r := range refusing {
		r.Hold(holding)
	}
	m.Run(10 * time.Second)
	for range 40 {
		m.Routers[5].Fetch(block, 1).From(second, 10*time.Second)
	}
}
