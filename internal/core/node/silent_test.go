package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAReturningRouterWaitsForTheSilentFriendBehindWhomMuchOfTheMeshLies(t *testing.T) {
	m := nodemesh.New(t, 6, 7)
	for i, r := range m.Routers { // a line
		r.Friends = []int{i - 1, i + 1}[max(1-i, 0):min(len(m.Routers)-i, 2)]
	}
	m.Start()
	key, reader, far := claim.BlockKey(m.Secret()), m.Routers[2], m.Routers[3]
	block := m.Routers[0].Hold(m.Holding(key, 1, 2))
	reader.Kill()
	m.Run(10 * time.Second)
	newer := m.Holding(key, 2, 2)
	m.Routers[5].Hold(newer)
	far.Paused = true
	if reader.Start(); m.Until(15*time.Second, reader.Node.CaughtUp) {
		t.Fatal("it did not wait")
	}
	far.Resume()
	if m.Must("it catches up", 10*time.Second, reader.Node.CaughtUp); reader.Record(block).Claim != newer.Claim {
		t.Error("it has the old claim")
	}
}

// Its wait for a friend that is off takes 20 of the promised 30 s, so its readers have no time to wait for their next try.
func TestWaitingReadersAreServedAsSoonAsAHolderHasCaughtUp(t *testing.T) {
	long.Test(t)
	for _, how := range []string{"killed", "paused"} {
		for i := range 6 {
			secret, away := claim.Secret{byte(i % 2 * 7)}, time.Duration(30+i/2*8)*time.Second
			t.Run(fmt.Sprint(how, secret[0], away), func(t *testing.T) {
				t.Parallel()
				m := nodemesh.New(t, 24, 8).Start()
				owner, holding := m.Routers[0], m.Holding(m.Secret(), 1, 2)
				holding.Secret = secret
				link := claim.Link{Block: owner.Hold(holding), Secret: secret}
				m.Routers[8].Follow(link, 5).From(owner, promised)
				doors := append(slices.Clone(owner.Node.Block(link.Block).Heralds), owner.Node.Guards()...)
				m.Routers[owner.Friends[slices.IndexFunc(owner.Friends, func(f int) bool {
					return !slices.Contains(doors, m.Routers[f].Node.Door().Address())
				})]].Kill()
				if owner.Paused = how == "paused"; !owner.Paused {
					owner.Kill()
				}
				var pages []*nodemesh.Fetch
				for _, reader := range m.Routers[8:18] {
					if m.Run(time.Second); !slices.Contains(owner.Friends, reader.Number) {
						pages = append(pages, reader.Follow(link, 5))
					}
				}
				if m.Run(away); owner.Paused {
					owner.Resume()
				} else {
					owner.Start()
					owner.Node.Hold(m.Loop.Now(), holding)
				}
				m.Run(10 * time.Second)
				m.Must("it catches up", 15*time.Second, owner.Node.CaughtUp)
				if slices.ContainsFunc(pages, (*nodemesh.Fetch).Done) {
					t.Fatal("a page ended before that")
				}
				back := m.Loop.Now()
				for _, page := range pages {
					page.From(owner, promised)
				}
				if took := m.Loop.Now() - back; took > 2*time.Second {
					t.Errorf("the last page came %v later", took)
				}
			})
		}
	}
}
