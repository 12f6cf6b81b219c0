package shelf

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/virtual"
)

// A shelf hears of no revocation, so an order must end with its request.
func TestAnOrderOpensNothingOnceItsRequestIsOver(t *testing.T) {
	r := newRig(200)
	order := r.lend("an essay").Order
	if got := r.get(order); got != "an essay" {
		t.Fatalf("a reader got %q", got)
	}
	virtual.Pass(&r.loop, Life/2)
	var breach error
	if r.get(order) != "" {
		breach = errors.New("the shelf gives the piece again, and the holder was not asked")
	}
	knownbug.Expect(t, "revoked-reader-fetches-known-pieces", breach)
}
