package study_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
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
	namesAtLeast(t, r, 0.5, "routing-fit", "routing-first-fit")
	namesAtLeast(t, r, 0.15, "routing-lowest", "routing-first", "routing-first-saved")
	namesAtLeast(t, r, 0, "routing-centre")
	finds(t, r.Linking, "routing-origins")
	finds(t, r.Owning, "routing-fit", "routing-first")
	finds(t, r.Messages, "form-metric-order")
	if form := r.Messages["form"]; form.Leaks() {
		t.Errorf("an originator's message has another form than a forwarder's: %v", form)
	}
}

func TestPlantedMarksAreFound(t *testing.T) {
	x, _ := run(t, 0, func(s *study.Study) { s.Probes = 0 })
	manifest, logs, err := observe.Load(x.dir)
	if err != nil {
		t.Fatal(err)
	}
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
	for _, log := range logs {
		x.w.Observers = append(x.w.Observers, log.Router)
	}
	r := leak.Evaluate(x.w, manifest, logs)
	if form := r.Messages["form"]; form.Value < 0.95 {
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
	namesAtLeast(t, r, 0.1, "traffic-uptime", "traffic-uptime-if-public")
	routingTellsNothing(t, r)
}

func TestOwnersThatHeraldThemselvesAreNeverReplaced(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.Length, s.Uptime, s.Downtime, s.Probes = 4*time.Hour, 10*time.Hour, 3*time.Hour, 0
		s.Options.Hiding.Keepalive, s.Options.Hiding.DoorShare = time.Hour, 0.5
		s.Options.Configure = func(_ *sim.Router, config *node.Config) {
			own := door.AddressOf(claim.NetworkNamed(config.Network), config.Secret)
			config.Hiding.Draw = func(_ claim.Address, heralds []claim.Address) []claim.Address {
				if !slices.Contains(heralds, own) {
					heralds[0] = own
				}
				return heralds
			}
		}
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
	finds(t, r.Linking, "traffic-leg")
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
	})
	routingTellsNothing(t, r)
}

// routingTellsNothing allows twice a blind guess, since one of so many 95% intervals may well miss it.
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

func TestSplitsShowWhereOwnersAre(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) {
		s.Length, s.Split, s.Island, s.Probes, s.Owners = 2*time.Minute, 8*time.Second, 3, 0, 60
	})
	namesAtLeast(t, r, 0.05, "routing-split-fit", "routing-split-centre")
}

func TestReadersWithoutAnEntryAreNamed(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { s.Pages, s.Lured, s.Probes = 20, 40, 0 })
	for _, name := range []string{"friend-flows", "friend-pooled", "site-opens"} {
		if share := r.Readers[name]; share.Low < 0.7 {
			t.Errorf("%s was right for only %v", name, share)
		}
	}
}

func TestFirstVisitorsAreOwners(t *testing.T) {
	_, r := run(t, 2, func(s *study.Study) { s.ClaimLate, s.OwnVisit, s.Probes = true, true, 0 })
	namesAtLeast(t, r, 0.15, "flows-first-visit")
}
