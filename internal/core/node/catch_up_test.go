package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/virtual"
)

// newsElsewhere has a router take many records in the next few seconds, and returns their blocks.
func newsElsewhere(at *nodemesh.Router) (blocks []claim.Address) {
	for i := range 300 {
		h := at.Mesh.Holding(at.Mesh.Secret(), 1, 1)
		blocks = append(blocks, h.Claim.Address(nodemesh.Network))
		virtual.At(&at.Mesh.Loop, at.Mesh.Loop.Now()+time.Duration(i)*10*time.Millisecond, func() {
			at.Node.Directory().Offer(at.Node.Unheld(h.Claim, h.Key))
			at.Flush()
		})
	}
	return blocks
}

// staleFor lets time pass until a router has caught up with some blocks. It returns for how long that has counted as caught up
// without them, while something held.
func staleFor(r *nodemesh.Router, blocks []claim.Address, while func() bool) (stale time.Duration) {
	const step = 10 * time.Millisecond
	for range 30 * time.Second / step {
		has := true
		for _, block := range blocks {
			has = has && r.Node.Directory().Has(block)
		}
		if has && r.Node.CaughtUp() {
			return stale
		} else if r.Node.CaughtUp() && while() {
			stale += step
		}
		r.Mesh.Run(step)
	}
	r.Mesh.T.Fatal("the router does not catch up")
	return 0
}

func TestARouterThatWasInAnIslandCatchesUpBeforeItAnswers(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 10, 1)
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	}
	m.Routers[0].ByteTime, m.Routers[1].ByteTime = 8*time.Microsecond, 8*time.Microsecond // 1 Mbit/s
	m.Start().Run(time.Minute)
	m.Split(2, true)
	blocks, r := newsElsewhere(m.Routers[5]), m.Routers[0]
	m.Run(20 * time.Second)
	m.Split(2, false)
	if stale := staleFor(r, blocks, func() bool { return r.Node.Table().Stats().Doors > 5 }); stale > 0 {
		t.Errorf("for %v it has the mesh's routes, and answers without the news", stale)
	}
}

func TestARouterWhoseClocksStoodStillCatchesUpAtItsFriendsFirstWord(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 8, 1)
	r := m.Routers[0]
	r.ByteTime = 8 * time.Microsecond
	m.Start().Run(time.Minute)
	for _, friend := range r.Friends[1:] { // their tunnels stay up at this end, so it is never alone
		m.Cut[[2]int{friend, 0}] = true
	}
	blocks := newsElsewhere(m.Routers[4])
	r.Freeze(30 * time.Second)
	had := r.Node.Directory().Len()
	if stale := staleFor(r, blocks, func() bool { return r.Node.Directory().Len() > had+64 }); stale > 0 {
		t.Errorf("for %v it gets the news, and answers without the rest", stale)
	}
}

func TestAFriendsOwnPauseStartsNoCatchUp(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 8, 1).Start()
	m.Run(time.Minute)
	m.Routers[0].Freeze(time.Minute)
	if m.Until(5*time.Minute, func() bool { return !m.Routers[1].Node.CaughtUp() }) {
		t.Error("a router that has missed nothing catches up")
	}
}

// Neither can have all its records again, since a friend of one is off.
func TestTwoRoutersThatHaveLostRecordsOpenADoorIfNobodyElseDoes(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 3, 1).Start()
	block := m.Routers[0].Claim(1)
	isOpen := func() bool { return m.Routers[0].Node.Door().Open() || m.Routers[1].Node.Door().Open() }
	m.Routers[2].Kill()
	m.Run(3 * time.Second)
	for _, r := range m.Routers[:2] {
		r.Node.NoteLoss()
		r.Flush()
	}
	if m.Run(2 * time.Second); isOpen() {
		t.Error("a door stays open at once")
	}
	m.Must("a door opens", 20*time.Second, isOpen)
	m.Routers[1].Fetch(block, 1).From(m.Routers[0], nodemesh.Promised)
}
