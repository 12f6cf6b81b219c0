package sim_test

import (
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

const lostAt = 12_000

// throughOutage starts fetches just before the first holder is lost. It counts the connections that have moved to the follower, and those that were reset.
func throughOutage(t *testing.T, events ...workload.Event) (moved, reset int) {
	t.Helper()
	s := followedMesh(t, sim.Followed{}, events...)
	var mu sync.Mutex
	for at := workload.Millis(lostAt - 1500); at < lostAt; at += 10 {
		if client := int(at) / 10 % len(s.Routers()); client != firstHolder && client != follower {
			s.Fetch(workload.Fetch{At: at, Client: client, Bytes: 40_000}, 30*time.Second, func(f record.Fetch) {
				mu.Lock()
				defer mu.Unlock()
				switch {
				case f.Wait == record.Never || f.WrongBytes || f.Attempts > 1 && f.Stall < 9000:
					t.Errorf("the fetch at %d ms has ended so: %+v", at, f)
				case f.Attempts > 1:
					reset++
				case f.Router == follower && f.Wait > 1500:
					moved++
				}
			})
		}
	}
	s.RunUntil(s.Time(45_000))
	return moved, reset
}

// A member's reader moves a connection whose answer has not begun. One whose answer no other holder can finish, it resets 9 s after it has seen that.
func TestReadersOutlastAHolderAsMembersDo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if moved, reset := throughOutage(t, workload.Event{At: lostAt, Do: workload.Kill, Router: firstHolder}); moved == 0 || reset == 0 {
		t.Errorf("after a kill, %d connections have moved and %d were reset; want some of each", moved, reset)
	}
	pause, resume := workload.Event{At: lostAt, Do: workload.Pause, Router: firstHolder}, workload.Event{At: lostAt + 7000, Do: workload.Resume, Router: firstHolder}
	if moved, reset := throughOutage(t, pause, resume); moved == 0 || reset > 0 {
		t.Errorf("in a pause of 7 s, %d connections have moved and %d were reset; want some and none", moved, reset)
	}
}
