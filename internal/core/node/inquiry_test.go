package node_test

import (
	"testing"
	"time"
)

// A change of metrics that a reader could bring about would name the owner.
func TestNoCrowdHasAFriendShunnedWhoseOwnWayOnIsSlow(t *testing.T) {
	t.Parallel()
	m, others := withOutsiders(t, 20, 5, 1)
	owner, friend, narrow, other, between := others[0], others[1], others[2], others[3], others[4]
	owner.join(friend, other)
	narrow.join(friend, m.routers[10])
	between.join(other, m.routers[0])
	between.delay = 100 * time.Millisecond
	block := m.start().routers[owner.number].claim(2)
	narrow.byteTime = 8 * time.Millisecond / 64 // kbit/s
	m.run(10 * time.Second)
	for i := range 100 {
		m.routers[i%20].fetch(block, 50)
	}
	if m.until(2*time.Minute, func() bool { return owner.node.Drops(0) }) {
		t.Errorf("the friend is shunned at %v", m.loop.Now())
	}
}
