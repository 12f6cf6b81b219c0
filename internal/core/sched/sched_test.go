package sched_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

func TestAlarmsRunInOrder(t *testing.T) {
	var loop sched.Loop
	var ran []int
	tasks := make([]sched.Task, 4)
	for i := range tasks {
		tasks[i].Run = func() { ran = append(ran, i) }
		loop.At(&tasks[i], 5)
	}
	loop.By(&tasks[0], 9)
	loop.By(&tasks[3], 2)
	loop.At(&tasks[1], sched.Never)
	loop.Advance(5)
	loop.Run()
	if !slices.Equal(ran, []int{3, 0, 2}) || loop.Deadline() != sched.Never {
		t.Error(ran, loop.Deadline())
	}
}

func TestGateKeepsItsRateAndTakesTurns(t *testing.T) {
	var loop sched.Loop
	gate := sched.NewGate(&loop, time.Millisecond, 10)
	steps := make([]int, 2)
	for i := range steps {
		task := &sched.Task{}
		task.Run = func() {
			for gate.Pass(task) {
				steps[i]++
			}
		}
		loop.Wake(task)
	}
	for loop.Deadline() <= time.Second {
		loop.Advance(loop.Deadline())
		loop.Run()
	}
	if total := steps[0] + steps[1]; total < 1000 || total > 1010 || steps[1] < 495 {
		t.Error(steps)
	}
}
