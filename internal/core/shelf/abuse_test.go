package shelf

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/virtual"
)

func TestAStrangerCannotTakeAllOfAShelfsPlaces(t *testing.T) {
	r := newRig(1)
	order := r.lend("an essay").Order
	if got := r.get(order); got != "an essay" {
		t.Fatalf("before the stranger, a reader got %q", got)
	}
	for range maxGets {
		Get(Order{Door: order.Door}, r.call)
	}
	if r.get(r.lend("an essay").Order) == "" {
		t.Error("requests for a piece that is not there have shut a reader out")
	}
}

func TestAFloodByOneFriendPushesOutNothingThatCameByAnother(t *testing.T) {
	r := newRig(1)
	s := r.stores[1]
	bring := func(source int, name Name, piece *[]byte) {
		end, _ := r.flows.Pipe()
		s.take(&stored{name: name, source: source, until: Life}, end, func() ([]byte, error) { return *piece, nil }, func(bool) {})
		r.loop.Run()
	}
	var never []byte
	piece := make([]byte, MaxPiece)
	bring(0, Name{}, &piece)
	bring(0, Name{1}, &never)
	for i := range 2 * maxStored / MaxPiece {
		bring(1, Name{2, byte(i), byte(i >> 8)}, &piece)
		bring(1, Name{3}, &never)
	}
	if s.pieces[Name{}] == nil || s.arrivals.tally[0] != 1 || s.Bytes() > maxStored || len(s.arrivals.taken) > maxArrivals {
		t.Errorf("friends have brought %v bytes, and are bringing %v pieces", s.brought[:2], s.arrivals.tally[:2])
	}
}

func TestASiteCannotAimItsReadersAtOneShelf(t *testing.T) {
	const uplinkKbit, length = 20_000, 10 * time.Second
	r := newRig(1)
	given := 0
	r.stores[1].UplinkKbit = func() int { return uplinkKbit }
	var fetches []*Fetch
	for range 1000 {
		fetches = append(fetches, Get(r.lend("an essay").Order, r.call))
		virtual.Pass(&r.loop, length/1000)
	}
	for _, f := range fetches {
		if piece, _ := f.Open(); piece != nil {
			given += MaxPiece
		}
	}
	if share := float64(given) * 8 / length.Seconds() / (1000 * uplinkKbit); share < 0.2 || share > 0.3 {
		t.Errorf("the shelf has taken %.0f%% of its router's uplink", 100*share)
	}
}

func TestACrowdByOneFriendDelaysNoGetByAnother(t *testing.T) {
	var gets places
	for _, source := range []int{1, 1, 1, 0, 1} {
		gets.take(&place{source: source, give: func() int { return 0 }}, maxGets)
	}
	if gets.next().source != 0 {
		t.Error("the crowd goes first")
	}
}
