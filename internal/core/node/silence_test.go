package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAQuickRestartBesideAFriendWhoIsOffReadsAndServesSoon(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		m := nodemesh.New(t, 12, seed).Start()
		r := m.Routers[0]
		far := m.Routers[(r.Friends[0]+1)%len(m.Routers)]
		if far == r {
			far = m.Routers[1]
		}
		for _, f := range r.Friends[1:] {
			if m.Routers[f] != far {
				m.Routers[f].Kill()
				break
			}
		}
		m.Run(time.Minute)
		holding := m.Holding(m.Secret(), 1, 2)
		own, theirs := r.Hold(holding), far.Claim(2)
		far.Fetch(own, 1).From(r, promised)
		r.Kill()
		m.Run(time.Duration(seed) * 7 * time.Second)
		r.Start()
		began := m.Loop.Now()
		r.Node.Hold(began, holding)
		read, served := r.Fetch(theirs, 1), far.Fetch(own, 1)
		m.Must("it may read and serve", 6500*time.Millisecond, func() bool { return r.Node.Status().Reading })
		read.From(far, 2*time.Second)
		served.From(r, 2*time.Second)
		t.Logf("seed %d: both pages had come after %v", seed, m.Loop.Now()-began)
	}
}

func TestARestartShortensTheWaitOnlyForAFriendWhoWasMissedUntilJustBefore(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		before func(m *nodemesh.Mesh, r, friend *nodemesh.Router)
		down   func(m *nodemesh.Mesh, r *nodemesh.Router)
		wait   time.Duration
	}{
		"quick":      {wait: 6 * time.Second},
		"slow":       {down: func(m *nodemesh.Mesh, _ *nodemesh.Router) { m.Run(20 * time.Second) }, wait: 20 * time.Second},
		"clock back": {down: func(_ *nodemesh.Mesh, r *nodemesh.Router) { r.Skew -= 10 }, wait: 20 * time.Second},
		"damaged":    {down: func(_ *nodemesh.Mesh, r *nodemesh.Router) { r.Silence[8] ^= 1 }, wait: 20 * time.Second},
		"cut short":  {down: func(_ *nodemesh.Mesh, r *nodemesh.Router) { r.Silence = r.Silence[:3] }, wait: 20 * time.Second},
		"friend was back": {before: func(m *nodemesh.Mesh, _, friend *nodemesh.Router) {
			friend.Start()
			m.Run(500 * time.Millisecond)
			friend.Kill()
		}, wait: 20 * time.Second},
		"alone before": {before: func(m *nodemesh.Mesh, r, _ *nodemesh.Router) {
			m.Cut[[2]int{0, 1}], m.Cut[[2]int{1, 0}] = true, true
			m.Run(time.Minute)
			clear(m.Cut)
		}, wait: 20 * time.Second},
	} {
		m := nodemesh.New(t, 3, 1)
		m.Routers[0].Friends, m.Routers[1].Friends, m.Routers[2].Friends = []int{1}, []int{0, 2}, []int{1}
		m.Start()
		r, friend := m.Routers[1], m.Routers[2]
		friend.Kill()
		m.Run(time.Minute)
		if c.before != nil {
			c.before(m, r, friend)
		}
		r.Kill()
		if c.down != nil {
			c.down(m, r)
		}
		r.Start()
		began := m.Loop.Now()
		m.Must("it catches up", time.Minute, r.Node.CaughtUp)
		if took := m.Loop.Now() - began; took < c.wait || took > c.wait+time.Second {
			t.Errorf("%s: it waited %v", name, took)
		}
	}
}

// Its guard passes them on as soon as it has a leg, which is before the catch-up ends and the tethers are worked out again.
func TestARestartedHolderAnswersTheHellosThatCameDuringItsCatchUp(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		m := nodemesh.New(t, 12, seed).Start()
		r := m.Routers[0]
		block := r.Claim(2)
		r.Kill()
		m.Routers[r.Friends[len(r.Friends)-1]].Kill() // so the catch-up takes 20 s
		m.Run(3 * time.Second)
		var pages []*nodemesh.Fetch
		for _, reader := range m.Routers[4:8] {
			pages = append(pages, reader.Fetch(block, 1))
			m.Run(500 * time.Millisecond)
		}
		r.Start()
		m.Must("it has caught up", 25*time.Second, r.Node.CaughtUp)
		m.Run(time.Second)
		for i, page := range pages {
			if !page.Done() {
				t.Errorf("seed %d: reader %d has to ask again", seed, i)
			}
			page.From(r, promised)
		}
	}
}
