package sim_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

const firstHolder, follower = 3, 7

func followedMesh(t *testing.T, f sim.Followed, events ...workload.Event) *sim.Sim {
	t.Helper()
	w := open(t, "small.json")
	w.Events, w.Loads, w.Blocks = events, nil, []workload.Block{{Services: 1, Holders: []int{firstHolder, follower}}}
	s := sim.New(w, sim.Options{Seed: 1, Workers: 1, Ideal: true, Warm: true, Warmup: 20 * time.Second})
	s.Meet([]sim.Followed{f})
	s.Schedule(w.Steps())
	return s
}

func TestAFollowerCopiesChangesAcrossAbsences(t *testing.T) {
	t.Parallel()
	s := followedMesh(t, sim.Followed{Changes: []workload.Fetch{{At: 10_000, Bytes: 5000}, {At: 25_000, Bytes: 6000}, {At: 75_000, Bytes: 7000}}},
		workload.Event{At: 20_000, Do: workload.Kill, Router: follower}, workload.Event{At: 40_000, Do: workload.Restart, Router: follower, Disk: workload.DiskKept},
		workload.Event{At: 55_000, Do: workload.Kill, Router: firstHolder}, workload.Event{At: 80_000, Do: workload.Restart, Router: firstHolder, Disk: workload.DiskKept})
	for _, step := range []struct {
		at   workload.Millis
		want int
	}{{9000, 0}, {15_000, 1}, {39_000, 1}, {54_000, 2}, {79_000, 2}, {95_000, 3}} {
		s.RunUntil(s.Time(step.at))
		if got := s.Router(follower).Copied(0); got != step.want {
			t.Errorf("at %d ms the follower has %d changes, want %d", step.at, got, step.want)
		}
	}
}

func TestAFollowerThatLacksFilesAnswersOnlyWhileItCanRelay(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := followedMesh(t, sim.Followed{Lacking: true}, workload.Event{At: 30_000, Do: workload.Kill, Router: firstHolder})
	relayed := map[bool]int{} // by whether the first holder was on
	for at := workload.Millis(10_000); at < 50_000; at += 500 {
		s.Fetch(workload.Fetch{At: at, Client: int(at) / 500 % len(s.Routers()), Bytes: 3000}, 5*time.Second, func(f record.Fetch) {
			if f.Wait != record.Never && f.Router == follower {
				relayed[at < 30_000]++
			}
		})
	}
	s.RunUntil(s.Time(60_000))
	if relayed[true] == 0 || relayed[false] > 0 {
		t.Errorf("the follower answered %d fetches while the first holder was on, and %d later; want some and none", relayed[true], relayed[false])
	}
}
