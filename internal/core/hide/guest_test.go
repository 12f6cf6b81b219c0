package hide

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/route"
)

func TestAGuardHeraldsANewBeaconNoSoonerThanTheOthers(t *testing.T) {
	for name, c := range map[string]struct{ fresh, dropped, left, early, late bool }{
		"a beacon that the mesh knows": {early: true, late: true},
		"a new beacon":                 {fresh: true, late: true},
		"one whose guest has left":     {fresh: true, left: true, late: true},
		"one that is dropped":          {fresh: true, dropped: true},
	} {
		h, _ := alone(nil)
		h.Policy.Duty = func(time.Duration, Duty) {}
		leg := h.call(t, legHello{})
		var o order
		fixed.Cut(put(h, func(*handOver) {}), &o)
		o.Fresh = c.fresh
		h.survey.cached, h.survey.cachedAt = []route.Door{{Address: claim.Address{1}, Distance: 50}}, h.now()
		wait := h.survey.handOverTime()
		leg.Send(fixed.Append(nil, &o))
		if h.pass(wait - time.Millisecond); h.Table.Originating(address) != c.early {
			t.Errorf("%s: just before %v, originating is %v", name, wait, !c.early)
		}
		if c.dropped {
			leg.Send(fixed.Append(nil, &order{Op: opDrop, Tether: o.Tether}))
		}
		if c.left {
			leg.End.Close()
		}
		if h.pass(time.Millisecond); h.Table.Originating(address) != c.late {
			t.Errorf("%s: after %v, originating is %v", name, wait, !c.late)
		}
	}
}
