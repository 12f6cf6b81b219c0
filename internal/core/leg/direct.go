package leg

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
)

// Direct starts to keep an owner's leg straight to a herald. It starts at a friend whom Restrict allows.
func (t *DoorSets) Direct(herald claim.Address, name ID, options Options) *Guest {
	options.FirstHop, options.Changed = t.directHop, &t.task
	return t.d.Guest(herald, name, options)
}

// directHop lets such a leg start only as a forwarder might have sent it on.
func (t *DoorSets) directHop(r route.Route) (flow.Options, bool) {
	if len(t.only) == 0 {
		return flow.Options{}, true
	}
	options := flow.Options{Via: slices.DeleteFunc(slices.Clone(t.only), t.deadEnds.has), NoReturn: true}
	i := slices.IndexFunc(r.Hops, func(h route.Hop) bool { return slices.Contains(options.Via, h.Friend) })
	if i >= 0 && r.Hops[i].Metric > r.Hops[0].Metric {
		options.Path = flow.Vary
	}
	return options, i >= 0
}

// reviewDirect wakes the direct legs that can start. It reports whether some block has no such leg,
// although an allowed friend has a route to one of its heralds.
func (t *DoorSets) reviewDirect() (barred bool) {
	var hops [8]route.Hop
	for guests := range t.Owner.DirectLegs() {
		served, offered := false, false
		for _, g := range guests {
			_, starts := t.directHop(t.d.Table.Route(g.door, hops[:0]))
			if starts && g.end == nil {
				g.Wake()
			}
			served = served || (starts || g.end != nil) && t.Serves(g.door)
			offered = offered || t.offered(g.door)
		}
		barred = barred || offered && !served
	}
	return barred
}
