package shelf

import (
	"errors"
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
	var breach error
	if r.get(order) == "" {
		breach = errors.New("requests for a piece that is not there have shut a reader out")
	}
	knownbug.Expect(t, "shelf-abuse", breach)
}
