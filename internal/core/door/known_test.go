package door

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestHellosForASleepingOwnerDoNotFillItsGuard(t *testing.T) {
	// A waiting hello takes about 6 kB, and a router of a large mesh has 64 MiB to spare.
	const room = 64 << 20 / 6000
	r := newRig(t)
	owner := r.traveller(r.guard, leg.Guard)
	tether := r.tether(0)
	tether.Exact[0] = 1
	tether.Sign(claim.NewSigner(r.serving))
	owner.Put(tether.ID(), tether)
	r.leave(owner)
	r.Pass(2 * longAwayAfter)
	for i := range room + 1000 {
		hello := fmt.Sprint("hello ", i)
		r.reader.Call(r.call(hello), []byte(hello))
		r.Pass(time.Millisecond)
	}
	r.Pass(time.Second)
	var breach error
	if waiting := r.guard.Stats().Splices; waiting > room {
		breach = fmt.Errorf("%d hellos wait at the guard, which has room for %d", waiting, room)
	}
	knownbug.Expect(t, "sleeping-site-fills-its-guards", breach)
}
