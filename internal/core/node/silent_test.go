package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAReturningRouterWaitsForTheSilentFriendBehindWhomMuchOfTheMeshLies(t *testing.T) {
	m := newMesh(t, 6, 7)
	for i, r := range m.routers { // a line
		r.friends = []int{i - 1, i + 1}[max(1-i, 0):min(len(m.routers)-i, 2)]
	}
	m.start()
	key, reader, far := claim.BlockKey(m.secret()), m.routers[2], m.routers[3]
	block := m.routers[0].hold(m.holding(key, 1, 2))
	reader.kill()
	m.run(10 * time.Second)
	newer := m.holding(key, 2, 2)
	m.routers[5].hold(newer)
	far.paused = true
	if reader.start(); m.until(15*time.Second, reader.node.CaughtUp) {
		t.Fatal("it did not wait")
	}
	far.resume()
	if m.must("it catches up", 10*time.Second, reader.node.CaughtUp); reader.record(block).Claim != newer.Claim {
		t.Error("it has the old claim")
	}
}
