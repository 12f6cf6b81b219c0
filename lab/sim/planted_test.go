package sim_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// Each test here breaks the routers on purpose, and expects the report to say so.

// planted plays the small mesh with these events and a light load on its first two blocks.
func planted(t *testing.T, o sim.Options, events ...workload.Event) *report.Report {
	t.Parallel()
	w := open(t, "small.json")
	w.Duration, w.Events, w.Loads = 80_000, events, w.Loads[:1]
	w.Loads[0].End, w.Loads[0].Blocks.Count = 20_000, 2
	o.Ideal, o.Follow = true, []int{0, 1, unclaimed, contested}
	return report.Build(play(t, w, o))
}

// Blocks of the small mesh.
const unclaimed, contested = 50, 51

func everywhere(change func(*node.Config)) sim.Options {
	return sim.Options{Configure: func(_ *sim.Router, config *node.Config) { change(config) }}
}

// verdict gives its own answer on signatures.
type verdict struct {
	claim.Verifier
	on func(*claim.Record) bool
}

func (v verdict) Signed(_ claim.Network, r *claim.Record) bool { return v.on(r) }

func TestAForgerThatIsBelievedShows(t *testing.T) {
	long.Test(t)
	gullible := everywhere(func(c *node.Config) { c.Verifier = verdict{c.Verifier, func(*claim.Record) bool { return true }} })
	if r := planted(t, gullible, workload.Event{Do: workload.Forge, Block: 0, Router: 3}); r.Misdelivered == 0 {
		t.Error("nothing was misdelivered")
	}
}

func TestWrongBytesShow(t *testing.T) {
	sloppy := everywhere(func(c *node.Config) {
		c.Accept = func(s *session.Stream) { _, _ = s.Write(make([]byte, page)) }
	})
	if r := planted(t, sloppy); r.WrongBytes == 0 {
		t.Error("no wrong bytes")
	}
}

func TestARouterThatRefusesAClaimShows(t *testing.T) {
	stubborn := sim.Options{Configure: func(r *sim.Router, c *node.Config) {
		if r.Number == 5 {
			c.Verifier = verdict{c.Verifier, func(r *claim.Record) bool { return r.Claim.Version() == 1 }}
		}
	}}
	if r := planted(t, stubborn, workload.Event{Do: workload.Rival, Block: contested, Router: 0}); *r.Disagreements == 0 {
		t.Error("no disagreement")
	}
}

func TestASavedClaimThatIsLostShows(t *testing.T) {
	events := []workload.Event{{Do: workload.Claim, Block: unclaimed, Router: 8}}
	for _, e := range []workload.Event{{At: 10_000, Do: workload.Kill}, {At: 11_000, Do: workload.Restart, Disk: workload.DiskOld}} {
		for e.Router = 0; e.Router < 24; e.Router++ {
			events = append(events, e)
		}
	}
	if r := planted(t, sim.Options{}, events...); *r.LostClaims != 1 {
		t.Errorf("%d claims were lost, want 1", *r.LostClaims)
	}
}

func TestSlowRepairShows(t *testing.T) {
	long.Test(t)
	// An owner's self-test would replace the dead herald, and so mend the planted fault. The legs' probes sometimes do too.
	o := sim.Options{Detect: 40 * time.Second, Hiding: node.Policy{SelfTest: -1, Keepalive: time.Hour}}
	r := planted(t, o, workload.Event{At: 5000, Do: workload.Kill, Router: 7})
	if r.Err() == nil || *r.Repairs[0].Routed <= workload.RepairLimit {
		t.Errorf("the longest outage was %d ms", *r.Repairs[0].Routed)
	}
}

// hasty never lets a friend hear a retraction, and answers it in the friend's
// name, so its node forgets a feasible distance too soon.
type hasty struct {
	tunnel.Handler
	ours   map[uint32]claim.Address
	theirs map[tunnel.PeerID]map[claim.Address]uint32
}

func messages(payload []byte) (all []route.Message) {
	parts, _ := node.SplitPayload(payload)
	var m route.Message
	for d := (route.Decoder{Rest: parts.Routing}); len(d.Rest) > 0 && d.Next(&m) == nil; {
		if m.Record != nil {
			m.Named, m.Name.Address = true, m.Record.Claim.Address(claim.NetworkNamed(sim.NetworkName))
		}
		all = append(all, m)
	}
	return all
}

func (h hasty) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	if h.theirs[p] == nil {
		h.theirs[p] = map[claim.Address]uint32{}
	}
	for _, m := range messages(payload) {
		if m.Named {
			h.theirs[p][m.Name.Address] = m.ID
		}
	}
	h.Handler.Deliver(now, p, payload)
}

func (h hasty) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := h.Handler.Fill(now, p, buf)
	for _, m := range messages(buf[:n]) {
		if m.Named {
			h.ours[m.ID] = m.Name.Address
		}
		if m.Ask {
			answer := route.Message{ID: h.theirs[p][h.ours[m.ID]], Answer: true, AnswerRound: m.AskRound, Routed: true, Metric: 1000}
			h.Handler.Deliver(now, p, node.AppendRouting(nil, new(route.Encoder).Append(nil, &answer)))
			n = 0
		}
	}
	return n
}

func TestALoopShows(t *testing.T) {
	long.Test(t)
	o := everywhere(func(c *node.Config) {
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return hasty{h, map[uint32]claim.Address{}, map[tunnel.PeerID]map[claim.Address]uint32{}}
		}
	})
	if r := planted(t, o, workload.Event{At: 5000, Do: workload.Kill, Router: 7}); *r.LoopsFormed == 0 || *r.LongestLoop == 0 {
		t.Error("no loop")
	}
}
