package leg

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

// farEnd returns the door's end of a guest's leg.
func (r *rig) farEnd(g *Guest) *flow.End { return r.host.clients[g.name].leg.channel.End }

// settled returns a guest whose leg has a round trip of 100 ms, and is not under test.
func (r *rig) settled() *Guest {
	r.delay = 100 * time.Millisecond
	g := r.Guest(r.Self, ID{1}, Options{Role: Guard, Keepalive: 24 * time.Hour})
	r.pass(5 * time.Second)
	return g
}

func swallow(*flow.End) {}

func TestAReplayedHelloOfAForgottenGuestKeepsNoPlace(t *testing.T) {
	r := newRig(t)
	r.settled().Close()
	r.pass(time.Second)
	replay := r.Open(r.Self, flow.Options{})
	replay.WriteRecord(slices.Clone(r.hellos[0]))
	if r.pass(3 * MaxSilence); r.host.Guests() != 0 || !replay.Closed() {
		t.Error("the door keeps it")
	}
}

func TestAProbeThatOnePingOvertakesCondemnsNothing(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	far := r.farEnd(g)
	accept := far.OnBranch
	far.OnBranch = func(end *flow.End) {
		virtual.At(r.Loop, r.Loop.Now()+g.Leg().timeout()+r.delay*3/2, func() { accept(end) })
	}
	g.Probe()
	if r.pass(5 * time.Second); r.Counts.Condemned > 0 {
		t.Error("the leg is condemned")
	}
}

func TestALegThatSwallowsEverythingIsLeftAfterHalfAMinute(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	far := r.farEnd(g)
	far.OnBranch = swallow
	far.Watch(&sched.Task{Run: func() {}})
	g.Probe()
	if r.pass(MaxSilence - time.Second); g.legs != 1 {
		t.Error("time alone has condemned it early")
	}
	if r.pass(5 * time.Second); g.legs != 2 || !g.Up() {
		t.Error("no new leg has taken its place")
	}
}

func TestAForgedEchoCondemnsALeg(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	r.farEnd(g).OnBranch = func(end *flow.End) { end.Write(make([]byte, shortProbe)) }
	g.Probe()
	if r.pass(time.Second); g.Sound() {
		t.Error("it is taken for an answer")
	}
}

func TestAPageProbeThatTricklesThroughAQueueCondemnsNothing(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	far := r.farEnd(g)
	accept := far.OnBranch
	var queued *flow.End
	near, echo := r.Flows.Pipe()
	far.OnBranch = func(end *flow.End) { queued = end; accept(echo) }
	g.Leg().ProbePage()
	for buf := make([]byte, shortProbe); r.Loop.Now() < MaxSilence; r.pass(time.Second) {
		queued.Pass(near)
		r.pass(250 * time.Millisecond)
		queued.Write(buf[:near.Read(buf)])
	}
	if r.Counts.Condemned > 0 {
		t.Error("the leg is condemned")
	}
}

// Any reader can say that its session has stalled.
func TestStallsCauseFewProbes(t *testing.T) {
	for name, c := range map[string]struct {
		probe func(*Leg)
		most  uint64
	}{"page": {(*Leg).ProbePage, 5}, "short": {(*Leg).Probe, 80}} {
		r := newRig(t)
		g := r.settled()
		before := r.Counts.Probes
		for range 600 {
			c.probe(g.Leg())
			r.pass(100 * time.Millisecond)
		}
		if probes := r.Counts.Probes - before; probes > c.most {
			t.Errorf("%d %s probes in a minute", probes, name)
		}
	}
}

func TestSwallowedLegsAreTriedBrisklyAndRefusedOnesEverMoreRarely(t *testing.T) {
	r := newRig(t)
	r.Accept = swallow
	swallowed := r.guest(1)
	if r.pass(12 * time.Second); swallowed.legs < briskTries {
		t.Errorf("%d paths were tried in 12 s", swallowed.legs)
	}
	r.Accept = (*flow.End).Close
	refused := r.guest(2)
	if r.pass(2 * time.Minute); refused.legs > 60 {
		t.Errorf("%d legs were refused in two minutes", refused.legs)
	}
}

func TestALegThatFollowsACondemnedOneIsNotUsedUntilItPassesAProbe(t *testing.T) {
	r := newRig(t)
	r.radius = 200 * time.Millisecond
	g := r.settled()
	r.farEnd(g).OnBranch = swallow
	g.Probe()
	r.greeted = func(far *flow.End) { far.OnBranch = swallow }
	used := virtual.Until(r.Loop, 20*time.Second, func() bool { return g.legs > 1 && g.Up() })
	if used || g.legs < 3 {
		t.Errorf("leg %d is used: %v", g.legs, used)
	}
}

func TestHoldDownsDoubleAndAreForgottenAndAConvictionLasts(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	heldFor := func(blame func()) time.Duration {
		began := r.Loop.Now()
		blame()
		virtual.Until(r.Loop, time.Hour, g.Sound)
		return r.Loop.Now() - began
	}
	held := []time.Duration{heldFor(g.Fault), heldFor(g.Fault), heldFor(g.Convict)}
	r.pass(2 * FaultMemory)
	g.Wake()
	r.pass(time.Second)
	if held = append(held, heldFor(g.Fault)); !slices.Equal(held, []time.Duration{holdDown, 2 * holdDown, FaultMemory, holdDown}) {
		t.Errorf("it is held down for %v", held)
	}
}

func TestALegThatFailsAgainAfterPassingAProbeIsHeldDownLonger(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	for range 2 {
		g.Leg().condemn()
		r.pass(2 * time.Second)
	}
	if r.pass(holdDown); !g.Up() || g.Sound() {
		t.Errorf("up: %v, sound: %v", g.Up(), g.Sound())
	}
}

// One cut can break a quarter of all legs.
func TestLegsThatCanWaitAreOpenedAgainSlowly(t *testing.T) {
	r := newRig(t)
	var guests []*Guest
	for n := range byte(200) {
		guests = append(guests, r.Guest(r.Self, ID{n}, Options{Keepalive: time.Hour, Urgent: func(int) bool { return false }}))
	}
	r.pass(time.Minute)
	for _, g := range guests {
		g.HangUp()
	}
	r.pass(time.Second)
	early := r.host.Guests()
	if r.pass(MaxSilence); early > len(guests)/4 || r.host.Guests() != len(guests) {
		t.Errorf("%d legs are back in a second, and %d in the end", early, r.host.Guests())
	}
}

func TestAnIdleLegThatLosesBranchesIsFoundOut(t *testing.T) {
	r := newRig(t)
	g := r.guest(1)
	r.pass(time.Second)
	r.farEnd(g).OnBranch = swallow
	if r.pass(3 * g.Keepalive); g.legs == 1 {
		t.Error("it is still in use")
	}
}
