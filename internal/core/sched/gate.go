package sched

import "time"

// Gate spreads expensive steps over time, so that a burst of them never holds
// up heartbeats. Tasks that must wait take turns.
type Gate struct {
	// Within, if not 0, hastens a long queue to the pace that would empty it in this time.
	Within time.Duration

	loop    *Loop
	gap     time.Duration
	burst   int
	budget  Budget
	queue   []*Task
	queued  map[*Task]bool
	granted *Task
	task    Task
}

// NewGate returns a gate that allows one step per gap, and burst at once.
func NewGate(loop *Loop, gap time.Duration, burst int) *Gate {
	g := &Gate{loop: loop, gap: gap, burst: burst}
	g.task.Run = g.admit
	return g
}

// Pass reports whether t may take one step now. If not, t runs again when it may.
func (g *Gate) Pass(t *Task) bool {
	if g.granted == t {
		g.granted = nil
		return true
	}
	if len(g.queue) == 0 && g.budget.Take(g.loop.now, g.gap, g.burst) {
		return true
	}
	if g.queued == nil {
		g.queued = map[*Task]bool{}
	}
	if !g.queued[t] {
		g.queued[t], g.queue = true, append(g.queue, t)
		g.loop.By(&g.task, g.loop.now+g.gap*time.Duration(g.burst)/2)
	}
	return false
}

func (g *Gate) admit() {
	gap := g.gap
	if g.Within > 0 {
		gap = min(gap, g.Within/time.Duration(max(len(g.queue), 1)))
	}
	for len(g.queue) > 0 && g.budget.Take(g.loop.now, gap, g.burst) {
		t := g.queue[0]
		g.queue[0], g.queue = nil, g.queue[1:]
		delete(g.queued, t)
		g.granted = t
		t.Run()
		if g.granted == t {
			g.budget.Refund(gap) // it no longer wanted its turn
		}
		g.granted = nil
	}
	if len(g.queue) == 0 {
		g.queue, g.queued = nil, nil
		return
	}
	g.loop.By(&g.task, g.loop.now+gap*time.Duration(g.burst)/2)
}

// Crowded reports whether tasks wait for longer than a few bursts.
func (g *Gate) Crowded() bool { return len(g.queue) > 8*g.burst }
