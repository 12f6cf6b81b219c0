package route

import "time"

func (t *Table) scheduleSweep(now time.Duration) {
	if t.sweepAt == Never {
		t.sweepAt = t.onTick(now + sweepPeriod)
	}
}

// demerits is a decaying count of trouble.
type demerits uint8

func (d demerits) unsteady() bool { return d >= unsteadyAt }

// flapping reports whether a link has had more than one outage. A single one can make it unsteady, by a stall that ends in a loss.
func (d demerits) flapping() bool { return d > 2*outageDemerit }

func (t *Table) blame(now time.Duration, d *demerits, amount demerits) {
	*d = min(*d+amount, maxDemerits)
	t.scheduleSweep(now)
}

// forgive halves d, drops a small rest, and reports whether that makes it steady again.
func (t *Table) forgive(now time.Duration, d *demerits) bool {
	was := *d
	*d = when(was/2 >= lossDemerit, was/2)
	if *d > 0 {
		t.scheduleSweep(now)
	}
	return was.unsteady() && !d.unsteady()
}

// sweep does the slow housekeeping. It runs only while there is some.
func (t *Table) sweep(now time.Duration) {
	t.sweepAt = Never
	t.reviewPrice()
	for _, l := range t.links {
		// A link that was forgiven between its flaps would draw all its routes back for the next.
		if l.demerits > 0 && now-l.downAt < sweepPeriod {
			t.scheduleSweep(now)
		} else if t.forgive(now, &l.demerits) {
			t.touchVia(now, l)
		}
		for s := range l.cells.len() {
			if t.forgive(now, &l.cells.at(s).demerits) {
				t.touch(now, s)
			}
		}
		l.retry()
	}
}

// retry takes up the tokens that were put off for lack of budget.
func (l *link) retry() {
	l.pulls.addAll(&l.unchecked)
	l.unchecked.clear()
	for s := range l.unprovable.all() {
		if l.cells.at(s).is(toldRoute) {
			l.mark(s, improving)
		}
	}
	l.unprovable.clear()
}
