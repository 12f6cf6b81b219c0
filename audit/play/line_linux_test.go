package play

import (
	"testing"
	"time"

	"lanternwick.org/wick/audit/plan"
)

func TestALineKeepsToItsRateAndDropsTheRest(t *testing.T) {
	l, start, carried := line{Link: plan.Link{Rate: 100_000}}, time.Now(), 0
	for i := range 10_000 {
		now := start.Add(time.Duration(i) * time.Millisecond)
		if due, fits := l.carry(now, 1000); fits && due.Before(start.Add(10*time.Second)) {
			carried += 1000
		}
	}
	if carried < 990_000 || carried > 1_000_000 {
		t.Errorf("it carried %d bytes in 10 s", carried)
	}
}

func TestALineHoldsPacketsAboutOnceASecondAndKeepsTheirOrder(t *testing.T) {
	const hold = 200 * time.Millisecond
	l, start, holds := line{Link: plan.Link{Hold: hold}}, time.Now(), 0
	var last time.Time
	for i := range 30_000 {
		now := start.Add(time.Duration(i) * time.Millisecond)
		due, fits := l.carry(now, 1000)
		if !fits || due.Before(last) || due.Sub(now) > hold {
			t.Fatalf("packet %d is lost, early or late", i)
		}
		if last = due; due.Sub(now) == hold {
			holds++
		}
	}
	if holds < 17 || holds > 43 {
		t.Errorf("%d holds in 30 s", holds)
	}
}
