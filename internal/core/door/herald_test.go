package door

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
)

func TestAHeraldWantsProofOfTheServingKey(t *testing.T) {
	r := newRig(t)
	forged, moved, elsewhere := r.tether(1), r.tether(2), r.tether(3)
	forged.Sign(claim.NewSigner(claim.ServingKey{9}))
	moved.Seat[7]++
	elsewhere.Herald = r.guard.Address()
	elsewhere.Sign(claim.NewSigner(r.serving))
	stranger := r.guest(r.herald, leg.Herald, forged, moved, elsewhere)
	r.Pass(time.Second)
	if reader := r.knock("hello"); len(stranger.visits) > 0 || !reader.Closed() {
		t.Error("a stranger is given the block's readers")
	}
	owner := r.owner()
	if r.knock("again"); len(owner.visits) != 1 {
		t.Error("the owner is not")
	}
}

func TestAGuardCannotCrowdOutAnotherByRepeatingItsTether(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	for range 2 * maxSeats {
		r.guest(r.herald, leg.Herald, r.tether(1)) // it lets hellos wait
	}
	r.Pass(time.Second)
	r.fetch(owner, "hello")
	if r.Pass(time.Second); len(owner.visits) != 1 || r.herald.Stats().Heralded != 2 {
		t.Errorf("the honest guard had %d hellos, and there are %d seats", len(owner.visits), r.herald.Stats().Heralded)
	}
}

func TestFormerGuardsThatFailGiveUpTheirSeatsFirst(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	for n := range 2 * maxSeats {
		r.guest(r.herald, leg.Herald, r.tether(1+n))
		r.Pass(time.Second)
		r.fetch(owner, string(rune('a'+n)))
		if !r.Until(leg.MaxSilence, func() bool { return len(owner.visits) > n }) {
			t.Fatalf("the honest guard has lost its seat to %d others", 1+n)
		}
		r.answer(owner).Close()
	}
	if seats := r.herald.Stats().Heralded; seats != maxSeats {
		t.Errorf("%d seats", seats)
	}
}

func TestAHeraldPassesNothingToAReplacedClaim(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	r.replaced = true
	if reader := r.knock("hello"); len(owner.visits) > 0 || !reader.Closed() {
		t.Error("the old holder has a visit")
	}
}
