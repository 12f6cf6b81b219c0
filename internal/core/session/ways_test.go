package session

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
)

// openOnly swallows every flow of the reader but those on ways that work.
func (r *rig) openOnly(works func(Way) bool) {
	open := r.reader.Open
	r.reader.Open = func(block claim.Address, way Way) *flow.End {
		end := open(block, way)
		r.paths[len(r.paths)-1].stalled = !works(way)
		return end
	}
}

func TestAStreamThatWasTurnedAwayTriesEveryTether(t *testing.T) {
	r := newRig()
	r.openOnly(func(Way) bool { return false })
	r.reader.Dial(claim.Link{}, Service{}, nil).dialer.misled = 1
	r.step(8 * second)
	if len(r.paths) < 7 {
		t.Fatalf("only %d hellos were sent", len(r.paths))
	}
	var tags []byte
	for i, p := range r.paths {
		hello, _ := p.near.ReadRecord()
		if tags = append(tags, hello[0]); tags[i] != tags[0]+byte(i) {
			t.Fatalf("the hellos skip %v tethers", tags)
		}
	}
}

func TestAStuckStreamTakesTheDetourThatAnotherHasFound(t *testing.T) {
	r := newRig()
	var good Way
	finding := false
	r.openOnly(func(way Way) bool {
		if finding && way.Detour != 0 {
			good, finding = way, false
		}
		return good.Detour != 0 && way == good
	})
	stuck := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(3 * second) // its races are at 1.5, 3.75 and 6.75 s
	lucky := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(second)
	finding = true
	if r.step(second); !lucky.Established() || !stuck.Established() {
		t.Errorf("answered: the finder %v, the other %v", lucky.Established(), stuck.Established())
	}
}
