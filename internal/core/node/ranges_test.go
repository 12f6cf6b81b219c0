package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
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

// doorsOnlyFor has a router whose one friend is the target announce doors, and returns those that reach no further.
func doorsOnlyFor(r *nodemesh.Router, target *nodemesh.Router) (doors []claim.Address) {
	for distance := 1; len(doors) == 0; distance++ {
		door := mintWithin(r, distance)
		r.Mesh.Run(time.Second)
		for routes(target, door) && len(doors) < 16 {
			doors = append(doors, mintWithin(r, distance))
		}
	}
	r.Mesh.Must("the doors arrive", time.Minute, func() bool {
		return !slices.ContainsFunc(doors, func(door claim.Address) bool { return !routes(target, door) })
	})
	return doors
}

func TestOrdersDoNotShowWhichDoorsTheHolderHasRoutesTo(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	holder := c.Routers[0]
	minter := &nodemesh.Router{Mesh: c.Mesh, Number: len(c.Routers), Friends: []int{0}, Archive: directory.NewMemoryStore(), Busy: map[int]time.Duration{}}
	minter.Alarm.Run, c.Routers, holder.Friends = minter.Flush, append(c.Routers, minter), append(holder.Friends, minter.Number)
	holder.Befriend(len(holder.Friends) - 1)
	minter.Start()
	c.Run(8 * time.Second)
	marked, orders, telling := doorsOnlyFor(minter, holder), 0, 0
	for _, r := range c.Routers[8:] {
		r.Node.OnOrder(func(door claim.Address) {
			orders++
			if slices.Contains(marked, door) {
				telling++
			}
		})
	}
	c.allCome(c.crowd(50, 15, 6), 30*time.Second)
	if orders == 0 || telling > 0 {
		t.Errorf("%d of %d orders name a door that only the holder has a route to", telling, orders)
	}
}

func TestAReaderFollowsAnOrderWhetherOrNotItKnowsTheDoor(t *testing.T) {
	m := nodemesh.New(t, 8, 1).Start()
	unheardOf, _ := claim.NewDoor(nodemesh.Network, m.Secret())
	door, err := channel.PeerOf(unheardOf.Claim.Address(nodemesh.Network), &unheardOf.Claim)
	if err != nil || !m.Routers[1].Node.FollowsOrder(door) {
		t.Errorf("the site sees a miss at once (%v)", err)
	}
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
