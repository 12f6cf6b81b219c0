package door

import (
	"fmt"
	"slices"
	"strings"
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

func TestATetherThatLostItsSeatGetsItBackWhenThatIsFree(t *testing.T) {
	for _, away := range []bool{false, true} {
		r := newRig(t)
		wanted, other := r.tether(1), r.tether(1)
		other.Holder[0]++
		other.Sign(claim.NewSigner(r.serving))
		first := r.guest(r.herald, leg.Herald, wanted)
		r.Pass(time.Second)
		second := r.guest(r.herald, leg.Herald, other)
		if r.Pass(time.Second); away {
			first.HangUp()
		}
		second.Drop(other.ID())
		r.Pass(10 * time.Second)
		if r.knock("hello"); len(first.visits) != 1 {
			t.Errorf("with a new leg %v, the tether has no seat", away)
		}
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

func TestHellosThatEveryHolderRefusesKeepNoHolderFromItsReaders(t *testing.T) {
	r := newRig(t)
	second := r.tether(2)
	second.Holder[0]++
	second.Sign(claim.NewSigner(r.serving))
	first, other := r.guest(r.herald, leg.Herald, r.tether(1)), r.guest(r.herald, leg.Herald, second)
	r.Pass(time.Second)
	r.knock("revoked")
	for _, holder := range []*guest{first, other} {
		holder.visits[0].WriteRecord(nil) // as a guard does when its guest has closed the flow
		r.Pass(50 * time.Millisecond)
	}
	call := r.call("to the other")
	call.Pick = 1
	r.reader.Call(call, []byte("to the other"))
	r.Pass(50 * time.Millisecond)
	r.answer(other)
	if r.knock("to the first"); len(first.visits) != 2 {
		t.Error("no pick leads to the first holder")
	}
}

// A revoked link passes the gate, and its holder then closes the flow.
func TestARefusedReaderCannotTellWhetherTheHolderIsUp(t *testing.T) {
	heard := func(secret claim.Secret, up bool) (log []string) {
		r := newRig(t)
		r.secret = secret
		owner := r.owner()
		if !up {
			r.Table.Withdraw(r.Loop.Now(), r.guard.Address())
			owner.HangUp()
		}
		for range 2 { // the second is a replay
			r.Pass(time.Minute)
			// The reader is its own entry, and so hears all that the herald says.
			began, reader := r.Loop.Now(), r.herald.entry.knock(way{door: r.herald.Address()}, r.call("hello"), []byte("hello"))
			for !reader.Closed() && r.Loop.Now() < began+time.Minute {
				if r.Pass(time.Millisecond); len(owner.visits) > 0 && r.Loop.Now() == began+333*time.Millisecond {
					owner.visits[len(owner.visits)-1].Close()
				}
				if record, ok := reader.ReadRecord(); ok {
					log = append(log, fmt.Sprint(len(record), " bytes at ", r.Loop.Now()-began))
				}
			}
			log = append(log, fmt.Sprint("over at ", r.Loop.Now()-began))
		}
		return log
	}
	if up, down := heard(claim.Secret{3}, true), heard(claim.Secret{3}, false); !slices.Equal(up, down) {
		t.Errorf("from a holder that is up it hears %q, and otherwise %q", up, down)
	}
	if up := heard(claim.Secret{}, true); slices.Equal(up, heard(claim.Secret{}, false)) {
		t.Errorf("a public block's reader is not told either: %q", up)
	}
}

func TestAFullHeraldStillShowsTethersAndTrouble(t *testing.T) {
	r := newRig(t)
	r.secret = claim.Secret{3}
	r.owner()
	h, poll := &r.herald.herald, &leg.Poll{Wanted: true}
	h.tethers += 100_000
	if b := h.bulletin(poll); b.Present.Lacks(poll, r.tether(0).ID()) || len(b.Marks) > 0 || len(b.Encode()) > leg.MaxShown {
		t.Errorf("calm: %v", b)
	}
	r.knockInTurn("one", troubleAfter)
	r.knockInTurn("two", troubleAfter)
	r.knockInTurn(strings.Repeat("long", leg.MaxShown/4), troubleAfter)
	if b := h.bulletin(poll); !b.Lists(poll.Mark(r.tether(0).ID())) || len(b.Hellos) != 1 || string(b.Hellos[0]) != "two" {
		t.Errorf("troubled: %v", b)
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
