package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestALargeMeshOfRightClocksAgreesOnTheRightTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 40, 1)
	for _, r := range m.Routers {
		r.Skew = -3 * claim.DaySeconds
		r.Start()
	}
	m.Run(5 * time.Minute)
	for _, r := range m.Routers {
		rebootWith(r, 0)
		m.Run(30 * time.Second)
	}
	m.Run(10 * time.Minute)
	for _, r := range m.Routers {
		if clock := r.Node.Clock(); clock.Unix() != clock.Own() {
			t.Errorf("router %d's agreed time is still wrong by %d s", r.Number, clock.Unix()-clock.Own())
		}
	}
}

func TestARouterWhoseClocksHaveStoodFindsTheTimeAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, stood := range []time.Duration{time.Minute, 4 * time.Minute} { // its tunnels resume, or begin anew
		m := nodemesh.New(t, 6, 1).Start()
		frozen, other := m.Routers[0], m.Routers[3]
		m.Run(time.Minute)
		frozen.Freeze(stood)
		m.Run(time.Minute)
		if slow := other.Node.Clock().Unix() - frozen.Node.Clock().Unix(); slow > 2 {
			t.Errorf("after %v, its agreed time is slow by %d s", stood, slow)
		}
	}
}

func TestWrongWitnessesLetNoRecordedRequestRepeat(t *testing.T) {
	long.Test(t)
	if err := replayBesideWrongWitnesses(t, func(m *nodemesh.Mesh) { m.Private = true }); err != nil {
		t.Error(err)
	}
}

func TestWrongWitnessesLetNoEarlyRequestRepeat(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, fixed := range map[string]bool{"the fixed request": true, "under a slot key": false} {
		t.Run(name, func(t *testing.T) {
			if err := replayBesideWrongWitnesses(t, func(m *nodemesh.Mesh) { m.Fixed = fixed }); err != nil {
				t.Error(err)
			}
		})
	}
}

func replayBesideWrongWitnesses(t *testing.T, choose func(*nodemesh.Mesh)) error {
	t.Parallel()
	m := nodemesh.New(t, 12, 1)
	choose(m)
	m.Start()
	owner, reader := m.Routers[0], m.Routers[6]
	block, replay := owner.Claim(1), reader.Node.RecordHellos()
	m.Run(promised)
	reader.Fetch(block, 1).From(owner, promised)
	floor := owner.Node.Clock().Unix() // this mesh has no sealed pages, which would have at least that
	owner.Adjust = func(c *node.Config) { c.EarlyCovered = func(stamp int64) bool { return stamp > floor } }
	for _, r := range m.Routers {
		if r != reader {
			rebootWith(r, -60)
		}
	}
	m.Run(time.Minute)
	reader.Flush()
	replay()
	reader.Flush()
	m.Run(5 * time.Second)
	if owner.Requests > 1 {
		return fmt.Errorf("the request was served %d times", owner.Requests)
	}
	return nil
}
