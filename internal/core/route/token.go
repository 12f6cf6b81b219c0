package route

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A block keeps one token, for the lowest metric ever proved to us. Tokens that
// we send or check are nearly always a few hashes above or below it, and that
// work is free. Far tokens, and routes that keep changing, spend the friend's
// allowance. Only those wait when it runs out, so steady blocks never suffer.

// applyRoute takes in the route of an update, if it is proved.
func (t *Table) applyRoute(now time.Duration, l *link, s slot, m *Message, tokenMetric metric) {
	b, c := t.blocks.at(s), l.cells.at(s)
	check := m.HasToken && (!c.is(hasProved) || tokenMetric < c.metric)
	far := check && b.proven != noRoute && gap(tokenMetric, b.proven) > nearTokens
	if far || c.demerits.unsteady() && (check || m.Routed && !c.is(routed)) {
		if !l.checking.left(now, hashRate) {
			c.unset(routed)
			l.unchecked.add(slot(m.ID))
			t.scheduleSweep(now)
			return
		}
		l.checking.spend(now, hashRate, max(nearTokens, when(far || b.proven == noRoute, hashesToCheckpoint(tokenMetric))))
	}
	if check {
		t.catchUp.lastNews = now
		switch {
		case !t.proves(s, m.Token, tokenMetric):
			t.stats.Rejected++
			t.blame(now, &c.demerits, unsteadyAt)
			c.unset(hasProved)
		case c.is(hasProved):
			t.blame(now, &c.demerits, tokenDemerit)
		default:
			c.set(hasProved)
		}
		c.metric = tokenMetric
	}
	// Whoever has the token for one metric has those for all higher ones.
	c.put(routed, m.Routed && c.is(hasProved) && m.Metric >= c.metric)
	if c.is(routed) {
		c.metric = m.Metric
	}
}

func gap(a, b metric) metric { return max(a, b) - min(a, b) }

// hashesToCheckpoint is about the work of claim.Beacon.Proves.
func hashesToCheckpoint(m metric) int {
	const low = 1024
	if m <= low {
		return low / 2
	}
	return claim.MaxMetric - low
}

// proves checks a token, and keeps it if it is the lowest yet.
func (t *Table) proves(s slot, token claim.Token, m metric) (ok bool) {
	b := t.blocks.at(s)
	switch {
	case gap(m, b.proven) > nearTokens:
		record := t.read(s)
		ok = record != nil && t.config.Verifier.Proves(&record.Beacon, token, int(m))
	case m < b.proven:
		ok = b.chain.Advance(token, int(m), int(b.proven)) == b.token
	default:
		ok = b.chain.Advance(b.token, int(b.proven), int(m)) == token
	}
	if ok {
		b.learnToken(token, m)
	}
	return ok
}

// prove returns the token for the metric that we advertise. Without it the
// friend ignores the route.
func (t *Table) prove(now time.Duration, l *link, s slot) (claim.Token, bool) {
	b := t.blocks.at(s)
	if hashes := int(b.metric - b.proven); hashes > nearTokens {
		if !l.proving.left(now, hashRate) {
			l.unprovable.add(s)
			t.scheduleSweep(now)
			return claim.Token{}, false
		}
		l.proving.spend(now, hashRate, hashes)
	}
	return b.chain.Advance(b.token, int(b.proven), int(b.metric)), true
}
