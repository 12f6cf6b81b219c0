package hide

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

const (
	// A probe is lost after probeWait, or after slowFactor times as long as the
	// last test's slowest answer took: a slow mesh is not a hostile one.
	probeWait    = 5 * time.Second
	maxProbeWait = time.Minute
	slowFactor   = 2
	// A probe's way is about five times as long as a first leg, and may take this many of its round trips.
	probeTrips = 5 * tripsToWait
	// Only a part of the mesh may be slow, so another guard's speed leaves the probes this long.
	hearsayWait = 25 * time.Second
	// After one lost probe, this many more are sent at once. If more than
	// tolerated of them are lost too, a herald or the guard is to blame.
	inquiryProbes = 16
	tolerated     = 2
	// A reader that needed more attempts than this has its block tested next.
	troubledAttempts = 1
	// A block is also tested when no session has come for this many usual gaps.
	silentGaps = 4
	minSilence = 2 * time.Second
	// Readers cannot have blocks tested, or heralds replaced, more often than this.
	hastenGap = 20 * time.Second
)

// tester pings the owner's blocks as a reader would, through the guard and
// random doors, to find a herald or guard that loses sessions. It tests at
// one rate however many blocks there are.
type tester struct {
	h       *Hider
	block   *block // under test, or asked for
	through *line
	began   time.Duration
	probes  []*session.Stream
	wait    time.Duration // for each round of this test
	slowest time.Duration // of its answers
	again   bool          // the last test of this block got nothing through, by another guard
	planned bool
	hastens sched.Budget
	task    sched.Task

	inquiredAt, verdictAt time.Duration

	visited   *block
	visitedAt time.Duration
	usualGap  time.Duration
	silence   sched.Task
}

func (t *tester) init(h *Hider) {
	t.h = h
	t.task.Run = t.run
	t.silence.Run = func() { t.hasten(t.visited) }
}

// arrived notes a reader's session. When sessions stop coming, the guard may
// have begun to drop them, and no reader can get through to say so.
func (t *tester) arrived(b *block) {
	now := t.h.now()
	t.usualGap += (min(now-t.visitedAt, t.h.Policy.SelfTest) - t.usualGap) / 4
	t.visited, t.visitedAt = b, now
	t.h.Loop.At(&t.silence, now+minSilence+silentGaps*t.usualGap)
}

// plan makes sure that a test is coming.
func (t *tester) plan() {
	if t.probes == nil && t.h.Policy.SelfTest > 0 && !t.planned {
		t.planned = true
		t.h.Loop.At(&t.task, t.h.now()+t.h.between(0, 2*t.h.Policy.SelfTest))
	}
}

func (t *tester) hasten(b *block) {
	if t.probes == nil && !t.again && t.h.Policy.SelfTest > 0 && t.hastens.Take(t.h.now(), hastenGap, 1) {
		t.block = b
		t.h.Loop.By(&t.task, t.h.now()+t.h.between(time.Second, 5*time.Second))
	}
}

func (t *tester) run() {
	h := t.h
	t.planned = false
	sent, lost, again := len(t.probes), 0, false
	for _, probe := range t.probes {
		if !probe.Established() {
			lost++
		}
	}

	switch {
	case sent == 0 && len(h.owner.order) > 0:
		if t.block == nil {
			t.block = h.owner.order[h.rand.IntN(len(h.owner.order))]
		}
		t.through, t.began = h.guards.working(), h.now()
		t.wait, t.slowest = min(max(probeWait, slowFactor*t.slowest), maxProbeWait), 0
		t.send(1)
	case sent == 1 && lost == 1:
		t.send(inquiryProbes) // the first stays open, in case it is only late
		t.inquiredAt, t.verdictAt = h.now(), h.now()+maxProbeWait
		t.through.measure()
	case lost > tolerated+1 && h.now() < t.verdictAt && t.fair():
		h.Loop.At(&t.task, t.verdictAt)
		return
	case lost > tolerated+1 && t.slowest < t.wait*3/4 && t.fair():
		again = t.judge(lost == sent)
	}

	if len(t.probes) > sent {
		h.Loop.At(&t.task, h.now()+t.wait)
		return
	}
	for _, probe := range t.probes {
		probe.Abort()
	}
	t.probes, t.again = nil, again
	// A guard that closes the leg to void a test must soon do so again, and that is counted.
	if voided := lost > 0 && !t.through.readyFor(true, h.now()-t.began); again || voided {
		t.planned = true
		h.Loop.At(&t.task, h.now()+h.between(probeWait, probeWait*3/2))
		return
	}
	t.block = nil
	if len(h.owner.order) > 0 {
		t.plan()
	}
}

// timed brings the verdict forward, by a round trip to any guard. A slow mesh delays them all, and a
// wrong verdict would show observers another path. One guard that answers late cannot put its own off.
func (t *tester) timed(l *line, trip time.Duration) {
	if len(t.probes) <= 1 || l.asked < t.inquiredAt {
		return
	}
	least := l.asked + t.wait
	if l != t.through {
		least = max(least, t.inquiredAt+hearsayWait)
	}
	t.verdictAt = min(t.verdictAt, max(least, l.asked+probeTrips*trip))
	t.h.Loop.By(&t.task, t.verdictAt)
}

// fair reports whether lost probes can only be a herald's or guard's doing, as far as we can see.
func (t *tester) fair() bool {
	b := t.block
	routed, _ := t.h.routed(b.holder.Block)
	return t.through != nil && t.through.readyFor(true, t.h.now()-t.began+probeWait) && t.h.survey.settled() &&
		!t.h.inTurmoil() && !b.stopped && b.leaveAt == 0 && b.Legs > 0 && b.spread && routed
}

func (t *tester) send(count int) {
	for i := 0; i < count && t.fair(); i++ {
		end := t.h.detour(t.block.holder.Block, t.h.survey.pool(), session.Way{Detour: t.h.rand.Uint64()}, func(door claim.Address, request []byte) *flow.End {
			var subject id
			copy(subject[:], door[:])
			end := t.h.branch(t.through.leg, subject, request)
			end.Lag(t.through.lag)
			return end
		})
		if end != nil {
			probe, sentAt := t.h.Sessions.Probe(claim.Link{Block: t.block.holder.Block, Pass: t.block.holder.Probe}, end), t.h.now()
			probe.Notify = func() {
				if probe.Established() {
					t.slowest, probe.Notify = max(t.slowest, t.h.now()-sentAt), nil
				}
			}
			t.probes = append(t.probes, probe)
		}
	}
}

// judge blames a herald that delivered nothing. If nothing at all got through, it
// blames the guard first, and asks for a longer test by the next guard.
func (t *tester) judge(allLost bool) (again bool) {
	if allLost && !t.again {
		t.h.guards.distrust(t.through)
		t.slowest = t.wait
		return true
	}
	var idle []claim.Address
	for _, tether := range t.block.tethers {
		if tether.expires == 0 && !t.block.lost(tether.herald) && !tether.provenSince(t.began) {
			idle = append(idle, tether.herald)
		}
	}
	if len(idle) > 0 {
		t.block.blame(idle[t.h.rand.IntN(len(idle))])
	}
	return false
}
