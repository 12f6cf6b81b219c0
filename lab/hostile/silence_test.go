package hostile_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// shutOut is a quiet mesh in which each of the first routers has a revoked link to a site of its own.
type shutOut struct {
	*sim.Sim
	links []claim.Link

	entries map[leg.Name]map[int]bool     // the doors that were asked for each site as entries
	friends map[int]map[route.Friend]bool // that carried each reader's hellos
	tests   int                           // visits that holders made to their own sites
	held    []owner.Holding
	opening session.Opening
	blinded int // tethers at fallback heralds
}

const sites, firstHolder = 20, 100

func newShutOut(t *testing.T) *shutOut { return newShutOutWith(t, false) }

// newShutOutWith says whether the sites have inner gates.
func newShutOutWith(t *testing.T, gated bool) *shutOut {
	t.Parallel()
	w, err := workload.Generate(workload.NewRecipe(200, 2))
	if err != nil {
		t.Fatal(err)
	}
	w.Events, w.Loads = nil, nil
	s := &shutOut{entries: map[leg.Name]map[int]bool{}, friends: map[int]map[route.Friend]bool{}}
	s.Sim = sim.New(w, sim.Options{Seed: 1, Ideal: true, Follow: []int{}, Warmup: 40 * time.Second, Workers: 1, Configure: func(r *sim.Router, c *node.Config) {
		c.Hiding.Learn = func(_ time.Duration, f door.Fact) { s.learn(r.Number, f) }
		c.Accept = func(*session.Stream) {}
	}})
	s.RunUntil(s.Warmup)
	for i := range sites {
		key, serving := claim.BlockKey{9, byte(i)}, claim.ServingKey{8, byte(i)}
		main, c := key.MainLink(s.Network), key.Sign(s.Network, 1, serving)
		revoked := main
		revoked.Pass[0]++
		h := owner.Holding{Claim: c, Key: serving, Legs: 2, Secret: main.Secret, Passes: []claim.Pass{main.Pass}, Admits: func(l claim.Link) bool { return l == main }}
		if gated {
			h.Passes, h.Revoked = []claim.Pass{main.Pass}, []claim.Pass{revoked.Pass}
		}
		s.Router(firstHolder + i).Do(func(now time.Duration, n *node.Node) { n.Hold(now, h) })
		s.held = append(s.held, h)
		s.links, s.entries[leg.OpenName(&c)], s.friends[i] = append(s.links, revoked), map[int]bool{}, map[route.Friend]bool{}
	}
	s.RunUntil(s.Now() + 15*time.Second)
	return s
}

func (s *shutOut) learn(router int, f door.Fact) {
	switch {
	case f.Kind == door.EntryVisit && f.Role == leg.Entry && s.entries[f.Name] != nil:
		s.entries[f.Name][router] = true
	case f.Kind == door.EntryVisit && s.entries[f.Name] != nil:
		s.tests++
	case f.Kind == door.OwnVisit && s.friends[router] != nil:
		s.friends[router][f.Friend] = true
	case f.Kind == door.Heralded && f.Block == claim.Address{}:
		s.blinded++
	}
}

// try has every reader wait for as long as the proxy does.
func (s *shutOut) try() {
	for reader, link := range s.links {
		s.Router(reader).Do(func(now time.Duration, n *node.Node) {
			n.Open(now, link, session.Service{Kind: session.TCP, Port: 80}, nil, s.opening)
		})
	}
	s.RunUntil(s.Now() + 45*time.Second)
}

// visitBeforeRevoking gives each reader a visit key, since only under that does a hello have its link's pass.
func (s *shutOut) visitBeforeRevoking() {
	s.opening = session.Opening{User: "reader", Continues: true}
	for _, lenient := range []bool{true, false} {
		for i, h := range s.held {
			if lenient {
				h.Admits = func(claim.Link) bool { return true }
			}
			s.Router(firstHolder + i).Do(func(now time.Duration, n *node.Node) { n.Hold(now, h) })
		}
		if lenient {
			s.try()
		}
	}
}

func TestASilentSiteHearsOneEntryAndOneFriend(t *testing.T) {
	long.Heavy(t)
	s := newShutOut(t)
	for i := range sites / 2 { // the rest are up, and answer nothing
		s.Apply(workload.Event{Do: workload.Kill, Router: firstHolder + i})
	}
	s.RunUntil(s.Now() + 30*time.Second)
	s.try()
	for _, doors := range s.entries {
		if len(doors) != 1 {
			t.Errorf("%d entries were told of one site", len(doors))
		}
	}
	for reader, used := range s.friends {
		if len(used) != 1 {
			t.Errorf("reader %d used %d friends", reader, len(used))
		}
	}
}

func TestARevokedReaderBringsInNoFallbackHerald(t *testing.T) {
	long.Heavy(t)
	s := newShutOut(t)
	if s.try(); s.blinded > 0 {
		t.Errorf("revoked links brought about %d tethers at fallback heralds", s.blinded)
	}
}

func TestARevokedReaderSetsOffNoTest(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	for name, gated := range map[string]bool{"by its pass": false, "by the inner gate": true} {
		t.Run(name, func(t *testing.T) {
			s := newShutOutWith(t, gated)
			if !gated {
				s.visitBeforeRevoking()
			}
			s.tests = 0
			if s.try(); s.tests > 0 {
				t.Errorf("revoked links brought about %d tests", s.tests)
			}
		})
	}
}

// Anyone can crowd a public site, and make its readers retry. That may set off tests, and nothing more.
func TestACrowdMovesNoGuardAndBringsInNoFallbackHerald(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	const routers, holder = 60, 7
	w, err := workload.Generate(workload.NewRecipe(routers, 2))
	if err != nil {
		t.Fatal(err)
	}
	w.Events, w.Loads, w.Blocks = nil, nil, []workload.Block{{Services: 1, Holders: []int{holder}}}
	doors := map[door.FactKind]map[int]bool{door.Guarded: {}, door.Heralded: {}}
	s := sim.New(w, sim.Options{Seed: 1, Public: true, Warmup: 20 * time.Second, Workers: 1, Configure: func(r *sim.Router, c *node.Config) {
		c.Hiding.Learn = func(_ time.Duration, f door.Fact) {
			if doors[f.Kind] != nil {
				doors[f.Kind][r.Number] = true
			}
		}
	}})
	s.RunUntil(s.Warmup)
	guards, heralds, failed := len(doors[door.Guarded]), len(doors[door.Heralded]), 0
	for i := range 3000 {
		s.Fetch(workload.Fetch{ID: i, At: workload.Millis(i) * 15, Client: holder + 1 + i%(routers-holder-1), Bytes: 200 << 10}, 15*time.Second, func(r record.Fetch) {
			if r.Wait == record.Never {
				failed++
			}
		})
	}
	s.RunUntil(s.Now() + time.Minute)
	if failed < 1000 || len(doors[door.Guarded]) != guards || len(doors[door.Heralded]) != heralds {
		t.Errorf("%d fetches failed; %d guards and %d heralds became %v", failed, guards, heralds, doors)
	}
}
