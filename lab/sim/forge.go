package sim

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// misconduct is what a hostile router does in each of its processes.
type misconduct struct {
	hostile.Config
	forged []claim.Address
}

// Corrupt makes a router hostile. Call it before the mesh first runs.
func (r *Router) Corrupt(misdeed hostile.Misdeed, from time.Duration, targets []claim.Address) {
	r.misconduct = &misconduct{Config: hostile.Config{Misdeed: misdeed, From: from, Targets: targets, Stolen: r.stolen}}
}

// prepareForgers has them listen from the start, as they must know what their node has said.
func (s *Sim) prepareForgers() {
	for _, e := range slices.Backward(s.Workload.Events) {
		if e.Do == workload.Forge {
			s.routers[e.Router].Corrupt("", s.Time(e.At), nil)
		}
	}
}

func (r *Router) forge(b *block) {
	if b == nil {
		return
	}
	r.misconduct.forged = append(r.misconduct.forged, b.address)
	if r.hostile != nil {
		r.hostile.Forge(b.address)
	}
}

func (r *Router) stolen(a claim.Address, read []byte) {
	block := r.sim.byName[a].number
	if f, err := parseRequest(read[max(0, len(read)-requestSize):], block, 0); err == nil {
		r.note(record.Delivery{At: r.sim.millis(r.now), Fetch: f.ID, Block: block, Router: r.Number})
	}
}

// turnHostile puts the hostile part into a process that is about to start.
func (r *Router) turnHostile(now time.Duration, nodeConfig *node.Config) {
	config := r.misconduct.Config
	config.Seed = r.sim.secret("hostile", r.Number, r.starts)
	part := hostile.New(config, nodeConfig)
	for _, a := range r.misconduct.forged {
		part.Forge(a)
	}
	r.hostile = part
	var tick func(time.Duration)
	tick = func(now time.Duration) {
		if r.hostile == part {
			r.after(now+hostile.TickPeriod, r.when(tick))
			part.Tick(now, r.node, r.wake)
		}
	}
	r.after(max(now, config.From), r.when(tick))
}

func (r *Router) wake(id tunnel.PeerID) {
	if r.ideal != nil {
		r.ideal.Wake(id)
	} else {
		r.node.Tunnels().Wake(id)
	}
}
