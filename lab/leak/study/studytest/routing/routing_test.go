// These tests show that the analyses of routing and downtime find leaks.
package routing_test

import (
	"maps"
	"slices"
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

func TestRoutingAnalysesNameOwnersThatOriginate(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 0, func(s *study.Study) { s.ClaimLate, s.Probes = true, 0 })
	studytest.NamesAtLeast(t, r, 0.5, "routing-fit", "routing-centre")
	studytest.NamesAtLeast(t, r, 0.15, "routing-lowest")
	studytest.Finds(t, r.Linking, "routing-heralds")
	studytest.Finds(t, r.Owning, "routing-fit")
	studytest.Finds(t, r.Messages, "route-form-metric-order")
	if form := r.Messages["route-form"]; form.Leaks() {
		t.Errorf("an originator's route has another form than a forwarder's: %v", form)
	}
}

// plant changes each router's policy, given its own door.
func plant(s *study.Study, change func(own claim.Address, policy *node.Policy)) {
	s.Options.Configure = func(r *sim.Router, config *node.Config) { change(r.Door(), &config.Hiding) }
}

func TestRecordsThatEnterAtTheirOwnerNameIt(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.Probes, s.Options.Hiding.DoorShare = true, 0, 1
		plant(s, func(own claim.Address, policy *node.Policy) { policy.PostAt = own })
	})
	studytest.NamesAtLeast(t, r, 0.5, "routing-first-fit")
	studytest.NamesAtLeast(t, r, 0.15, "routing-first", "routing-first-saved")
	studytest.Finds(t, r.Linking, "routing-entered")
	studytest.Finds(t, r.Owning, "routing-first")
	studytest.Finds(t, r.Messages, "record-form-order")
	if form := r.Messages["record-form"]; form.Leaks() {
		t.Errorf("an originator's record has another form than a forwarder's: %v", form)
	}
}

func TestRecordsThatEnterAtAFriendNameTheOwner(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.Probes, s.Options.Hiding.DoorShare = true, 0, 1
		var doors sync.Map
		s.Options.Configure = func(r *sim.Router, config *node.Config) {
			doors.Store(r.Number, r.Door())
			for _, friend := range r.Friends() {
				if its, started := doors.Load(friend); started {
					config.Hiding.PostAt = its.(claim.Address)
				}
			}
		}
	})
	studytest.NamesAtLeast(t, r, 0.03, "routing-first-near")
}

func TestPlantedMarksAreFound(t *testing.T) {
	long.Test(t)
	x, _ := studytest.Run(t, 2, func(s *study.Study) {
		s.Probes, s.Options.Hiding.DoorShare = 0, 1
		plant(s, func(own claim.Address, policy *node.Policy) { policy.PostAt = own })
	})
	manifest, logs := x.Load(t)
	for block, address := range manifest.Addresses {
		for _, log := range logs {
			markLegs(log, address, x.Workload.Blocks[block].Holders)
			for i, u := range log.Updates {
				if log.Names[u.Name].Address == address && int(u.Friend) == x.Workload.Blocks[block].Holders[0] {
					log.Updates[i].Form |= observe.Answer << 1 // a flag that no other update has
				}
			}
		}
	}
	r := leak.Evaluate(x.Workload, manifest, logs)
	if form := r.Messages["record-form"]; form.Value < 0.95 {
		t.Errorf("one flag on every originator's message gave only %v", form)
	}
	studytest.Finds(t, r.Owning, "flows-leg-branches", "flows-leg-bytes")
}

// markLegs has the holder of a followed block send more on the legs that it passes to an observer.
func markLegs(log *observe.Log, block claim.Address, holders []int) {
	for i, f := range log.Flows {
		if block != (claim.Address{}) && f.Inbound && f.Parent == observe.NoParent && int(f.Friend) == holders[0] {
			log.Flows[i].Onward += 1 << 20
			log.Flows = append(log.Flows, observe.Flow{ID: int32(len(log.Flows)), Parent: f.ID, Friend: f.Friend, Inbound: true})
		}
	}
}

func churn(s *study.Study) {
	s.Length, s.Uptime, s.Downtime = 20*time.Minute, 20*time.Minute, 2*time.Minute
	s.Options.Hiding.Keepalive = 5 * time.Minute
}

func TestBlocksThatVanishWithARouterNameIt(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 0, func(s *study.Study) { churn(s); s.Probes = 0 })
	studytest.NamesAtLeast(t, r, 0.15, "routing-coincidence")
	studytest.Finds(t, r.Linking, "routing-together")
}

func TestPollingNamesOwnersThatGoAway(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { churn(s); s.Probes, s.Owners = 32, 50 })
	studytest.NamesAtLeast(t, r, 0.1, "traffic-uptime", "traffic-uptime-if-public", "traffic-and-uptime")
	studytest.NamesAtLeast(t, r, 0, "flows-uptime")
	if err := studytest.RoutingExceeds(r, 4); err != nil {
		t.Error(err)
	}
	// An analysis that links blocks without the polls is judged by the next test. One that gains from them is judged on this one run.
	_, unpolled := runUnpolled(t, 1)
	maps.DeleteFunc(r.Linking, func(name string, polled *leak.Share) bool {
		return polled != nil && unpolled.Linking[name] != nil && polled.Value <= unpolled.Linking[name].Value
	})
	studytest.RoutingTellsNothing(t, r)
}

func runUnpolled(t *testing.T, seed uint64) (*studytest.Experiment, *leak.Results) {
	return studytest.RunHere(t, 2, func(s *study.Study) { churn(s); s.Probes, s.Owners, s.Options.Seed = 0, 50, seed })
}

// One run has under 30 pairs of blocks, so three lucky guesses would pass for a leak of twice a blind guess.
// Eight together notice any leak of 4% or more oftener than one would.
func TestRoutingLinksNoBlocksOfOwnersThatGoAway(t *testing.T) {
	long.Test(t)
	t.Parallel()
	pooled := leak.NewScorer()
	for seed := range uint64(8) {
		x, _ := runUnpolled(t, 1+seed)
		if err := x.AddTo(pooled, x.Workload, x.Dir); err != nil {
			t.Fatal(err)
		}
	}
	studytest.RoutingTellsNothing(t, pooled.Results())
}

func TestOwnersThatHeraldThemselvesAreNeverReplaced(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Length, s.Uptime, s.Downtime, s.Probes = 4*time.Hour, 10*time.Hour, 3*time.Hour, 0
		s.Options.Hiding.Keepalive, s.Options.Hiding.DoorShare = time.Hour, 0.5
		plant(s, func(own claim.Address, policy *node.Policy) {
			policy.Draw = func(_ claim.Address, heralds []claim.Address) []claim.Address {
				if !slices.Contains(heralds, own) {
					heralds[0] = own
				}
				return heralds
			}
		})
	})
	studytest.NamesAtLeast(t, r, 0.03, "routing-forgiven")
}
