package sched

import (
	"testing"
	"time"
)

func TestATimeoutFollowsTheRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	var e Estimator
	if got := e.Timeout(100*ms, time.Second); got != time.Second {
		t.Errorf("with no round trips it is %v", got)
	}
	for _, rtt := range []time.Duration{700 * ms, 3000 * ms, 200 * ms} {
		for i := range 100 {
			e.Observe(rtt + time.Duration(i%2)*50*ms)
		}
		if got := e.Timeout(0, time.Second); got < rtt+50*ms || got > rtt+200*ms {
			t.Errorf("after round trips of %v it is %v", rtt, got)
		}
	}
	if got := e.Timeout(time.Second, 0); got != time.Second {
		t.Errorf("it is %v, below its floor", got)
	}
}

func TestARefundNeverOverfillsABudget(t *testing.T) {
	var b Budget
	now, taken := time.Minute, 0
	b.Refund(100 * time.Second)
	for b.Take(now, time.Second, 5) {
		taken++
	}
	b.Refund(2 * time.Second)
	for b.Take(now, time.Second, 5) {
		taken++
	}
	if taken != 7 {
		t.Errorf("a burst of 5 and a refund of 2 gave %d", taken)
	}
}
