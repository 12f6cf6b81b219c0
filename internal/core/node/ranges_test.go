package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// mintWithin announces a door so near the highest metric that only routers within a distance get a route to it.
func mintWithin(r *nodemesh.Router, distance int) claim.Address {
	o, _ := claim.NewDoor(nodemesh.Network, r.Mesh.Secret())
	o.Token, o.Metric = o.Beacon.Advance(o.Token, o.Metric, claim.MaxMetric-distance), claim.MaxMetric-distance
	if err := r.Node.Table().Originate(r.Mesh.Loop.Now(), o); err != nil {
		r.Mesh.T.Fatal(err)
	}
	r.Flush()
	return o.Claim.Address(nodemesh.Network)
}

func routes(r *nodemesh.Router, door claim.Address) bool {
	return len(r.Node.Table().Route(door, nil).Hops) > 0
}

// A site whose only herald is such a door sees at which attempt each reader turns to the fallback heralds.
func TestASiteCannotTellWhichDoorsItsReaderHasRoutesTo(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 16, 1)
	site, near, far := m.Routers[0], m.Routers[1], m.Routers[8]
	var herald claim.Address
	site.Adjust = func(config *node.Config) {
		config.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return []claim.Address{herald} }
	}
	herald = mintWithin(m.Start().Routers[0], 6)
	holding := m.Holding(m.Secret(), 1, 2)
	site.Node.Hold(m.Loop.Now(), holding)
	site.Flush()
	m.Run(3 * time.Minute)
	if !routes(near, herald) || routes(far, herald) {
		t.Fatal("the door does not tell the readers apart")
	}
	attempts := func(r *nodemesh.Router) int {
		f := r.Fetch(holding.Claim.Address(nodemesh.Network), 1)
		f.From(site, time.Minute)
		return f.Stream.Attempts()
	}
	if a, b := attempts(near), attempts(far); a != b {
		t.Errorf("the reader within the door's range came at attempt %d, and the other at %d", a, b)
	}
}

func TestABeaconDoesNotShowWhichDoorsItsOwnerHasRoutesTo(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 16, 1).Start()
	near, marked := m.Routers[1], map[claim.Address]bool{}
	for range 16 {
		marked[mintWithin(m.Routers[0], 6)] = true
	}
	m.Run(time.Minute)
	for range 4 {
		heralds := near.Node.Block(near.Claim(2)).Heralds
		if len(heralds) == 0 || slices.ContainsFunc(heralds, func(door claim.Address) bool { return marked[door] }) {
			t.Errorf("it has %d heralds, and only routers near the minter may have heard of one", len(heralds))
		}
	}
}

func TestAnOwnerTakesNoFallbackHeraldThatOnlyItsNeighboursHearOf(t *testing.T) {
	long.Test(t)
	var marked []claim.Address
	tethers := 0
	m := learning(t, 16, 1, func(_ *nodemesh.Router, f door.Fact) {
		if f.Kind == door.Guarded {
			tethers++
			if slices.Contains(marked, f.Herald) {
				t.Error("it has taken one")
			}
		}
	})
	owner, usual := m.Routers[1], m.Routers[1].Adjust
	owner.Adjust = func(c *node.Config) {
		usual(c)
		c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return nil }
	}
	m.Start()
	for range 32 {
		marked = append(marked, mintWithin(m.Routers[0], 6))
	}
	m.Run(time.Minute)
	owner.Claim(2)
	if m.Run(time.Second); tethers == 0 {
		t.Error("it has no tether")
	}
}
