package engine

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyAContendedRouterAwaitsItsTurns(t *testing.T) {
	policy := func() uint32 {
		attributes, err := unix.SchedGetAttr(0, 0)
		check(t, err)
		return attributes.Policy
	}
	if policy() != unix.SCHED_NORMAL {
		t.Skip("the tests run under a policy of their own")
	}
	c := contention{tell: AwaitTurns}
	for _, step := range []struct {
		now, lateness time.Duration
		want          uint32
	}{
		{0, contendedAbove, unix.SCHED_NORMAL},
		{time.Second, 2 * contendedAbove, unix.SCHED_BATCH},
		{contendedFor, 0, unix.SCHED_BATCH},
		{contendedFor + time.Second, 0, unix.SCHED_NORMAL},
	} {
		if c.note(step.now, step.lateness); policy() != step.want {
			t.Errorf("at %v the policy is %d", step.now, policy())
		}
	}
}
