package owner

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/sched"
)

// probedSince reports whether a leg has answered a probe since a moment that has only just gone by. If not, it gets one.
func probedSince(m *doorset.Member, then time.Duration) bool {
	damning, next := m.Vouches(then)
	return damning || next != sched.Never
}

// underTest returns an owner that has just sent a first ping, which no stub passes on.
func underTest(t *testing.T) (r *rig, guard, standby *doorset.Member) {
	r = newRigWithGuards(t, 3)
	block, h := holding(1, 1, 2)
	r.hold(h)
	r.Pass(10 * time.Second) // a leg that has just been probed is not probed again
	r.owner.tester.test(r.owner.blocks[block])
	guards := r.owner.DoorSets.Guards.Usable()
	return r, guards[0], guards[1]
}

func TestAGuardGetsNoProbeToWarnItOfATest(t *testing.T) {
	r, guard, _ := underTest(t)
	began := r.Loop.Now()
	if r.Pass(100 * time.Millisecond); probedSince(guard, began) {
		t.Error("it is probed")
	}
}

func TestBothLegsAreProbedWhenATestEnds(t *testing.T) {
	r, guard, standby := underTest(t)
	ended := r.Loop.Now()
	r.owner.tester.stop()
	r.Pass(100 * time.Millisecond)
	if one, other := probedSince(guard, ended), probedSince(standby, ended); !one || !other {
		t.Errorf("the guard is probed: %v, and the standby: %v", one, other)
	}
}

func TestTheLegThatLostAFirstPingIsProbedThoughAnotherTakesTheSecond(t *testing.T) {
	r, _, standby := underTest(t)
	tester := &r.owner.tester
	lost := tester.dueAt
	if r.Pass(lost - r.Loop.Now() + 100*time.Millisecond); !tester.second || tester.via == standby {
		t.Fatal("no second ping has left by a third guard")
	}
	if !probedSince(standby, lost) {
		t.Error("it is not probed")
	}
}

// The verdict may be wrong, and the standby hostile.
func TestAGuardThatIsHeldDownGetsAnswersUntilItsLegIsDown(t *testing.T) {
	r := newRig(t)
	_, h := holding(1, 1, 2)
	r.hold(h)
	guard := r.owner.DoorSets.Guards.Usable()[0]
	guard.Convict()
	if !r.Until(5*time.Second, func() bool { return tetherAt(r.doors[1], h).Tether != nil }) {
		t.Fatal("the standby does not take over")
	}
	for i, door := range r.doors[:2] {
		if k := tetherAt(door, h); !r.answers(k.Guest, k.Tether) {
			t.Errorf("guard %d gets no answer", i)
		}
	}
	if guard.Sound() {
		t.Fatal("the guard is no longer held down")
	}
	over := guard.Leg()
	guard.HangUp()
	near, far := r.Flows.Pipe()
	r.owner.Visit(far, over, r.visit(tetherAt(r.doors[0], h).Tether))
	if r.Pass(time.Second); near.Buffered() > 0 {
		t.Error("a guard whose leg is down gets an answer")
	}
}

func TestAPingThatTheHolderItselfMayHaveDroppedConvictsNoGuard(t *testing.T) {
	for _, hellos := range []int{100, 1100} {
		r, guard, _ := underTest(t)
		holder := &r.owner.tester.block.holder
		for range 10 {
			for range hellos {
				_, end := r.Flows.Pipe()
				r.owner.Sessions.Serve(end, nil, holder, guard.Door(), nil)
			}
			r.Pass(time.Second)
		}
		if guard.HeldDown() != (hellos == 100) {
			t.Errorf("beside bursts of %d hellos, the guard is held down: %v", hellos, guard.HeldDown())
		}
	}
}
