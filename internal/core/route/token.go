package route

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Whoever has the token for one metric has those for all higher ones, so a
// token crosses a link only with a metric that is the lowest yet on that link.
//
// A door keeps one token, for the lowest metric ever proved to us. Tokens that
// we send or check are nearly always a few hashes above or below it, and that
// work is free. Far tokens, and routes that keep changing, spend the friend's
// budget. Only those wait when it runs out, so steady doors never suffer.

// afford spends a budget on hashes. What it refuses is taken up by the next sweep.
func (t *Table) afford(now time.Duration, budget *sched.Budget, hashes int) bool {
	ok := budget.Take(now, time.Duration(hashes)*hashGap, hashBurst/hashes)
	if !ok {
		t.scheduleSweep(now)
	}
	return ok
}

// applyRoute takes in the route of an update, if it is proved.
func (t *Table) applyRoute(now time.Duration, l *link, s slot, m *Message) {
	c := l.cells.at(s)
	if m.HasToken && !c.proved.covers(m.Metric) {
		t.checkToken(now, l, s, m)
	}
	c.put(routed, m.Routed && c.proved.covers(m.Metric))
	if c.is(routed) {
		c.metric = m.Metric
	}
}

func (t *Table) checkToken(now time.Duration, l *link, s slot, m *Message) {
	d, c := t.doors.at(s), l.cells.at(s)
	far := gap(m.Metric, d.proven) > nearTokens
	if rationed := far && d.proven != noRoute || c.demerits.unsteady(); rationed {
		if !t.afford(now, &l.checking, max(nearTokens, when(far, hashesToCheckpoint(m.Metric)))) {
			l.unchecked.add(c.id)
			return
		}
	}
	var ok bool
	switch {
	case far:
		record := d.record.Value()
		ok = t.config.Verifier.Proves(&record.Beacon, m.Token, int(m.Metric))
	case m.Metric < d.proven:
		ok = d.chain.Advance(m.Token, int(m.Metric), int(d.proven)) == d.token
	default:
		ok = d.chain.Advance(d.token, int(d.proven), int(m.Metric)) == m.Token
	}
	if !ok {
		t.stats.Rejected++
		t.blame(now, &c.demerits, unsteadyAt)
		return
	}
	t.catchUp.lastNews = now
	d.learnToken(m.Token, m.Metric)
	c.proved = proofOf(m.Metric)
}

// proof is the lowest metric whose token has crossed a link. The zero value is none.
type proof uint16

func proofOf(m metric) proof         { return proof(m + 1) }
func (p proof) covers(m metric) bool { return p != 0 && p <= proofOf(m) }

func gap(a, b metric) metric { return max(a, b) - min(a, b) }

// hashesToCheckpoint is about the work of claim.Beacon.Proves.
func hashesToCheckpoint(m metric) int {
	const low = 1024
	if m <= low {
		return low / 2
	}
	return claim.MaxMetric - low
}

// prove returns the token for the metric that we advertise. Without it the
// friend ignores the route.
func (t *Table) prove(now time.Duration, l *link, s slot) (claim.Token, bool) {
	d := t.doors.at(s)
	if hashes := int(d.metric - d.proven); hashes > nearTokens {
		if !t.afford(now, &l.proving, hashes) {
			l.unprovable.add(s)
			return claim.Token{}, false
		}
	}
	return d.chain.Advance(d.token, int(d.proven), int(d.metric)), true
}
