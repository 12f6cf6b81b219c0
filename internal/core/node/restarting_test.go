package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestARequestThatMeetsARestartingProgramEndsSoonThoughItsOtherRouterIsOff(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, downFor := range []time.Duration{3 * time.Second, 12 * time.Second} {
		m := nodemesh.New(t, 8, 1)
		first, second, reader, down := m.Routers[0], m.Routers[3], m.Routers[5], false
		block := m.StartWithHolders(func(holder *nodemesh.Router, s *session.Stream) {
			if down {
				s.Refuse()
			} else {
				holder.Serve(s)
			}
		}, first, second)
		second.Kill()
		m.Run(35 * time.Second)
		reader.Fetch(block, 1).From(first, promised)
		down, first.Requests = true, 0
		var during []*nodemesh.Fetch
		for range 4 {
			during = append(during, reader.Fetch(block, 1))
		}
		m.Run(downFor)
		down = false
		for n, request := range during {
			if err := request.Late(); err != nil {
				t.Errorf("request %d, after %v without a program: %v", n, downFor, err)
			}
		}
		if first.Requests != len(during) {
			t.Errorf("the program has read %d of %d requests", first.Requests, len(during))
		}
	}
}
