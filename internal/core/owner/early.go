package owner

import (
	"slices"

	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// maxEarly bounds the hellos that wait for a catch-up. One answer tells a reader's router that the site is back.
const maxEarly = 256

// visit is a hello as it came down a tether.
type visit struct {
	tether leg.ID
	end    *flow.End
	over   *leg.Leg
	header []byte
}

// mayYetHave reports whether a visit's tether may be one from before the router's start. Those are worked out only after
// the catch-up, while a guard passes on the hellos that have waited for it as soon as it has a leg.
// Only a guard that is to have the tethers gets that benefit, since any other would learn that there are some.
func (o *Owner) mayYetHave(v visit) bool {
	return o.tethers[v.tether] == nil && !o.Complete() &&
		slices.ContainsFunc(o.carriers.guards, func(m *doorset.Member) bool { return m.Keeps(v.over) })
}

// putOff has a hello wait unread for the end of a catch-up. Its guard is told so, which has heralds try other holders meanwhile.
func (o *Owner) putOff(v visit) {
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
	o.early = slices.DeleteFunc(slices.Clone(early), func(v visit) bool { return !o.mayYetHave(v) })
	for _, v := range slices.Backward(early) { // a stream's newest hello makes its others needless
		if !o.mayYetHave(v) {
			o.Visit(v.end, v.over, v.header)
		}
	}
}
