package leg

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// Another leg is opened when all have this load.
	widenAt = 4 * Heavy
	// A leg is opened again when the route has become better by this many units, and a tenth.
	renewBy = 3
)

// way returns how the leg in a slot should start now.
func (g *Guest) way(slot int, r route.Route) (options flow.Options, ok bool) {
	if r.Local || g.door == g.d.Self {
		return options, true
	}
	ok = len(r.Hops) > 0
	if ok && g.FirstHop != nil {
		options, ok = g.FirstHop(r)
	}
	// A router that refuses flows is got round in the same way as one that swallows them.
	switch strays := max(g.score.strays, g.failures-refusalsAllowed); {
	case strays > 2 && g.FirstHop == nil:
		options = flow.Options{Path: flow.Stray, Via: g.d.Roam(g.door, Anyone)}
	case strays > 1:
		options.Path = flow.Stray
	case strays > 0 || slot > 0:
		options.Path = flow.Vary
	}
	return options, ok
}

// wanted returns the slot whose leg should be opened, or opened again, and
// whether that can wait. It returns -1 if there is none.
func (g *Guest) wanted(r route.Route) (slot int, spare bool) {
	first := g.lines[0]
	if first == nil {
		// While many legs wait, each block gets one before any gets a second.
		if g.Urgent != nil && g.d.urgent.Crowded() {
			return 0, g.failures > refusalsAllowed || !g.Urgent(1)
		}
		return 0, g.hello.Count > 0 && g.Urgent != nil && (g.failures > refusalsAllowed || !g.Urgent(2))
	}
	if options, _ := g.way(0, r); first.stage == working && g.score.strays == 0 {
		// A leg that was opened in an outage would keep its long way for good.
		shorter := r.Metric+renewBy+r.Metric/10 < first.metric
		if shorter || options.Path < first.options.Path || !slices.Equal(options.Via, first.options.Via) {
			return 0, true
		}
	}
	legs, load := g.legs(), 0
	for _, l := range legs {
		load += l.Load()
	}
	if load >= widenAt/2 {
		g.busyAt = g.now()
	}
	free := slices.Index(g.lines[:], nil)
	if free == len(legs) && free > 0 && lightest(legs).Load() >= widenAt {
		return free, true
	}
	if g.now() >= g.busyAt+memory {
		for slot := 1; slot < maxWidth; slot++ {
			g.drop(slot)
		}
	}
	return -1, false
}

// open starts a leg if one is wanted and its turn has come, and returns when to look again.
func (g *Guest) open() time.Duration {
	d := g.d
	var hops [8]route.Hop
	r := d.Table.Route(g.door, hops[:0])
	slot, spare := g.wanted(r)
	options, routed := g.way(max(slot, 0), r)
	doorClaim, known := d.Claim(g.door)
	switch {
	case slot < 0 || !routed || !known:
		return sched.Never // Dialer.Changed tells of a route
	case g.now() < g.retryAt:
		return g.retryAt
	}
	if turn := d.gate(g, spare).Pass(&g.task); !turn {
		return sched.Never
	}

	g.drop(slot)
	h := &g.hello
	h.Count, h.Slot = h.Count+1, uint8(slot)
	_, _ = d.Source.Read(h.Secret[:])
	end := d.Open(g.door, options)
	end.Lag(g.lag)
	c, err := channel.Dial(end, d.Source, &doorClaim, TagLeg, fixed.Append(nil, h))
	if err != nil {
		end.Close()
		return sched.Never
	}
	l := &line{
		Leg:    Leg{loop: d.Loop, source: d.Source, channel: c, secret: h.Secret, task: &g.task, rtt: &g.rtt},
		opened: g.now(), metric: r.Metric, options: options,
	}
	g.lines[slot] = l
	l.listen(func(end *flow.End, header []byte) {
		g.Wake()
		if g.Visit == nil || g.closed {
			end.Close()
			return
		}
		g.Visit(end, &l.Leg, header)
	})
	end.Watch(&g.task)
	return sched.Never
}
