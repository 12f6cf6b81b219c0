package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// mintWithin announces a door so near the highest metric that only routers within a distance get a route to it.
func (r *router) mintWithin(distance int) claim.Address {
	o, _ := claim.NewDoor(network, r.m.secret())
	o.Token, o.Metric = o.Beacon.Advance(o.Token, o.Metric, claim.MaxMetric-distance), claim.MaxMetric-distance
	if err := r.node.Table().Originate(r.m.loop.Now(), o); err != nil {
		r.m.t.Fatal(err)
	}
	r.flush()
	return o.Claim.Address(network)
}

func (r *router) routes(door claim.Address) bool {
	return len(r.node.Table().Route(door, nil).Hops) > 0
}

// doorsOnlyFor has a router whose one friend is the target announce doors, and returns those that reach no further.
func (r *router) doorsOnlyFor(target *router) (doors []claim.Address) {
	for distance := 1; len(doors) == 0; distance++ {
		door := r.mintWithin(distance)
		r.m.run(time.Second)
		for target.routes(door) && len(doors) < 16 {
			doors = append(doors, r.mintWithin(distance))
		}
	}
	r.m.must("the doors arrive", time.Minute, func() bool {
		return !slices.ContainsFunc(doors, func(door claim.Address) bool { return !target.routes(door) })
	})
	return doors
}

func TestOrdersDoNotShowWhichDoorsTheHolderHasRoutesTo(t *testing.T) {
	c := newCrowdedSite(t, 1)
	holder := c.routers[0]
	minter := &router{m: c.mesh, number: len(c.routers), friends: []int{0}, archive: directory.NewMemoryStore(), busy: map[int]time.Duration{}}
	minter.alarm.Run, c.routers, holder.friends = minter.flush, append(c.routers, minter), append(holder.friends, minter.number)
	holder.befriend(len(holder.friends) - 1)
	minter.start()
	c.run(8 * time.Second)
	marked, orders, telling := minter.doorsOnlyFor(holder), 0, 0
	for _, r := range c.routers[8:] {
		r.node.OnOrder(func(door claim.Address) {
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
	m := newMesh(t, 8, 1).start()
	unheardOf, _ := claim.NewDoor(network, m.secret())
	door, err := channel.PeerOf(unheardOf.Claim.Address(network), &unheardOf.Claim)
	if err != nil || !m.routers[1].node.FollowsOrder(door) {
		t.Errorf("the site sees a miss at once (%v)", err)
	}
}

// A site whose only herald is such a door sees at which attempt each reader turns to the fallback heralds.
func TestASiteCannotTellWhichDoorsItsReaderHasRoutesTo(t *testing.T) {
	m := newMesh(t, 16, 1)
	site, near, far := m.routers[0], m.routers[1], m.routers[8]
	var herald claim.Address
	site.adjust = func(config *node.Config) {
		config.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return []claim.Address{herald} }
	}
	herald = m.start().routers[0].mintWithin(6)
	holding := m.holding(m.secret(), 1, 2)
	site.node.Hold(m.loop.Now(), holding)
	site.flush()
	m.run(3 * time.Minute)
	if !near.routes(herald) || far.routes(herald) {
		t.Fatal("the door does not tell the readers apart")
	}
	attempts := func(r *router) int {
		f := r.fetch(holding.Claim.Address(network), 1)
		f.from(site, time.Minute)
		return f.stream.Attempts()
	}
	var breach error
	if a, b := attempts(near), attempts(far); a != b {
		breach = fmt.Errorf("the reader within the door's range came at attempt %d, and the other at %d", a, b)
	}
	knownbug.Expect(t, "short-routes-locate-a-reader", breach)
}
