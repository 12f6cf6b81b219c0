package sim

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/warm"
	"lanternwick.org/wick/lab/workload"
	"lanternwick.org/wick/lab/workload/worktest"
)

func memoryIn(t *testing.T, state []byte) (memory census.Memory) {
	t.Helper()
	if _, err := node.ReviseMemory(state, func(m *census.Memory) { memory = *m }); err != nil {
		t.Fatal(err)
	}
	return memory
}

// A router starts with a written history, and lives an hour more. That must leave what is written for an hour later.
func TestAWrittenHistoryIsWhatRoutersWouldHaveLived(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const (
		minute, hour  workload.Millis = 60_000, 3_600_000
		waker, leaver                 = 3, 5
	)
	mesh := func(passed workload.Millis) *Sim {
		w := worktest.Funnel()
		w.Blocks, w.Loads = nil, nil
		w.Hours = []workload.Hours{
			{Router: 2, Wakes: 12*hour + 5*minute - passed, Awake: 8 * hour},
			{Router: waker, Wakes: workload.Day + 25*minute - passed, Awake: 8 * hour},
			{Router: leaver, Wakes: 16*hour + 35*minute - passed, Awake: 8 * hour},
			{Router: 6, Wakes: 22*hour + 5*minute - passed, Awake: 8 * hour},
		}
		s := New(w, Options{Ideal: true, Workers: 1, Warmup: 15 * time.Second, Hiding: node.Policy{ForceDoor: true}})
		s.RunUntil(s.Warmup)
		return s
	}
	lived := mesh(0)
	lived.Schedule([]workload.Event{
		{Do: workload.Pause, Router: 2}, {Do: workload.Pause, Router: waker},
		{At: 25 * minute, Do: workload.Resume, Router: waker}, {At: 35 * minute, Do: workload.Pause, Router: leaver},
	})
	lived.RunUntil(lived.Time(hour))
	got, want := memoryIn(t, lived.routers[0].disk.state), memoryIn(t, mesh(hour).routers[0].disk.state)
	if !want.Mature() || len(want.Known) != len(lived.routers) || len(got.Known) != len(want.Known) {
		t.Fatalf("it lived to remember %d doors, and %d were written; mature: %v", len(got.Known), len(want.Known), want.Mature())
	}
	near := func(a, b int) bool { return max(a-b, b-a) <= 1 } // its first round ends before time 0 would
	for i, k := range want.Known {
		if l := got.Known[i]; k.Door != lived.routers[0].door && (!near(int(l.Missed), int(k.Missed)) || !near(int(l.Lasted), int(k.Lasted))) {
			t.Errorf("router %d's door: lived %+v, written %+v", lived.doors[k.Door].Number, l, k)
		}
	}
	steady := want.Known[slices.IndexFunc(want.Known, func(k census.Known) bool { return k.Door == lived.routers[1].door })]
	if week := 7 * workload.Day / warm.Round; int(steady.Lasted) != int(week) {
		t.Errorf("a door that is always on has lasted %d rounds", steady.Lasted)
	}
}

func TestADoorBeyondSleepersIsMissedAtNight(t *testing.T) {
	w, doors := worktest.Funnel(), map[claim.Address]int{{1}: 4}
	for _, friend := range []int{1, 2, 6, 7} { // all of router 0's, who left three hours ago
		w.Hours = append(w.Hours, workload.Hours{Router: friend, Wakes: workload.Day / 2, Awake: workload.Day*3/8 + 1})
	}
	uptime := warm.NewUptime(w, doors)
	for router, want := range map[int]census.Known{0: {Missed: 17}, 1: {Lasted: 7 * 55}, 3: {Lasted: 7 * 144}} {
		state, err := uptime.Recall(router, nil, []claim.Address{{1}})
		if want.Door = (claim.Address{1}); err != nil || !slices.Equal(memoryIn(t, state).Known, []census.Known{want}) {
			t.Errorf("router %d remembers %+v (%v), want %+v", router, memoryIn(t, state).Known, err, want)
		}
	}
}
