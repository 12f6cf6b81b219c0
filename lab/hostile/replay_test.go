package hostile_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// witness shows heard each record that reaches an honest router.
type witness struct {
	tunnel.Handler
	heard func(*claim.Record)
}

func (w witness) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	parts, _ := node.SplitPayload(payload)
	var m directory.Message
	for rest, err := m.Cut(parts.Directory); err == nil; rest, err = m.Cut(rest) {
		if m.Record != nil {
			w.heard(m.Record)
		}
	}
	w.Handler.Deliver(now, p, payload)
}

// The small workload replaces claims, and restarts routers with old and empty disks.
// Beacons are replaced lazily, so they start as those of release 0.1, and the run goes on a while.
func TestOldClaimsAndBeaconsDoNotComeBack(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w, err := workload.Open("../../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Duration = 600_000
	var s *sim.Sim
	oldClaims, oldBeacons := 0, 0
	s = sim.New(w, sim.Options{Ideal: true, Warm: true, Upgrade: true, WatchRoutes: true, Warmup: 15 * time.Second, Workers: 1, Configure: func(r *sim.Router, c *node.Config) {
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return witness{h, func(record *claim.Record) {
				a := record.Claim.Address(s.Network)
				d := r.Node().Directory()
				if best, _ := d.Name(a); d.Outranks(a, &record.Claim) {
					oldClaims++
				} else if d.Holds(a, &record.Claim) && best.Sequence() > record.Beacon.Sequence() {
					oldBeacons++
				}
			}}
		}
	}})
	for _, number := range trial.Suspects(w, 2, 1) {
		s.Router(number).Corrupt(hostile.Replay, s.Warmup, nil)
	}
	dir := t.TempDir()
	if err := s.Play(t.Context(), dir, sim.Script{Sizes: []int{51200}}); err != nil {
		t.Fatal(err)
	}
	r, err := report.Write(dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Err(); err != nil || r.Fetches["contested"][51200].Failed > 0 {
		t.Errorf("%v, and %d fetches of the contested block failed", err, r.Fetches["contested"][51200].Failed)
	}
	if oldClaims < 100 || oldBeacons < 100 {
		t.Errorf("only %d old claims and %d old beacons were offered", oldClaims, oldBeacons)
	}
}
