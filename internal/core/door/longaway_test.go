package door

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/harness/long"
)

func TestHellosForASleepingOwnerDoNotFillItsGuard(t *testing.T) {
	long.Test(t)
	// A waiting hello takes about 6 kB, and a router of a large mesh has 64 MiB to spare.
	const room = 64 << 20 / 6000
	for _, exact := range []byte{1, 0} {
		r := newRig(t)
		owner := r.traveller(r.guard, leg.Guard)
		tether := r.tether(0)
		tether.Exact[0] = exact
		tether.Sign(claim.NewSigner(r.serving))
		owner.Put(tether.ID(), tether)
		r.leave(owner)
		r.Pass(2 * longAwayAfter)
		var last *flow.End
		for i := range room + 1000 {
			hello := fmt.Sprint("hello ", i)
			last = r.reader.Call(r.call(hello), []byte(hello))
			r.Pass(time.Millisecond / 2)
		}
		r.Pass(time.Second)
		if waiting := r.guard.Stats().Splices; waiting > maxKept || waiting < leastKept {
			t.Errorf("%d hellos wait at the guard, which has room for %d", waiting, maxKept)
		}

		// The reader of a hello that was not kept hears the same as any other, and so asks no more often.
		r.Pass(waitFor - 2*time.Second + time.Duration(exact)*(channel.LongWait-waitFor))
		var notices []channel.Notice
		for record, ok := last.ReadRecord(); ok; record, ok = last.ReadRecord() {
			notices = append(notices, channel.ReadNotice(record))
		}
		if last.Closed() || len(notices) != 1+int(exact) {
			t.Errorf("the last hello has had the notices %v, and is closed: %v", notices, last.Closed())
		}
	}
}
