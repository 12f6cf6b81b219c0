package door

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

func TestAGuardGivesALegOnlyAsManyHellosAsItAnswers(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	var readers []*flow.End
	began := r.guard.loop.Now()
	for i := range firstHellos + 2 {
		if told := owner.FullSince(began); told != (i > firstHellos) {
			t.Fatalf("after %d hellos, the owner takes its leg for full: %v", i, told)
		}
		hello := fmt.Sprint("hello ", i)
		readers = append(readers, r.reader.Call(r.call(hello), []byte(hello)))
		r.Pass(5 * time.Millisecond)
	}
	if len(owner.visits) != firstHellos {
		t.Fatalf("the owner has %d hellos", len(owner.visits))
	}
	r.answer(owner)
	r.answer(owner)
	if reply, _ := readers[firstHellos+1].ReadRecord(); string(reply) != "a reply" {
		t.Errorf("the newest hello got %q", reply)
	}
	away := r.knock("one more")
	r.Pass(turnWithin)
	if notice, _ := away.ReadRecord(); len(notice) != leg.AwaySize || len(owner.visits) != firstHellos+2 {
		t.Errorf("a hello that found no room got %q, and the owner has had %d", notice, len(owner.visits))
	}
}

// No reader takes a byte, and each has been sent more than its flows have room for.
func TestReadersThatTakeNothingTakeNoRoomOnALeg(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	for i := range 40 {
		r.knock(fmt.Sprint("hello ", i))
		r.answer(owner)
	}
	bundle := owner.visits[0].Bundle()
	for round := range 10 {
		for _, end := range owner.visits {
			end.Write(make([]byte, min(end.Room(), 32<<10)))
		}
		if round == 0 && !bundle.Full() {
			t.Fatal("the leg's window is not full")
		}
		r.Pass(100 * time.Millisecond)
		if bundle.Full() {
			t.Fatalf("it is still full in round %d", round)
		}
	}
}

func TestAHelloKeepsItsPlaceAfterItsReaderHasLeft(t *testing.T) {
	r := newRig(t)
	owner, hellos := r.owner(), 0
	flood := func(want int) {
		t.Helper()
		for range firstHellos + 2 {
			hellos++
			r.knock(fmt.Sprint("hello ", hellos)).Close()
		}
		r.Pass(time.Second)
		if len(owner.visits) != want {
			t.Fatalf("the owner has had %d hellos, not %d", len(owner.visits), want)
		}
	}
	flood(firstHellos)
	if !r.answer(owner).Closed() {
		t.Error("the owner does not hear that the reader has left")
	}
	flood(firstHellos + 1)
	r.Pass(leg.MaxSilence)
	flood(2*firstHellos + 1)
}
