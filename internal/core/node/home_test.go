package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
)

func TestAnOwnerReachesTheOtherHolderOfANewBlock(t *testing.T) {
	for name, turnAway := range map[string]func(*node.Config){
		"sent on": func(c *node.Config) { c.Elsewhere = func(claim.Address, session.Service) bool { return true } },
		"refused": func(c *node.Config) { c.Accept = (*session.Stream).Refuse },
		"closed":  func(c *node.Config) { c.Published = func(claim.Address, session.Service) bool { return false } },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 20, 1)
			first, second := m.routers[0], m.routers[10]
			first.adjust = turnAway
			m.start()
			holding := m.holding(m.secret(), 1, 2)
			holding.Shared = name != "sent on"
			block := first.hold(holding)
			m.run(10 * time.Second)
			second.hold(holding)
			m.run(10 * time.Second)
			for range 8 {
				first.fetch(block, 1).from(second, 10*time.Second)
			}
		})
	}
}

func TestARefusedVisitToANewBlockWithOneHolderStaysInItsRouter(t *testing.T) {
	m := newMesh(t, 20, 1)
	owner := m.routers[0]
	owner.adjust = func(c *node.Config) {
		c.Accept, c.Hiding.Learn = (*session.Stream).Refuse, func(_ time.Duration, fact door.Fact) {
			if fact.Kind == door.OwnVisit {
				t.Error("a hello has left")
			}
		}
	}
	m.start()
	m.must("the visit is refused", 10*time.Second, owner.fetch(owner.claim(2), 1).done)
}
