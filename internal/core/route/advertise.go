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
	d := t.doors.at(s)
	notify(t.watch, d.address)
	best, via := t.best(s, d.feasible)
	hasRoute := best != noRoute
	state := when(hasRoute, reportedRouted) | when(!hasRoute && d.feasible != noRoute, reportedRepairing)
	if state == d.bits&(reportedRouted|reportedRepairing) && via == d.via {
		return
	}
	t.stats.Doors += when(hasRoute, 1) - when(d.is(reportedRouted), 1)
	d.unset(reportedRouted | reportedRepairing)
	d.set(state)
	d.via = via
	notify(t.config.Changed, d.address)
}

// best returns the metric and next hop of the route that we prefer among those
// feasible at this distance, or noRoute.
func (t *Table) best(s slot, distance metric) (m metric, via int8) {
	if d := t.doors.at(s); d.is(local) {
		return d.proven, nobody
	}
	best, via := unusable, int8(nobody)
	for _, l := range t.links {
		if p := l.preference(s, distance); p < best {
			best, via = p, int8(l.friend)
		}
	}
	return best.metric(), via
}

// settle decides, on a tick, what friends are to hear about slot s.
func (t *Table) settle(now time.Duration, s slot) {
	d := t.doors.at(s)
	best, _ := t.best(s, d.feasible)
	if best == noRoute && d.is(advertised) {
		t.beginRepair(now, s)
	}
	doubted := d.repair == doubting
	if d.repair != notRepairing && (best != noRoute || t.repairIsOver(now, s)) {
		if best == noRoute {
			t.forgetDistance(s)
			best, _ = t.best(s, noRoute)
		}
		t.endRepair(s, best != noRoute)
	}
	if best != noRoute && (d.is(advertised) || doubted || !t.doubt(now, s)) {
		t.advertise(s, best)
	}
	t.answer(s)
	t.report(s)
}

// advertise tells friends a new metric, unless it is close to the last one.
// What they know stays above our next hops' metrics either way.
func (t *Table) advertise(s slot, m metric) {
	d := t.doors.at(s)
	if d.is(advertised) && m+improvementSlack >= d.metric && m <= d.metric+worseningSlack {
		return
	}
	if t.transit {
		for _, l := range t.links {
			if l.cells.at(s).is(toldRoute) && m > d.metric {
				l.mark(s, urgent)
			} else {
				l.mark(s, improving)
			}
		}
	}
	d.set(advertised)
	d.metric, d.feasible = m, min(d.feasible, m)
}

func (t *Table) switchTransit() {
	t.transit = t.wantTransit
	for s := range t.doors.len() {
		if !t.doors.at(s).is(advertised) {
			continue
		}
		if t.transit {
			for _, l := range t.links {
				l.mark(s, improving)
			}
		} else {
			t.retract(s)
		}
	}
	t.watchAll()
}
