package shelf

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAStrangerCannotTakeAllOfAShelfsPlaces(t *testing.T) {
	r := newRig(200)
	order := r.lend("an essay").Order
	if got := r.get(order); got != "an essay" {
		t.Fatalf("before the stranger, a reader got %q", got)
	}
	for range maxGets {
		Get(Order{Door: order.Door}, r.call)
	}
	if r.get(order) == "" {
		t.Error("requests for a piece that is not there have shut a reader out")
	}
}

func TestAFloodByOneFriendPushesOutNothingThatCameByAnother(t *testing.T) {
	r := newRig(1)
	s := r.stores[1]
	bring := func(source int, name Name, piece *[]byte) {
		end, _ := r.flows.Pipe()
		s.take(name, source, end, func() ([]byte, error) { return *piece, nil }, func(bool) {})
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
	r := newRig(200)
	order, given := r.lend("an essay").Order, 0
	for given < 300 && r.get(order) != "" {
		given++
	}
	var breach error
	if given == 300 {
		breach = fmt.Errorf("it has given %d MiB within %v", given*MaxPiece>>20, r.loop.Now())
	}
	knownbug.Expect(t, "site-aims-readers-at-a-shelf", breach)
}
