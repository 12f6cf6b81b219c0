package hostile_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// witness shows heard each record that reaches an honest router.
type witness struct {
	tunnel.Handler
	heard func(*route.Record)
}

func (w witness) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	routing, _, _ := node.SplitPayload(payload)
	var m route.Message
	for d := (route.Decoder{Rest: routing}); len(d.Rest) > 0 && d.Next(&m) == nil; {
		if m.Record != nil {
			w.heard(m.Record)
		}
	}
	w.Handler.Deliver(now, p, payload)
}

// The small workload replaces claims and beacons, and restarts routers with old and empty disks.
func TestOldClaimsAndBeaconsDoNotComeBack(t *testing.T) {
	t.Parallel()
	w, err := workload.Open("../../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	var s *sim.Sim
	oldClaims, oldBeacons := 0, 0
	s = sim.New(w, sim.Options{Ideal: true, WatchRoutes: true, Warmup: 15 * time.Second, Workers: 1, Configure: func(r *sim.Router, c *node.Config) {
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return witness{h, func(record *route.Record) {
				a := record.Claim.Address(s.Network)
				best, _ := r.Node().Table().Claim(a)
				if beacon, _ := r.Node().Table().Beacon(a); best.Beats(&record.Claim) {
					oldClaims++
				} else if best == record.Claim && beacon.Beats(&record.Beacon) {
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
