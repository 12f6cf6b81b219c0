package leg

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/harness/virtual"
)

func TestASilentBranchIsClosedAsLateAsAnyOther(t *testing.T) {
	r := newRig(t)
	r.radius = 200 * time.Millisecond
	g := r.guest(1)
	r.pass(time.Second)
	branch, began := r.host.clients[g.name].leg.channel.End.Branch(), r.Loop.Now()
	if virtual.Until(r.Loop, time.Minute, branch.Closed); r.Loop.Now()-began != MaxSilence+g.lag {
		t.Errorf("it is closed after %v, on a leg that is padded by %v", r.Loop.Now()-began, g.lag)
	}
}

// The radius comes with the welcome, so the delay line has not held that back.
func TestTheAnswerToAFirstWelcomeIsPadded(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
		r := newRig(t)
		r.radius, r.delay = 200*time.Millisecond, delay
		var welcomed time.Duration
		r.greeted = func(*flow.End) { welcomed = r.Loop.Now() }
		r.guest(1)
		virtual.Until(r.Loop, time.Second, func() bool { return r.host.Guests() == 1 })
		if (r.Loop.Now() - welcomed - r.radius).Abs() > 2*time.Millisecond {
			t.Errorf("a guest %v away answers in %v", delay, r.Loop.Now()-welcomed)
		}
	}
}

func TestALateProbeCountsThoughItComesWithThePong(t *testing.T) {
	r := newRig(t)
	r.radius = 200 * time.Millisecond
	g := r.guest(1)
	g.score.strays, g.lag = 1, time.Millisecond
	// The path stalls, and then lets all go at once.
	var accept func(*flow.End)
	var stalled []*flow.End
	r.greeted = func(far *flow.End) {
		accept, far.OnBranch = far.OnBranch, func(end *flow.End) { stalled = append(stalled, end) }
	}
	if !virtual.Until(r.Loop, 10*time.Second, func() bool { return g.Late() }) {
		t.Fatal("the probe is never late")
	}
	accept(stalled[0])
	if r.pass(time.Second); !g.Up() {
		t.Error("the leg is never used")
	}
}

// A sweep is a record of a few bytes, and takes no turn at the gate.
func TestNeedlessSweepsCostNothing(t *testing.T) {
	r := newRig(t)
	g := r.guest(1, 1, 2, 3)
	r.pass(time.Second)
	c := r.host.clients[g.name]
	if sorts := testing.AllocsPerRun(10, func() { c.obey(opSweep, nil) }); sorts > 0 || len(r.held) != 3 {
		t.Errorf("a sweep allocates %v times, and leaves %d tethers", sorts, len(r.held))
	}
}

// A guest's first record is a pong, which was once taken for the answer to a ping.
func TestAnHonestLegThatIsReopenedInASlowSpellIsNotCondemned(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 800 * time.Millisecond, 1500 * time.Millisecond} {
		r := newRig(t)
		r.delay = 20 * time.Millisecond
		g := r.guest(1, 1)
		r.pass(time.Second)
		c := r.host.clients[g.name]
		c.Leg().Probe()
		r.pass(time.Second)
		old := c.leg
		r.delay = delay
		g.HangUp()
		virtual.Until(r.Loop, time.Minute, func() bool { return c.leg != nil && c.leg != old })
		c.Leg().ProbePage()
		if r.pass(10 * time.Second); r.Counts.Condemned > 0 || !g.Sound() {
			t.Errorf("with a round trip of %v, %d legs were condemned", delay, r.Counts.Condemned)
		}
	}
}

func TestADoorProbesALegOnlyWhenAVisitIsLate(t *testing.T) {
	for _, answers := range []bool{true, false} {
		r := newRig(t)
		g := r.Guest(r.Self, ID{1}, Options{Keepalive: time.Hour, Visit: func(end *flow.End, _ *Leg, _ []byte) {
			if answers {
				end.WriteRecord([]byte("a reply"))
			}
		}})
		r.pass(time.Second)
		r.host.clients[g.name].Visit(nil)
		if r.pass(10 * time.Second); (r.Counts.Probes == 0) != answers || r.Counts.Probes > 1 {
			t.Errorf("%d probes; the visit was answered: %v", r.Counts.Probes, answers)
		}
	}
}

func TestAVisitRightBehindTheFirstWelcomeIsPadded(t *testing.T) {
	r := newRig(t)
	r.radius = 200 * time.Millisecond
	var sent, came time.Duration
	welcome := r.Accept
	r.Accept = func(end *flow.End) {
		welcome(end)
		r.host.Noted = func(c *Client, _ *Tether) { c.Visit(nil); sent = r.Loop.Now() }
	}
	g := r.guest(1, 1)
	r.pass(time.Second)
	vanish(g)
	g = r.guest(1, 1)
	g.Visit = func(*flow.End, *Leg, []byte) { came = r.Loop.Now() }
	g.ticket = r.host.clients[g.name].ticket // the door need not wait for a first word
	if r.pass(time.Second); came-sent < r.radius-2*time.Millisecond {
		t.Errorf("a visit that was sent at %v is taken at %v", sent, came)
	}
}
