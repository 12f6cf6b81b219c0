package leg

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
)

// stalledSet returns two guards, of which the first has had only the start of a page probe back.
func stalledSet(t *testing.T) (*rig, *DoorSet) {
	r := newRig(t)
	set := &DoorSet{t: &DoorSets{d: r.Dialer}}
	for name := range 2 {
		set.members = append(set.members, &Member{Guest: r.guest(name)})
	}
	r.pass(5 * time.Second)
	first := set.members[0]
	far := r.farEnd(first.Guest)
	accept := far.OnBranch
	var probe *flow.End
	near, echo := r.Flows.Pipe()
	far.OnBranch = func(end *flow.End) { probe = end; accept(echo) }
	first.Leg().ProbePage()
	r.pass(100 * time.Millisecond)
	probe.Pass(near)
	r.pass(100 * time.Millisecond)
	start := make([]byte, 2*shortProbe)
	probe.Write(start[:near.Read(start)])
	r.delay = time.Second
	far.Lag(r.delay) // so that the pings which condemn it take a while
	for began := r.Loop.Now(); !first.end.stalled(); r.pass(10 * time.Millisecond) {
		if r.Loop.Now() > began+MaxSilence {
			t.Fatal("the probe never stalls")
		}
	}
	return r, set
}

// A router that drops pages is often on both legs, and would otherwise be found on one after the other.
func TestASiblingOfALegThatLosesPagesIsTestedWithOne(t *testing.T) {
	_, set := stalledSet(t)
	set.compare()
	if probe := set.members[1].end.probe; probe == nil || probe.size < pageProbe {
		t.Errorf("its probe is %+v", probe)
	}
}

func TestADoorThatIsDrawnAfterPagesWereLostMustPassOne(t *testing.T) {
	r, set := stalledSet(t)
	r.pass(5 * time.Second)
	set.add(Choice{Door: r.Self, Via: Anyone})
	if !set.members[2].score.pages {
		t.Error("a short probe will do")
	}
}
