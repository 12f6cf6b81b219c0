package node_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// newStockedSite has its holders leave the documents of 50 KiB and 1 MiB with their guards.
func newStockedSite(t *testing.T, holders int) *crowdedSite {
	c := newSiteWithoutShelves(t, holders)
	c.stock(50, 1024)
	return c
}

// stock has the holders leave the documents of these sizes with their guards, from now on.
func (c *crowdedSite) stock(kib ...int) {
	c.holding.Depot = depot.SourceOf(func() int { return len(kib) }, func(i int) (int, io.Reader) {
		return kib[i]<<10 - 1, bytes.NewReader(nodemesh.Document(0, kib[i])[1:])
	})
	for _, r := range c.Routers {
		if len(r.Held) > 0 {
			r.Hold(c.holding)
		}
	}
}

func (c *crowdedSite) awaitFull() {
	c.Must("the depot fills", time.Minute, func() bool { return c.Routers[0].Node.Block(c.block).InDepot > 1074<<10 })
}

// depots returns the routers whose depots hold something.
func (c *crowdedSite) depots() []*nodemesh.Router {
	return slices.DeleteFunc(slices.Clone(c.Routers), func(r *nodemesh.Router) bool { return r.Node == nil || r.Node.Door().Depot.Bytes() == 0 })
}

func TestADepotServesACrowdThatOneLegCannot(t *testing.T) {
	long.Test(t)
	c := newSiteWithoutShelves(t, 1)
	c.allCome(c.crowd(50, 2, 5), 2*time.Second)
	c.stock(50, 1024)
	cold, warm := c.crowd(50, 25, 8), c.crowd(50, 25, 6)
	c.allCome(cold, 15*time.Second)
	c.allCome(warm, 3*time.Second)
	if c.requests != 10+len(cold)+len(warm) {
		t.Errorf("the holder has had %d requests", c.requests)
	}
	c.allCome(c.crowd(1024, 2, 6), 30*time.Second) // the leg would take 50 s
}

func TestAGuardThatFailsAtThePeakCostsOnlyTime(t *testing.T) {
	long.Test(t)
	for name, fail := range map[string]func(*nodemesh.Router){
		"emptied": func(r *nodemesh.Router) {
			r.Node.SetDepotRoom(0)
			r.Node.SetDepotRoom(depot.DefaultRoom)
		},
		"refusing":  func(r *nodemesh.Router) { r.Node.SetDepotRoom(0) },
		"dead":      (*nodemesh.Router).Kill,
		"restarted": func(r *nodemesh.Router) { r.Kill(); r.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newStockedSite(t, 1)
			guard := c.DoorOwner(c.Routers[0].Node.Guards()[0])
			c.readers = slices.DeleteFunc(slices.Clone(c.Routers[8:]), func(r *nodemesh.Router) bool { return r == guard })
			all := c.crowd(50, 25, 8)
			if keepers := c.depots(); len(keepers) != 1 || keepers[0] != guard {
				t.Fatalf("%d routers keep pieces, or the guard does not", len(keepers))
			}
			fail(guard)
			guard.Flush()
			c.allCome(append(all, c.crowd(50, 25, 5)...), 30*time.Second)
		})
	}
}

func TestHeraldsThatDieAtADepotsPeakCostOnlyTime(t *testing.T) {
	long.Test(t)
	c := newStockedSite(t, 1)
	all, record, dead := c.crowd(50, 15, 5), c.Routers[0].Record(c.block), 0
	for _, herald := range record.Beacon.Heralds() {
		if r := c.DoorOwner(herald); r.Number > 0 && r.Number < 8 && dead < 2 { // the readers and a way to the holder are left
			r.Kill()
			dead++
		}
	}
	c.allCome(append(all, c.crowd(50, 15, 3)...), 15*time.Second) // the leg would take 25 s
	if dead < 2 {
		t.Errorf("only %d have died", dead)
	}
}

func TestOneOfTwoDepotsServesTheCrowdWhenTheOtherDiesAtItsPeak(t *testing.T) {
	long.Test(t)
	c := newStockedSite(t, 2)
	before := c.crowd(50, 25, 10)
	c.Routers[1].Kill()
	c.allCome(c.crowd(50, 25, 5), 30*time.Second)
	for _, f := range before {
		if !bytes.HasPrefix(nodemesh.Document(0, 50), f.Body.Bytes()) || errors.Is(f.Err, io.EOF) && f.Body.Len() < 50<<10 {
			t.Fatal("a page has a wrong byte, or a wrong end")
		}
	}
}

// The holder has not been told of the change, so its guard still has the old bytes.
func TestAnAnswerComesFromTheDepotOnlyIfThatHasItsVeryBytes(t *testing.T) {
	long.Test(t)
	c, seen := newStockedSite(t, 1), map[byte]bool{}
	c.awaitFull()
	c.edition = func() byte { return nodemesh.Document(0, 50)[1] + byte(c.requests) - 3 }
	for _, f := range c.crowd(50, 3, 4) {
		c.Must("the page comes", time.Minute, f.Done)
		body := f.Body.Bytes()
		if len(body) != 50<<10 || seen[body[1]] || !bytes.Equal(body[2:], nodemesh.Document(0, 50)[2:]) {
			t.Fatalf("a reader got %d bytes that are not its own", len(body))
		}
		seen[body[1]] = true
	}
}

func TestARevokedLinkGetsNothingFromAFullDepot(t *testing.T) {
	long.Test(t)
	c := newStockedSite(t, 1)
	c.allCome(c.crowd(50, 25, 4), 30*time.Second)
	c.holding.Admits = func(claim.Link) bool { return false }
	c.Routers[0].Hold(c.holding)
	if slices.ContainsFunc(c.crowd(50, 2, 5), func(f *nodemesh.Fetch) bool { return f.Body.Len() > 0 }) || len(c.depots()) == 0 {
		t.Errorf("it got bytes, or only %d depots are full", len(c.depots()))
	}
}

func TestASiteThatOptsOutLeavesNothingWithItsGuard(t *testing.T) {
	long.Test(t)
	c := newStockedSite(t, 1)
	c.awaitFull()
	c.holding.Depot = nil
	c.Routers[0].Hold(c.holding)
	c.crowd(50, 25, 4)
	if len(c.depots()) > 0 {
		t.Error("it does")
	}
}

func TestAHolderThatRestartsSendsNothingThatItsGuardHas(t *testing.T) {
	long.Test(t)
	c := newStockedSite(t, 1)
	c.awaitFull()
	holder := c.Routers[0]
	holder.Kill()
	holder.Start()
	c.Must("it is back", time.Minute, func() bool { return holder.Node.Block(c.block).Reachable })
	c.Must("it finds the depot full", 2*time.Second, func() bool { return holder.Node.Block(c.block).InDepot > 1074<<10 }) // the leg would take 4 s
	c.allCome(c.crowd(50, 25, 2), 3*time.Second)
}
