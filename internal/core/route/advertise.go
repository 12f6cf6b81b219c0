package route

import "time"

// touch notes that what we know of slot s has changed. The next tick decides
// what to tell friends.
func (t *Table) touch(now time.Duration, s slot) {
	t.unsettled.add(s)
	t.scheduleTick(now)
	t.report(s)
}

// report keeps the counters and the host up to date with slot s.
func (t *Table) report(s slot) {
	b := t.blocks.at(s)
	notify(t.watch, b.address)
	hasRoute := t.best(s, b.feasible) != noRoute
	state := when(hasRoute, reportedRouted) | when(!hasRoute && b.feasible != noRoute, reportedRepairing)
	if state == b.bits&(reportedRouted|reportedRepairing) {
		return
	}
	count := &t.stats.Routes
	if b.is(isDoor) {
		count = &t.stats.Doors
	}
	*count += when(hasRoute, 1) - when(b.is(reportedRouted), 1)
	b.unset(reportedRouted | reportedRepairing | lapsing)
	b.set(state)
	notify(t.config.Changed, b.address)
}

// best returns the metric of the route that we prefer among those feasible at
// this distance, or noRoute.
func (t *Table) best(s slot, distance metric) metric {
	if b := t.blocks.at(s); b.is(local) {
		return b.proven
	}
	best := unusable
	for _, l := range t.links {
		best = min(best, l.preference(s, distance))
	}
	return best.metric()
}

// settle decides, on a tick, what friends are to hear about slot s.
func (t *Table) settle(now time.Duration, s slot) {
	b := t.blocks.at(s)
	if b.is(renewed) {
		for _, l := range when(b.is(reclaimed), t.links) {
			l.queues[claims].add(s)
		}
		b.unset(renewed | reclaimed)
		q := novelties
		if b.established(now) {
			q = renewals
		}
		t.markAll(s, q)
	}
	best := t.best(s, b.feasible)
	if best == noRoute && b.is(advertised) {
		t.beginRepair(now, s)
	}
	doubted := b.repair == doubting
	if b.repair != notRepairing && (best != noRoute || t.repairIsOver(now, s)) {
		if best == noRoute {
			t.forgetDistance(s)
			best = t.best(s, noRoute)
		}
		t.endRepair(s, best != noRoute)
	}
	if best != noRoute && (b.is(advertised) || doubted || !t.doubt(now, s)) {
		t.advertise(s, best)
	} else if b.is(isDoor) {
		t.scheduleSweep(now)
	}
	t.answer(s)
	t.report(s)
}

// advertise tells friends a new metric, unless it is close to the last one.
// What they know stays above our next hops' metrics either way.
func (t *Table) advertise(s slot, m metric) {
	b := t.blocks.at(s)
	if b.is(advertised) && m+improvementSlack >= b.metric && m <= b.metric+worseningSlack {
		return
	}
	for _, l := range t.links {
		c := l.cells.at(s)
		if m < b.metric {
			c.unset(weProved)
		}
		if !t.transit {
			continue
		}
		if c.is(weProved) {
			l.mark(s, urgent)
		} else {
			l.mark(s, unhurried)
		}
	}
	b.set(advertised)
	b.metric, b.feasible = m, min(b.feasible, m)
}

func (t *Table) markAll(s slot, q queue) {
	for _, l := range t.links {
		l.mark(s, q)
	}
}

func (t *Table) switchTransit() {
	t.transit = t.wantTransit
	for s := range t.blocks.len() {
		if !t.blocks.at(s).is(advertised) {
			continue
		}
		if t.transit {
			t.markAll(s, unhurried)
		} else {
			t.retract(s)
		}
	}
	t.watchAll()
}
