package study_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

const routers = 250

// experiment is a small study. A fifth of the routers observe, so that few blocks give clear results.
type experiment struct {
	study.Study
	w   *workload.Workload
	dir string
}

func run(t *testing.T, legs int, change func(*study.Study)) (*experiment, *leak.Results) {
	t.Helper()
	t.Parallel()
	return runHere(t, legs, change)
}

func runHere(t *testing.T, legs int, change func(*study.Study)) (*experiment, *leak.Results) {
	t.Helper()
	w, err := workload.Generate(workload.NewRecipe(routers, 1))
	if err != nil {
		t.Fatal(err)
	}
	x := &experiment{w: w, dir: t.TempDir(), Study: study.Study{
		Options: sim.Options{Seed: 1, Public: true, Legs: &legs, Ideal: true, Warmup: 15 * time.Second, Workers: 1, Hiding: node.Policy{SelfTest: -1}},
		Shares:  []float64{0.2}, Owners: routers / 2, Largest: 4, Probes: 8, Length: time.Minute,
	}}
	change(&x.Study)
	if err := x.Run(t.Context(), w, x.dir); err != nil {
		t.Fatal(err)
	}
	results, err := x.Score(w, x.dir)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := results[0].Print(&text); err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + text.String())
	return x, results[0]
}

func namesAtLeast(t *testing.T, r *leak.Results, least float64, analyses ...string) {
	t.Helper()
	for _, name := range analyses {
		if share := r.Naming[name].All; !share.Leaks() || share.Value < least {
			t.Errorf("%s named %v, and should name at least %v of them", name, share, least)
		}
	}
}

func finds[R interface{ Leaks() bool }](t *testing.T, results map[string]R, analyses ...string) {
	t.Helper()
	for _, name := range analyses {
		if !results[name].Leaks() {
			t.Errorf("%s missed the leak: %v", name, results[name])
		}
	}
}

func TestRoutingAnalysesNameOwnersThatOriginate(t *testing.T) {
	_, r := run(t, 0, func(s *study.Study) { s.ClaimLate, s.Probes = true, 0 })
	namesAtLeast(t, r, 0.5, "routing-fit", "routing-centre")
	namesAtLeast(t, r, 0.15, "routing-lowest")
	finds(t, r.Linking, "routing-heralds")
	finds(t, r.Owning, "routing-fit")
	finds(t, r.Messages, "route-form-metric-order")
	if form := r.Messages["route-form"]; form.Leaks() {
		t.Errorf("an originator's route has another form than a forwarder's: %v", form)
	}
}

// plant changes each router's policy, given its own door.
func plant(s *study.Study, change func(own claim.Address, policy *node.Policy)) {
	s.Options.Configure = func(r *sim.Router, config *node.Config) { change(r.Door(), &config.Hiding) }
}

func TestRecordsThatEnterAtTheirOwnerNameIt(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.Probes, s.Options.Hiding.DoorShare = true, 0, 1
		plant(s, func(own claim.Address, policy *node.Policy) { policy.PostAt = own })
	})
	namesAtLeast(t, r, 0.5, "routing-first-fit")
	namesAtLeast(t, r, 0.15, "routing-first", "routing-first-saved")
	finds(t, r.Linking, "routing-entered")
	finds(t, r.Owning, "routing-first")
	finds(t, r.Messages, "record-form-order")
	if form := r.Messages["record-form"]; form.Leaks() {
		t.Errorf("an originator's record has another form than a forwarder's: %v", form)
	}
}

func TestRecordsThatEnterAtAFriendNameTheOwner(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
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
	namesAtLeast(t, r, 0.03, "routing-first-near")
}

func TestPlantedMarksAreFound(t *testing.T) {
	x, _ := run(t, 2, func(s *study.Study) {
		s.Probes, s.Options.Hiding.DoorShare = 0, 1
		plant(s, func(own claim.Address, policy *node.Policy) { policy.PostAt = own })
	})
	manifest, logs := x.load(t)
	for block, address := range manifest.Addresses {
		for _, log := range logs {
			markLegs(log, address, x.w.Blocks[block].Holders)
			for i, u := range log.Updates {
				if log.Names[u.Name].Address == address && int(u.Friend) == x.w.Blocks[block].Holders[0] {
					log.Updates[i].Form |= observe.Answer << 1 // a flag that no other update has
				}
			}
		}
	}
	r := leak.Evaluate(x.w, manifest, logs)
	if form := r.Messages["record-form"]; form.Value < 0.95 {
		t.Errorf("one flag on every originator's message gave only %v", form)
	}
	finds(t, r.Owning, "flows-leg-branches", "flows-leg-bytes")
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
	_, r := run(t, 0, func(s *study.Study) { churn(s); s.Probes = 0 })
	namesAtLeast(t, r, 0.15, "routing-coincidence")
	finds(t, r.Linking, "routing-together")
}

func TestPollingNamesOwnersThatGoAway(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { churn(s); s.Probes, s.Owners = 32, 50 })
	namesAtLeast(t, r, 0.1, "traffic-uptime", "traffic-uptime-if-public", "traffic-and-uptime")
	namesAtLeast(t, r, 0, "flows-uptime")
	routingTellsNothing(t, r)
}

func TestOwnersThatHeraldThemselvesAreNeverReplaced(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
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
	namesAtLeast(t, r, 0.03, "routing-forgiven")
}

func TestHeraldsNameOwnersWithOneLeg(t *testing.T) {
	_, r := run(t, 1, func(s *study.Study) { s.OpenDoors = true })
	namesAtLeast(t, r, 0.1, "flows-herald")
	finds(t, r.Owning, "traffic-volume")
}

func TestGuardsNameOwnersWhenObserversRunMostDoors(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.OpenDoors, s.Probes, s.Largest = true, 0, 2
		s.Options.Hiding = node.Policy{DoorShare: 0.01, MinDoors: 1, SelfTest: -1}
	})
	namesAtLeast(t, r, 0.05, "flows-guard")
}

func TestHeraldsFindOwnersThatHaveAGuardToThemselves(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.Shares, s.Owners, s.Probes, s.Options.Hiding.DoorShare = []float64{0.3}, routers, 0, 1
	})
	namesAtLeast(t, r, 0, "flows-chain")
}

func TestClocksNameOwnersThatDoNotPad(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.Owners, s.Options.Hiding.NoPad, s.Options.Hiding.Wait = routers, true, -1
		s.Options.Hiding.DoorShare, s.Options.Hiding.MinDoors = 0.1, 1 // with more doors, guards are too near for a clock to add much
	})
	namesAtLeast(t, r, r.Naming["traffic-volume"].All.High, "traffic-reply", "traffic-handshake")
}

func TestDefaultsLeaveOnlyTheFirstHop(t *testing.T) {
	t.Parallel()
	// Linked blocks come in pairs, so three lucky pairs would fail a single run.
	var r *leak.Results
	pooled := leak.NewScorer()
	for _, seed := range []uint64{3, 2, 1} {
		var x *experiment
		x, r = runHere(t, 2, func(s *study.Study) { s.ClaimLate, s.Options.Seed = true, seed })
		routingTellsAtMost(t, r, 4)
		if err := x.AddTo(pooled, x.w, x.dir); err != nil {
			t.Fatal(err)
		}
	}
	routingTellsNothing(t, pooled.Results())
	// An observer that is the first hop cannot be hidden from; nothing may add to that.
	namesAtLeast(t, r, 0.1, "traffic-volume", "traffic-padded")
	for name, n := range r.Naming {
		if n.All.Low > 0.2 {
			t.Errorf("%s named %v, more than the observers' share", name, n.All)
		}
	}
	finds(t, r.Linking, "traffic-leg", "traffic-guard", "flows-guard")
}

func TestTrustedFirstHopsHideOwnersBehindTheirFriends(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { s.Trust = true })
	namesAtLeast(t, r, 0.02, "traffic-behind")
	if share := r.Naming["traffic-volume"].All; share.High > 0.1 {
		t.Errorf("no observer is a first hop, yet the router before one is the owner for %v", share)
	}
}

func TestHostileDoorsLearnNothingFromRouting(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.Shares, s.Mint, s.Crash, s.Mute, s.Length, s.Probes = []float64{0.05}, 2, true, true, 2*time.Minute, 0
		s.Steer = 10 * time.Second
	})
	routingTellsNothing(t, r)
}

// routingTellsNothing allows twice a blind guess, since one of so many 95% intervals may well miss it.
// It does not hold for blocks that are claimed at one moment, which that alone links.
func routingTellsNothing(t *testing.T, r *leak.Results) {
	t.Helper()
	routingTellsAtMost(t, r, 2)
}

func routingTellsAtMost(t *testing.T, r *leak.Results, timesBlind float64) {
	t.Helper()
	check := func(name string, share *leak.Share) {
		if strings.HasPrefix(name, "routing-") && share.Low > timesBlind*share.Blind {
			t.Errorf("%s was right for %v, against %.2f%% blind", name, share, 100*share.Blind)
		}
	}
	for name, n := range r.Naming {
		check(name, n.All)
		check(name, n.Friends)
	}
	for name, share := range r.Linking {
		check(name, share)
	}
}

func TestSplitsShowNothing(t *testing.T) {
	var doors sync.Map
	x, r := run(t, 2, func(s *study.Study) {
		s.Length, s.Split, s.Island, s.Probes, s.Owners = 2*time.Minute, 8*time.Second, 3, 0, 60
		s.Options.Hiding.DoorShare, s.Options.Warm = 0.5, true
		s.Options.Configure = func(r *sim.Router, _ *node.Config) { doors.Store(r.Number, r.Door()) }
	})
	routingTellsNothing(t, r)

	// Owners that named their own doors when they were cut off would be found.
	manifest, logs := x.load(t)
	for block, address := range manifest.Addresses {
		own, _ := doors.Load(x.w.Blocks[block].Holders[0])
		logs[0].Updates = append(logs[0].Updates, observe.Update{At: time.Minute, Friend: logs[0].Tunnels[0].Friend, Name: int32(len(logs[0].Names))})
		logs[0].Names = append(logs[0].Names, observe.Name{Address: address, Heralds: []claim.Address{own.(claim.Address)}})
	}
	namesAtLeast(t, leak.Evaluate(x.w, manifest, logs), 0.25, "routing-split-fit", "routing-split-centre")
}

// load returns the logs, and makes all who kept them the workload's observers.
func (x *experiment) load(t *testing.T) (observe.Manifest, []*observe.Log) {
	t.Helper()
	manifest, logs, err := observe.Load(x.dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, log := range logs {
		x.w.Observers = append(x.w.Observers, log.Router)
	}
	return manifest, logs
}

func reading(s *study.Study) { s.Pages, s.Lured, s.Probes = 30, 60, 0 }

func TestReadersWithoutAnEntryAreNamed(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { reading(s); s.Options.Hiding.NoEntry = true })
	finds(t, r.Readers, "friend-flows", "friend-alone", "friend-pooled")
	if share := r.Readers["site-opens"]; share.Low < 0.4 {
		t.Errorf("a site named only %v of its readers", share)
	}
}

func TestEntriesLeaveTheFirstHopAndThePageSize(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { reading(s); s.PageSizes = true })
	finds(t, r.Readers, "friend-size", "site-volume", "site-padded", "friend-pooled")
	if share := r.Readers["friend-flows"]; share.Leaks() {
		t.Errorf("a friend named %v of the blocks read, and popularity %.2f%%", share, 100*share.Blind)
	}
	for name, share := range r.Readers {
		if strings.HasPrefix(name, "site-") && share.Low > 0.2 {
			t.Errorf("%s named %v, more than the observers' share", name, share)
		}
	}
}

func TestOwnersThatDoNotPadShowWhatTheyRead(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.Pages, s.Probes, s.OpenDoors = 30, 0, true
		s.Options.Hiding = node.Policy{DoorShare: 0.01, MinDoors: 1, SelfTest: -1, NoPad: true}
	})
	if share := r.Readers["owner-reads"]; share.Low < 0.01 {
		t.Errorf("observers that run most doors told what only %v of owners read", share)
	}
}

func TestFirstVisitsNameOwnersThatDoNotPad(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.OwnVisit, s.Probes, s.Options.Hiding.NoPad = true, true, 0, true
		s.Options.Hiding.NoHome = true
	})
	namesAtLeast(t, r, 0.03, "flows-first-visit")
}

func TestFirstVisitsThatStayAtHomeNameNobody(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.OwnVisit, s.Probes, s.Options.Hiding.NoPad = true, true, 0, true
	})
	if share := r.Naming["flows-first-visit"].All; share.Value > 0 {
		t.Errorf("first visits named %v", share)
	}
}

func TestStrangersCannotTraceAnUnlistedBlock(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { s.Options.Public = false })
	for name, n := range r.Naming {
		if strings.HasPrefix(name, "traffic-") && n.All.Low > 2*n.All.Blind {
			t.Errorf("%s named %v without the link", name, n.All)
		}
	}
}

func TestTwoSitesRecogniseAReader(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { s.Owners, s.Probes, s.Paired = 2, 0, 110 })
	if entry, timed := r.Readers["pair-entry"], r.Readers["pair-timed"]; entry.Value < 0.25 || timed.Value <= entry.Value {
		t.Errorf("the entry picks %v, and with the round trip %v", entry, timed)
	}
}

func TestCrowdedOwnersAreScoredAsBusyAndTheirGuardsAreFound(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { s.Owners, s.Each, s.Largest, s.Flood = 24, 1, 1, 32 })
	busy, all := r.Naming["traffic-guards"].Busy, r.Naming["traffic-guards"].All
	if busy == nil || busy.Of == all.Of || r.NamedBusy()["traffic-guards"] != busy.Value {
		t.Errorf("of %d owners with all kinds of line, the busy ones are %+v", all.Of, busy)
	}
	namesAtLeast(t, r, 0.1, "traffic-guards")
}
