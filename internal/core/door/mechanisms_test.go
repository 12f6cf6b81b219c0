package door

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// playGuard tethers the block at the herald, as a holder's nth guard would.
func (r *rig) playGuard(holder, n byte) *guest {
	t := &leg.Tether{Herald: r.herald.Address(), Claim: r.claim, Holder: [4]byte{holder}, Seat: [8]byte{holder, n}}
	t.Sign(claim.NewSigner(r.serving))
	g := r.guest(r.herald, leg.Herald, t)
	r.Pass(time.Second)
	return g
}

func rest(end *flow.End) string {
	data := make([]byte, end.Buffered())
	return string(data[:end.Read(data)])
}

func TestHeraldsAreRacedAndTwoHoldersAnswersNeverMix(t *testing.T) {
	r := newRig(t)
	guard := r.playGuard(1, 0) // it stands for two, of different holders
	call := r.call("hello")
	call.Heralds[1] = call.Heralds[0]
	reader := r.reader.Call(call, []byte("hello"))
	if r.Pass(50 * time.Millisecond); len(guard.visits) != 2 {
		t.Fatal("a silent herald keeps the hello from the other")
	}
	r.answer(guard).Write([]byte("one"))
	guard.visits[0].WriteRecord([]byte("another reply"))
	guard.visits[0].Write([]byte("a longer page"))
	r.Pass(time.Second)
	if reply, _ := reader.ReadRecord(); string(reply) != "a reply" || rest(reader) != "one" || !guard.visits[0].Closed() {
		t.Error("the reader has bytes of the second holder, or that is left waiting")
	}
}

func TestAnEntryWaitsForAReplyThatTakesAnotherWayButNotForEver(t *testing.T) {
	r := newRig(t)
	guard := r.playGuard(1, 0)
	reader := r.knock("hello")
	leg.CloseTaken(guard.visits[0])
	if r.Pass(leg.MaxSilence); reader.Closed() {
		t.Error("it does not wait")
	}
	if r.Pass(4 * leg.MaxSilence); !reader.Closed() || r.splices() != 0 {
		t.Error("it waits for ever")
	}
}

// A reader could otherwise mark a flow on the owner's leg.
func TestDoorsPassOnTheSizeOfAnAnswerAndNotOfARequest(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	reader := r.knock("hello")
	site := r.answer(owner)
	unmarked := site.Size()
	for _, end := range []*flow.End{reader, site} {
		end.Expect(1 << 20)
		end.Write([]byte("the first bytes"))
	}
	if r.Pass(time.Second); reader.Size() != site.Announced() || site.Size() != unmarked {
		t.Errorf("the reader hears of size %d, and the site of %d", reader.Size(), site.Size())
	}
}

func TestAGuardSoonLetsGoOfAnAnswerWhoseReaderIsSilent(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	r.knock("hello")
	r.answer(owner).Write([]byte("a page"))
	r.Pass(holdFor + time.Second)
	late := r.second().Branch(message(&leg.Visit{}, "hello"))
	r.Pass(time.Second)
	if record, _ := late.ReadRecord(); len(record) != leg.TakenSize || !late.Closed() {
		t.Errorf("a late copy has %q", record)
	}
}

func TestAHelloIsOfferedAgainOnTheOwnersNextLeg(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	reader := r.knock("hello")
	owner.visits[0].Close()
	owner.HangUp()
	r.Pass(time.Second)
	r.answer(owner)
	if reply, _ := reader.ReadRecord(); string(reply) != "a reply" {
		t.Errorf("the reader has %q", reply)
	}
}

func TestAHolderThatHasJustFailedIsPassedOver(t *testing.T) {
	r := newRig(t)
	picked, other := r.playGuard(1, 0), r.playGuard(2, 0)
	r.knock("hello")
	picked.visits[0].Close()
	r.Pass(50 * time.Millisecond)
	if r.knock("the next"); len(picked.visits) != 1 || len(other.visits) != 2 {
		t.Errorf("the holders have had %d and %d hellos", len(picked.visits), len(other.visits))
	}
}

// A guard that answers with nonsense looks good to its herald.
func TestARetryGoesToAnotherGuard(t *testing.T) {
	r := newRig(t)
	guards := []*guest{r.playGuard(1, 0), r.playGuard(1, 1)}
	for turn := range byte(2) {
		r.knockInTurn(string('a'+rune(turn)), turn)
		for _, g := range guards {
			if len(g.visits) > 0 {
				r.answer(g)
			}
		}
	}
	if len(guards[0].visits) != 1 || len(guards[1].visits) != 1 {
		t.Errorf("the guards have had %d and %d hellos", len(guards[0].visits), len(guards[1].visits))
	}
}
