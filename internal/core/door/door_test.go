package door

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

func TestASpliceEndsWhenBothSidesCloseWithBytesUnread(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	reader := r.knock("hello")
	site := r.answer(owner)
	for _, end := range []*flow.End{reader, site} {
		for range 20 {
			end.Write(make([]byte, 32<<10))
			r.Pass(time.Millisecond)
		}
	}
	reader.Close()
	site.Close()
	if r.Pass(time.Hour); r.splices() != 0 {
		t.Errorf("%d splices are left", r.splices())
	}
}

func TestManyGuestsOfOneFriendCannotQueueSecondsOfWork(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	var crowd []*guest
	for range 40 {
		crowd = append(crowd, r.guest(r.herald, leg.Entry))
	}
	r.Pass(time.Second)
	for _, g := range crowd {
		for range maxQueued {
			g.Call(&leg.Call{}, nil)
		}
	}
	r.Pass(500 * time.Millisecond)
	if r.knock("hello"); len(owner.visits) != 1 {
		t.Error("a hello still waits behind the flood")
	}
}

func TestOneGuestsFloodLeavesRoomForAnotherBehindTheSameFriend(t *testing.T) {
	r := newRig(t)
	owner, flooder := r.owner(), r.guest(r.herald, leg.Entry)
	r.Pass(time.Second)
	for range 20 * maxQueued {
		flooder.Call(&leg.Call{}, nil)
	}
	r.knock("hello")
	if r.Pass(200 * time.Millisecond); len(owner.visits) != 1 {
		t.Error("the hello was refused")
	}
}

func TestStrangersAtTheDoorDoNotHoldUpOurOwnLegs(t *testing.T) {
	r := newRig(t)
	for range maxQueued {
		r.Flows.Open(r.guard.Address(), flow.Options{}).WriteRecord([]byte{leg.TagLeg})
	}
	r.Pass(time.Millisecond)
	own := r.guard.Dialer.Guest(r.herald.Address(), leg.ID{15: 1}, leg.Options{Role: leg.Guard, Unpadded: true, Keepalive: time.Hour})
	if r.Pass(time.Millisecond); !own.Up() || len(r.guard.queued) < 2 {
		t.Error("the leg waits behind them, or nobody waits")
	}
}
