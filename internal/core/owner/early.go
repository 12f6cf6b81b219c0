package owner

import (
	"slices"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// maxEarly bounds the hellos that wait for a catch-up. One answer tells a reader's router that the site is back.
const maxEarly = 256

// visit is a hello as it came down a tether.
type visit struct {
	end    *flow.End
	over   *leg.Leg
	header []byte
}

// putOff takes a hello that may not be served now. During a catch-up it waits unread, and its
// guard is told so, which has heralds try other holders meanwhile.
func (o *Owner) putOff(v visit) {
	if o.Directory.CaughtUp() {
		v.end.Close()
		return
	}
	if len(o.early) == maxEarly {
		i := max(slices.IndexFunc(o.early, func(old visit) bool { return old.end.Closed() }), 0)
		o.early[i].end.Close()
		o.early = slices.Delete(o.early, i, i+1)
	}
	v.end.WriteRecord(make([]byte, leg.WaitingSize))
	v.header = slices.Clone(v.header)
	o.early = append(o.early, v)
}

// ServeEarlyVisits judges the hellos that came during a catch-up, if that has ended.
func (o *Owner) ServeEarlyVisits() {
	if !o.Directory.CaughtUp() {
		return
	}
	early := o.early
	o.early = nil
	for _, v := range slices.Backward(early) { // a stream's newest hello makes its others needless
		o.Visit(v.end, v.over, v.header)
	}
}
