package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func stepClock(r *nodemesh.Router, by time.Duration) {
	r.Skew += int64(by / time.Second)
	r.Node.MayHaveStood(by)
	r.Flush()
}

// servesAfterAStep sets the clock of an owner forward, while one of its friends is off.
func servesAfterAStep(t *testing.T, by time.Duration) error {
	m := nodemesh.New(t, 8, 1).Start()
	owner := m.Routers[0]
	block := owner.Claim(2)
	m.Routers[1].Kill()
	m.Run(time.Minute)
	stepClock(owner, by)
	if owner.Node.CaughtUp() {
		t.Fatal("it does not catch up")
	}
	if took := m.Routers[4].Fetch(block, 1).From(owner, promised); took > 3*time.Second {
		return fmt.Errorf("a page took %v", took)
	}
	return nil
}

func TestAClockThatIsSetALittleForwardTakesNoSiteDown(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if err := servesAfterAStep(t, 2*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAClockThatIsSetFarForwardTakesNoSiteDown(t *testing.T) {
	long.Test(t)
	t.Parallel()
	knownbug.Expect(t, "clock-step-darkens-a-site", servesAfterAStep(t, time.Hour))
}

func TestAClockThatIsSetDuringAStartShortensNoWait(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 8, 1).Start()
	r := m.Routers[0]
	r.Kill()
	m.Routers[1].Kill()
	r.Start()
	m.Run(2 * time.Second)
	if stepClock(r, 2*time.Second); m.Until(17*time.Second, r.Node.CaughtUp) {
		t.Error("it has not waited for the friend who is off")
	}
}

// One of its friends is off. Another has no other friend, so it catches up too, and tells the time only afterwards.
func TestARouterThatWakesCatchesUpOnlyOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, others := withOutsiders(t, 10, 1, 1)
	laptop := m.Routers[0]
	join(laptop, others[0])
	m.Start().Routers[1].Kill()
	m.Run(time.Minute)
	m.Split(1, true) // a sleeping machine keeps no datagrams, so it never sees its tunnels go down
	laptop.Freeze(15 * time.Second)
	m.Split(1, false)
	stepClock(laptop, 15*time.Second)
	m.Must("it catches up", promised, laptop.Node.CaughtUp)
	if m.Until(time.Minute, func() bool { return !laptop.Node.CaughtUp() }) {
		t.Error("it has begun to catch up again")
	}
}
