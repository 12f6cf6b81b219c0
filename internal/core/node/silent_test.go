package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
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
