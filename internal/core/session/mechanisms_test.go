package session

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// delay holds up each hello for a time, as a slow mesh does.
func (r *rig) delay(by func() time.Duration) {
	due := map[*path]time.Duration{}
	r.blocked = func(p *path) bool {
		if due[p] == 0 {
			due[p] = r.loop.Now() + by()
		}
		return r.loop.Now() < due[p]
	}
}

func TestAMeshThatIsOnlySlowRefusesNoConnection(t *testing.T) {
	for _, trip := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		r := newRig()
		r.delay(func() time.Duration { return trip })
		var all []*Stream
		for range 10 * second { // 100 a second
			for range 5 {
				all = append(all, r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil))
			}
			r.step(1)
		}
		r.step(10 * second)
		answered, refused := 0, 0
		for _, s := range all {
			if s.Established() {
				answered++
			} else if s.Err() != nil {
				refused++
			}
		}
		if answered != len(all) {
			t.Errorf("with a round trip of %v, %d of %d are answered and %d refused", trip, answered, len(all), refused)
		}
	}
}

// Some routers drop one direction only.
func TestADownloadLeavesAWayThatCarriesOnlyItsPings(t *testing.T) {
	w := newSite()
	v := w.ask(w.dial(), download)
	w.step(6)
	oneWay := w.paths[0]
	oneWay.stalled = true
	for range 37 * second {
		oneWay.near.Pass(oneWay.far)
		w.step(1)
	}
	v.expect(t, "the download", 4096, time.Minute)
}
