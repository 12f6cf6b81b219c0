package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAnOwnerReachesTheOtherHolderOfANewBlock(t *testing.T) {
	long.Test(t)
	for name, turnAway := range map[string]func(*node.Config){
		"sent on": func(c *node.Config) { c.Elsewhere = func(claim.Address, session.Service) bool { return true } },
		"refused": func(c *node.Config) { c.Accept = (*session.Stream).Refuse },
		"closed":  func(c *node.Config) { c.Published = func(claim.Address, session.Service) bool { return false } },
	} {
		t.Run(name, func(t *testing.T) {
			m := nodemesh.New(t, 20, 1)
			first, second := m.Routers[0], m.Routers[10]
			first.Adjust = turnAway
			m.Start()
			holding := m.Holding(m.Secret(), 1, 2)
			holding.Shared = name != "sent on"
			block := first.Hold(holding)
			m.Run(10 * time.Second)
			second.Hold(holding)
			m.Run(10 * time.Second)
			for range 8 {
				first.Fetch(block, 1).From(second, 10*time.Second)
			}
		})
	}
}

func TestARefusedVisitToANewBlockWithOneHolderStaysInItsRouter(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 20, 1)
	owner := m.Routers[0]
	owner.Adjust = func(c *node.Config) {
		c.Accept, c.Hiding.Learn = (*session.Stream).Refuse, func(_ time.Duration, fact door.Fact) {
			if fact.Kind == door.OwnVisit {
				t.Error("a hello has left")
			}
		}
	}
	m.Start()
	m.Must("the visit is refused", 10*time.Second, owner.Fetch(owner.Claim(2), 1).Done)
}
