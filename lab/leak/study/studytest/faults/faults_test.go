// These tests show that hostile doors and splits give no owner away.
package faults_test

import (
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/sim"
)

func TestHostileDoorsLearnNothingFromRouting(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Shares, s.Mint, s.Crash, s.Mute, s.Length, s.Probes = []float64{0.05}, 2, true, true, 2*time.Minute, 0
		s.Steer = 10 * time.Second
	})
	studytest.RoutingTellsNothing(t, r)
}

func TestSplitsShowNothing(t *testing.T) {
	long.Test(t)
	var doors sync.Map
	x, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Length, s.Split, s.Island, s.Probes, s.Owners = 2*time.Minute, 8*time.Second, 3, 0, 60
		s.Options.Hiding.DoorShare, s.Options.Warm = 0.5, true
		s.Options.Configure = func(r *sim.Router, _ *node.Config) { doors.Store(r.Number, r.Door()) }
	})
	studytest.RoutingTellsNothing(t, r)

	// Owners that named their own doors when they were cut off would be found.
	manifest, logs := x.Load(t)
	for block, address := range manifest.Addresses {
		own, _ := doors.Load(x.Workload.Blocks[block].Holders[0])
		logs[0].Updates = append(logs[0].Updates, observe.Update{At: time.Minute, Friend: logs[0].Tunnels[0].Friend, Name: int32(len(logs[0].Names))})
		logs[0].Names = append(logs[0].Names, observe.Name{Address: address, Heralds: []claim.Address{own.(claim.Address)}})
	}
	studytest.NamesAtLeast(t, leak.Evaluate(x.Workload, manifest, logs), 0.25, "routing-split-fit", "routing-split-centre")
}
