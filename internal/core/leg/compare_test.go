package leg

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
)

// stalledPair returns two guards, of which the first has had only the start of a page probe back.
func stalledPair(t *testing.T) (r *rig, first, second *Guest) {
	r = newRig(t)
	first, second = r.guest(0), r.guest(1)
	r.pass(5 * time.Second)
	far := r.farEnd(first)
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
	return r, first, second
}

// A router that drops pages is often on both legs, and would otherwise be found on one after the other.
func TestASiblingOfALegThatLosesPagesIsTestedWithOne(t *testing.T) {
	_, first, second := stalledPair(t)
	first.CompareWith(second, Anyone)
	if probe := second.end.probe; probe == nil || probe.size < PageSize {
		t.Errorf("its probe is %+v", probe)
	}
}

func TestADoorThatIsDrawnAfterPagesWereLostMustPassOne(t *testing.T) {
	r, first, _ := stalledPair(t)
	r.pass(5 * time.Second)
	drawn := r.guest(2)
	drawn.LearnFrom(first)
	if !drawn.score.pages {
		t.Error("a short probe will do")
	}
}
