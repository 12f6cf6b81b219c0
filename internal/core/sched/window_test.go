package sched

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Pages of 64 units come at random, three a second, on a path that carries twenty. Two seconds of overload come first.
func TestAWindowDoesNotStaySmallOnAPathThatHasRoom(t *testing.T) {
	const step, steps, page = 50 * time.Millisecond, 8, 64 // a round trip has so many steps
	random, w := rand.New(rand.NewPCG(1, 1)), Window{First: 16 * page, Least: page / 4}
	var arrivals [steps]int
	waiting, queue, pages, delayed := 0, 0, 0, 0
	for i := range 6000 {
		now, asked := time.Duration(i)*step, random.IntN(20) < 3
		if n := arrivals[i%steps]; n > 0 {
			w.Arrived(now, n, steps*step)
		}
		if i < 40 {
			waiting += 2 * page
		} else if asked {
			waiting += page
		}
		for ; waiting > 0 && !w.Full(now); waiting-- {
			w.Flying, queue = w.Flying+1, queue+1
		}
		arrivals[i%steps] = min(queue, page)
		queue -= arrivals[i%steps]
		if asked && i > 200 {
			pages, delayed = pages+1, delayed+min(waiting, 1)
		}
	}
	t.Logf("%d of %d pages waited for the window", delayed, pages)
	if delayed > pages/200 {
		t.Fail()
	}
}
