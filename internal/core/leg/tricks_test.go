package leg

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

// recorded returns the first record of a branch that one end starts, which goes no further.
func recorded(r *rig, from, to *Leg) (record []byte) {
	accept := to.channel.End.OnBranch
	to.channel.End.OnBranch = func(end *flow.End) {
		Await(r.Loop, end, func(first []byte) { record = slices.Clone(first) })
	}
	from.Branch(nil)
	r.pass(5 * time.Second)
	to.channel.End.OnBranch = accept
	return record
}

func TestForgedBranchesExcuseNoFriendsSilence(t *testing.T) {
	for name, forge := range map[string]func(r *rig, guest, door *Leg) []byte{
		"made up":   func(*rig, *Leg, *Leg) []byte { return make([]byte, 100) },
		"repeated":  func(r *rig, guest, door *Leg) []byte { return recorded(r, door, guest) },
		"reflected": recorded,
	} {
		r := newRig(t)
		g, behindFriend := r.settled(), new(backlog)
		door := r.host.clients[g.name].Leg()
		record := forge(r, g.Leg(), door)
		g.Leg().backlog = behindFriend // a router's own door has none
		for range 10 {
			door.channel.End.Branch().WriteRecord(slices.Clone(record))
		}
		if r.pass(time.Second); behindFriend.endsAt-r.Loop.Now() > slowestStart {
			t.Errorf("ten branches that are %s excuse it for %v", name, behindFriend.endsAt-r.Loop.Now())
		}
		for range 10 {
			door.Branch(nil)
		}
		if r.pass(time.Second); behindFriend.endsAt-r.Loop.Now() < 9*slowestStart {
			t.Errorf("after those that are %s, ten true ones excuse it for %v", name, behindFriend.endsAt-r.Loop.Now())
		}
	}
}

// A router on the way cannot tell probes from sessions, so it sends every branch back and passes none on.
func TestAProbeThatIsReflectedToItsSenderDoesNotPass(t *testing.T) {
	r := newRig(t)
	g := r.settled()
	far := r.farEnd(g)
	far.OnBranch = func(end *flow.End) {
		back := far.Branch()
		relay := &sched.Task{Run: func() { end.Pass(back); back.Pass(end) }}
		end.Watch(relay)
		back.Watch(relay)
	}
	g.Probe()
	if r.pass(5 * time.Second); r.Counts.Condemned == 0 {
		t.Error("the guest has answered its own probe")
	}
}

func TestANameThatWasHeldBackDisplacesNoLaterLeg(t *testing.T) {
	r := newRig(t)
	earlier, _ := channel.Dial(r.Open(r.Self, flow.Options{}), r.Source, &r.SelfClaim, TagLeg, fixed.Append(nil, &hello{Role: Guard}))
	r.pass(time.Second)
	if _, welcomed := earlier.Next(); !welcomed {
		t.Fatal("the earlier leg has no welcome")
	}
	g := r.settled()
	earlier.Send(append([]byte{opName}, g.name[:]...))
	if r.pass(time.Second); g.legs != 1 || !g.Up() || !earlier.End.Closed() {
		t.Errorf("the guest has needed %d legs", g.legs)
	}
}

// Each repeat would have the entry knock at the same heralds, in a rhythm of the friend's choosing.
func TestADoorTakesARecordedCallOnlyOnce(t *testing.T) {
	r, calls := newRig(t), 0
	g := r.settled()
	r.host.Call = func(*Client, *flow.End, []byte) { calls++ }
	record := recorded(r, g.Leg(), r.host.clients[g.name].Leg())
	for range 10 {
		g.end.channel.End.Branch().WriteRecord(slices.Clone(record))
	}
	if r.pass(time.Second); calls != 1 {
		t.Errorf("it has taken it %d times", calls)
	}
}
