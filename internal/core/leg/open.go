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

// A leg is opened again when the route has become better by this many units, and a tenth.
const renewBy = 3

// MuchShorter reports whether one metric is so far below another that a leg should be opened again.
func MuchShorter(metric, than int) bool { return metric+renewBy+metric/10 < than }

// way returns how a leg should start now.
func (g *Guest) way(r route.Route) (options flow.Options, ok bool) {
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
	case strays > 0:
		options.Path = flow.Vary
	}
	return options, ok
}

// wanted reports whether a leg should be opened, or opened again, and whether that can wait.
func (g *Guest) wanted(r route.Route, options flow.Options) (wanted, spare bool) {
	l := g.end
	switch {
	case l == nil && g.Urgent != nil && g.d.urgent.Crowded():
		// While many legs wait, each block gets one before any gets a second.
		return true, g.failures > refusalsAllowed || !g.Urgent(1)
	case l == nil:
		return true, g.legs > 0 && g.Urgent != nil && (g.failures > refusalsAllowed || !g.Urgent(2))
	}
	// A leg that was opened in an outage would keep its long way for good.
	better := MuchShorter(r.Metric, l.metric) || options.Path < l.options.Path || !slices.Equal(options.Via, l.options.Via)
	return better && l.stage == working && g.score.strays == 0, true
}

// open starts a leg if one is wanted and its turn has come, and returns when to look again.
func (g *Guest) open() time.Duration {
	d := g.d
	var hops [8]route.Hop
	r := d.Table.Route(g.door, hops[:0])
	options, routed := g.way(r)
	wanted, spare := g.wanted(r, options)
	doorClaim, known := d.Claim(g.door)
	switch {
	case !wanted || !routed || !known:
		return sched.Never // Dialer.Changed and Dialer.Reviewed tell of a route
	case g.now() < g.retryAt:
		return g.retryAt
	}
	if turn := d.gate(g, spare).Pass(&g.task); !turn {
		return sched.Never
	}

	g.drop()
	g.legs++
	end := d.Open(g.door, options)
	end.Lag(g.lag)
	c, err := channel.Dial(end, d.Source, &doorClaim, TagLeg, fixed.Append(nil, &hello{g.Role, g.ticket}))
	if err != nil {
		end.Close()
		return sched.Never
	}
	l := &clientEnd{
		Leg:    Leg{loop: d.Loop, source: d.Source, channel: c, task: &g.task, rtt: &g.rtt, counts: &d.Counts, visited: g.Visit != nil},
		opened: g.now(), metric: r.Metric, options: options, unusual: g.Unusual != nil && g.Unusual(r, options),
	}
	if friend, _, remote := end.Link(); remote && g.FirstHop != nil {
		l.backlog = &d.backlogs[friend]
	}
	g.end, l.leastTrip = l, func() time.Duration { return l.shortest }
	l.listen(func(end *flow.End, header []byte) {
		if g.Visit == nil || g.closed {
			end.Close()
			return
		}
		g.Visit(end, &l.Leg, header)
	})
	accept := end.OnBranch
	end.OnBranch = func(branch *flow.End) {
		g.hearWelcome(l) // a visit that has waited comes right behind the welcome, and needs its padding
		accept(branch)
	}
	end.Watch(&g.task)
	return sched.Never
}
