// Package sched runs a router's tasks in a repeatable order, on whatever clock
// its caller supplies.
package sched

import (
	"container/heap"
	"math"
	"time"
)

// Never is the deadline of a loop with nothing to do.
const Never = time.Duration(math.MaxInt64)

// Task is a function that can be woken and has one alarm. Tasks look at their
// whole state each time they run, so a needless run is harmless.
type Task struct {
	Run func()

	alarm time.Duration
	order uint64 // breaks ties between alarms
	slot  int32  // position in the heap, plus one; 0 without an alarm
	woken bool
}

// Loop holds the tasks that are woken or waiting.
type Loop struct {
	now    time.Duration
	woken  []*Task
	alarms alarms
	set    uint64
}

// Now returns the latest time given to Advance.
func (l *Loop) Now() time.Duration { return l.now }

// Advance moves the clock, never backwards, and runs nothing.
func (l *Loop) Advance(now time.Duration) { l.now = max(l.now, now) }

// Wake has t run once in the next Run. A nil t is ignored.
func (l *Loop) Wake(t *Task) {
	if t != nil && !t.woken {
		t.woken = true
		l.woken = append(l.woken, t)
	}
}

// At replaces t's alarm. Never cancels it.
func (l *Loop) At(t *Task, when time.Duration) {
	if t.slot != 0 {
		if t.alarm == when {
			return
		}
		heap.Remove(&l.alarms, int(t.slot-1))
	}
	if when != Never {
		l.set++
		t.alarm, t.order = when, l.set
		heap.Push(&l.alarms, t)
	}
}

// By makes sure that t runs no later than when.
func (l *Loop) By(t *Task, when time.Duration) {
	if t.slot == 0 || when < t.alarm {
		l.At(t, when)
	}
}

// Run runs the woken and due tasks, and those that they wake.
func (l *Loop) Run() {
	for len(l.alarms) > 0 && l.alarms[0].alarm <= l.now {
		l.Wake(heap.Pop(&l.alarms).(*Task))
	}
	for i := 0; i < len(l.woken); i++ {
		t := l.woken[i]
		l.woken[i], t.woken = nil, false
		t.Run()
	}
	l.woken = l.woken[:0]
}

// Busy reports whether a task has been woken and not yet run.
func (l *Loop) Busy() bool { return len(l.woken) > 0 }

// Deadline returns when Run next has work.
func (l *Loop) Deadline() time.Duration {
	switch {
	case l.Busy():
		return l.now
	case len(l.alarms) > 0:
		return l.alarms[0].alarm
	}
	return Never
}

type alarms []*Task

func (a alarms) Len() int { return len(a) }

func (a alarms) Less(i, j int) bool {
	return a[i].alarm < a[j].alarm || a[i].alarm == a[j].alarm && a[i].order < a[j].order
}

func (a alarms) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].slot, a[j].slot = int32(i+1), int32(j+1)
}

func (a *alarms) Push(x any) {
	t := x.(*Task)
	*a = append(*a, t)
	t.slot = int32(len(*a))
}

func (a *alarms) Pop() any {
	last := len(*a) - 1
	t := (*a)[last]
	(*a)[last], t.slot = nil, 0
	*a = (*a)[:last]
	return t
}
