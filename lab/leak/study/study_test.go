package study_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/sim"
)

func TestDefaultsLeaveOnlyTheFirstHop(t *testing.T) {
	t.Parallel()
	// The last run is judged alone, and all three are judged together, which shows smaller leaks.
	var r *leak.Results
	pooled := leak.NewScorer()
	for _, seed := range []uint64{3, 2, 1} {
		var x *studytest.Experiment
		x, r = studytest.RunHere(t, 2, func(s *study.Study) { s.ClaimLate, s.Options.Seed = true, seed })
		if err := studytest.RoutingExceeds(r, 4); err != nil {
			t.Error(err)
		}
		if err := x.AddTo(pooled, x.Workload, x.Dir); err != nil {
			t.Fatal(err)
		}
	}
	studytest.RoutingTellsNothing(t, r)
	studytest.RoutingTellsNothing(t, pooled.Results())
	// An observer that is the first hop cannot be hidden from; nothing may add to that.
	studytest.NamesAtLeast(t, r, 0.1, "traffic-volume", "traffic-padded")
	for name, n := range r.Naming {
		if n.All.Low > 0.2 {
			t.Errorf("%s named %v, more than the observers' share", name, n.All)
		}
	}
	studytest.Finds(t, r.Linking, "traffic-leg", "traffic-guard", "flows-guard")
}

func TestTrustedFirstHopsHideOwnersBehindTheirFriends(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Trust = true })
	studytest.NamesAtLeast(t, r, 0.02, "traffic-behind")
	if share := r.Naming["traffic-volume"].All; share.High > 0.1 {
		t.Errorf("no observer is a first hop, yet the router before one is the owner for %v", share)
	}
}

func TestHostileDoorsLearnNothingFromRouting(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Shares, s.Mint, s.Crash, s.Mute, s.Length, s.Probes = []float64{0.05}, 2, true, true, 2*time.Minute, 0
		s.Steer = 10 * time.Second
	})
	studytest.RoutingTellsNothing(t, r)
}

func TestSplitsShowNothing(t *testing.T) {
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

func reading(s *study.Study) { s.Pages, s.Lured, s.Probes = 30, 60, 0 }

func TestReadersWithoutAnEntryAreNamed(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) { reading(s); s.Options.Hiding.NoEntry = true })
	studytest.Finds(t, r.Readers, "friend-flows", "friend-alone", "friend-pooled")
	if share := r.Readers["site-opens"]; share.Low < 0.4 {
		t.Errorf("a site named only %v of its readers", share)
	}
}

func TestEntriesLeaveTheFirstHopAndThePageSize(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) { reading(s); s.PageSizes, s.NoFiller = true, true })
	studytest.Finds(t, r.Readers, "friend-size", "site-volume", "site-padded", "friend-pooled")
	if share := r.Readers["friend-flows"]; share.Leaks() {
		t.Errorf("a friend named %v of the blocks read, and popularity %.2f%%", share, 100*share.Blind)
	}
	for name, share := range r.Readers {
		if strings.HasPrefix(name, "site-") && share.Low > 0.2 {
			t.Errorf("%s named %v, more than the observers' share", name, share)
		}
	}
}

func TestFirstVisitsThatStayAtHomeNameNobody(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.OwnVisit, s.Probes, s.Options.Hiding.NoPad = true, true, 0, true
	})
	if share := r.Naming["flows-first-visit"].All; share.Value > 0 {
		t.Errorf("first visits named %v", share)
	}
}

func TestHoldersArePairedOnlyWhereBothCanBeNamed(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Followed, s.Probes, s.Each, s.Largest, s.Length, s.Options.Warm = 24, 0, 1, 1, 2*time.Minute, true
	})
	studytest.Finds(t, r.Pairing, "holders-told-one")
	for name, share := range r.Pairing {
		if named := r.Naming["traffic-padded"].TwoHolders; share.Value > named.Value {
			t.Errorf("%s is right for %v, and either holder is named for %v", name, share, named)
		}
	}
}

func TestStrangersCannotTraceAnUnlistedBlock(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Options.Public = false })
	for name, n := range r.Naming {
		if strings.HasPrefix(name, "traffic-") && n.All.Low > 2*n.All.Blind {
			t.Errorf("%s named %v without the link", name, n.All)
		}
	}
}
