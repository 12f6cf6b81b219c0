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

func TestEveryPauseOfAMachineStartsACatchUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for friends := 1; friends <= 3; friends++ {
		m, others := withOutsiders(t, 10, 1, 1)
		r := others[0]
		join(r, m.Routers[:friends]...)
		m.Start().Run(time.Minute)
		for pause := range 5 {
			m.Split(10, true)
			r.Freeze(8 * time.Second)
			m.Split(10, false)
			if !m.Until(2*time.Second, func() bool { return !r.Node.Directory().CaughtUp() }) {
				t.Fatalf("with %d friends, pause %d has started none", friends, pause)
			}
			m.Run(30 * time.Second)
		}
	}
}

func TestAFriendWhomAnotherDoesNotBearOutStartsOneCatchUpInTenMinutes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, others := withOutsiders(t, 10, 1, 1)
	r, catchUps := others[0], 0
	join(r, m.Routers[:2]...)
	m.Start().Run(time.Minute)
	for lie := range int64(18) {
		if r.Node.HearTime(1, 2e9+1000*lie); !r.Node.Directory().CaughtUp() {
			catchUps++
		}
		r.Flush()
		m.Run(30 * time.Second)
	}
	if catchUps != 1 {
		t.Errorf("it has started %d", catchUps)
	}
}

func TestAClockThatIsSetExcusesNoLaterPause(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const s = time.Second
	for _, c := range []struct{ earlier, step, pause time.Duration }{{8 * s, 8 * s, 40 * s}, {8 * s, 8 * s, 8 * s}, {0, time.Hour, 40 * s}, {0, 8 * s, 40 * s}} {
		for off := range 2 {
			m, others := withOutsiders(t, 10, 1, 1)
			r := others[0]
			join(r, m.Routers[:2]...)
			m.Start().Run(time.Minute)
			pause := func(length time.Duration) {
				m.Split(10, true)
				r.Freeze(length)
				m.Split(10, false)
			}
			if c.earlier > 0 {
				pause(c.earlier)
				m.Run(7 * time.Second)
			}
			stepClock(r, c.step)
			m.Run(12 * time.Second)
			m.Must("it catches up", promised, r.Node.CaughtUp)
			m.Routers[off].Kill()
			if pause(c.pause); !m.Until(2*time.Second, func() bool { return !r.Node.Directory().CaughtUp() }) {
				t.Errorf("%+v, with friend %d off: the pause has started no catch-up", c, off)
			}
		}
	}
}
