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
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// crowdedSite has holders whose lines carry 2 Mbit/s, or under five pages a second.
type crowdedSite struct {
	*nodemesh.Mesh
	holding  nodemesh.Holding
	block    claim.Address
	secret   claim.Secret // of its readers' link
	edition  func() byte  // if not nil, gives each answer's second byte
	requests int
	holders  int
	readers  []*nodemesh.Router
}

// newCrowdedSite has its holders leave the documents of 50 KiB and 1 MiB with their guards.
func newCrowdedSite(t *testing.T, holders int) *crowdedSite {
	c := newSiteWithoutDepot(t, holders)
	c.stock(50, 1024)
	return c
}

// stock has the holders leave the documents of these sizes with their guards, from now on.
func (c *crowdedSite) stock(kib ...int) {
	c.holding.Depot = depot.SourceOf(func() int { return len(kib) }, func(i int) (int, io.Reader) {
		return kib[i]<<10 - 1, bytes.NewReader(nodemesh.Document(0, kib[i])[1:])
	})
	for _, r := range c.Routers[:c.holders] {
		r.Hold(c.holding)
	}
}

func (c *crowdedSite) awaitFull() {
	c.Must("the depot fills", time.Minute, func() bool { return c.Routers[0].Node.Block(c.block).InDepot > 1074<<10 })
}

func newSiteWithoutDepot(t *testing.T, holders int) *crowdedSite {
	t.Parallel()
	c := &crowdedSite{Mesh: nodemesh.New(t, 16, 1), holders: holders}
	for _, r := range c.Routers[:holders] {
		r.Delay = 30 * time.Millisecond // with no door either, it carries nothing for others
		r.Adjust = func(config *node.Config) {
			config.Hiding, config.Accept = node.Policy{DoorShare: 1e-9, MinDoors: -1}, c.serve
		}
	}
	c.readers = c.Routers[8:]
	c.holding = c.Start().Holding(c.Secret(), 1, 2)
	c.holding.Shared = holders > 1
	for _, r := range c.Routers[:holders] {
		c.block, r.ByteTime = r.Hold(c.holding), 4*time.Microsecond
	}
	return c
}

func (c *crowdedSite) serve(s *session.Stream) {
	var body []byte
	s.Notify = func() {
		var request [2]byte
		if n, _ := s.Read(request[:]); n > 0 {
			c.requests++
			body = nodemesh.Document(0, int(request[0])<<8|int(request[1]))
			if c.edition != nil {
				body[1] = c.edition()
			}
			s.Expect(uint64(len(body)))
			s.Body(1, uint64(len(body)-1))
		}
		n, _ := s.Write(body)
		if body = body[n:]; n > 0 && len(body) == 0 {
			s.Close()
		}
	}
}

// link is a new one for each visitor if the site is unlisted, so that no hello belongs to an earlier visit.
func (c *crowdedSite) link(visitor int) claim.Link {
	if c.secret == (claim.Secret{}) {
		return claim.Link{Block: c.block}
	}
	return claim.Link{Block: c.block, Secret: c.secret, Pass: claim.Pass{1, byte(visitor), byte(visitor >> 8)}}
}

func (c *crowdedSite) crowd(kib, perSecond, seconds int) (all []*nodemesh.Fetch) {
	for i := range perSecond * seconds {
		all = append(all, c.readers[i%len(c.readers)].Follow(c.link(i), kib))
		c.Run(time.Second / time.Duration(perSecond))
	}
	return all
}

// keepers returns the routers whose depots hold something.
func (c *crowdedSite) keepers() []*nodemesh.Router {
	return slices.DeleteFunc(slices.Clone(c.Routers), func(r *nodemesh.Router) bool { return r.Node == nil || r.Node.Door().Depot.Bytes() == 0 })
}

func (c *crowdedSite) heralds() (all []*nodemesh.Router) {
	for _, herald := range c.Routers[0].Node.Block(c.block).Heralds {
		all = append(all, c.DoorOwner(herald))
	}
	return all
}

func (c *crowdedSite) allCome(all []*nodemesh.Fetch, within time.Duration) {
	c.T.Helper()
	var longest time.Duration
	for _, f := range all {
		longest = max(longest, f.From(c.Routers[0], time.Minute))
	}
	c.T.Logf("the slowest took %v", longest)
	if longest > within {
		c.T.Fail()
	}
}

func TestADepotServesACrowdThatOneLegCannot(t *testing.T) {
	long.Test(t)
	c := newSiteWithoutDepot(t, 1)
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

// newSiteWithNarrowGuard has a guard whose four links carry 2 Mbit/s each, or 15 pages a second in all. It is no reader.
func newSiteWithNarrowGuard(t *testing.T) (c *crowdedSite, heralds []*nodemesh.Router) {
	c = newCrowdedSite(t, 1)
	c.awaitFull()
	c.Run(10 * time.Second)
	guard := c.DoorOwner(c.Routers[0].Node.Guards()[0])
	guard.ByteTime = 4 * time.Microsecond
	isGuard := func(r *nodemesh.Router) bool { return r == guard }
	c.readers = slices.DeleteFunc(slices.Clone(c.readers), func(r *nodemesh.Router) bool {
		return r == guard || c.DoorOwner(r.Node.Entries()[0]) == guard
	})
	return c, slices.DeleteFunc(c.heralds(), isGuard)
}

func given(by []*nodemesh.Router) (pieces int) {
	for _, r := range by {
		pieces += r.Node.Door().Depot.Given
	}
	return pieces
}

func TestHeraldsServeACrowdThatTheGuardCannotAndNoQuietSitesReaders(t *testing.T) {
	long.Test(t)
	for name, secret := range map[string]claim.Secret{"public": {}, "asked for their links": {1}} {
		t.Run(name, func(t *testing.T) {
			c, heralds := newSiteWithNarrowGuard(t)
			if c.secret = secret; secret != (claim.Secret{}) {
				c.holding.Secret, c.holding.Admits, c.Private = secret, func(l claim.Link) bool { return l.Secret == secret }, true
				c.Routers[0].Hold(c.holding)
				c.Run(20 * time.Second)
			}
			c.allCome(c.crowd(50, 2, 5), 2*time.Second)
			if n := given(heralds); n > 0 {
				t.Errorf("heralds have given %d pages to a few readers", n)
			}
			all := c.crowd(50, 40, 15)
			c.allCome(all, 8*time.Second) // the guard would take 40 s
			if n := given(heralds); n < len(all)/2 {
				t.Errorf("heralds have given %d of %d pages", n, len(all))
			}
		})
	}
}

func TestHeraldsThatFailWhileTheyServeACrowdCostOnlyTime(t *testing.T) {
	long.Test(t)
	for name, fail := range map[string]func(*nodemesh.Router){
		"emptied": func(r *nodemesh.Router) {
			r.Node.SetDepotRoom(0)
			r.Node.SetDepotRoom(depot.DefaultRoom)
		},
		"refusing":  func(r *nodemesh.Router) { r.Node.SetDepotRoom(0) },
		"dead":      (*nodemesh.Router).Kill,
		"frozen":    func(r *nodemesh.Router) { r.Freeze(time.Minute) },
		"restarted": func(r *nodemesh.Router) { r.Kill(); r.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			c, heralds := newSiteWithNarrowGuard(t)
			failing := heralds[:2]
			c.readers = slices.DeleteFunc(c.readers, func(r *nodemesh.Router) bool { return slices.Contains(failing, r) })
			all := c.crowd(50, 30, 8)
			if given(failing) == 0 {
				t.Fatal("they have given nothing")
			}
			for _, r := range failing {
				fail(r)
				r.Flush()
			}
			c.allCome(append(all, c.crowd(50, 30, 5)...), 30*time.Second)
		})
	}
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
			c := newCrowdedSite(t, 1)
			guard := c.DoorOwner(c.Routers[0].Node.Guards()[0])
			c.readers = slices.DeleteFunc(slices.Clone(c.Routers[8:]), func(r *nodemesh.Router) bool { return r == guard })
			all := c.crowd(50, 25, 8)
			heralds := c.heralds()
			if keepers := c.keepers(); !slices.Contains(keepers, guard) || slices.ContainsFunc(keepers, func(r *nodemesh.Router) bool { return r != guard && !slices.Contains(heralds, r) }) {
				t.Fatalf("of the %d routers that keep pieces, none is the guard, or one is no herald either", len(keepers))
			}
			fail(guard)
			guard.Flush()
			c.allCome(append(all, c.crowd(50, 25, 5)...), 30*time.Second)
		})
	}
}

func TestHeraldsThatDieAtThePeakCostOnlyTime(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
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

func TestOneOfTwoHoldersServesTheCrowdWhenTheOtherDiesAtItsPeak(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 2)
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
	c, seen := newCrowdedSite(t, 1), map[byte]bool{}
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
	c := newCrowdedSite(t, 1)
	c.allCome(c.crowd(50, 25, 4), 30*time.Second)
	c.holding.Admits = func(claim.Link) bool { return false }
	c.Routers[0].Hold(c.holding)
	if slices.ContainsFunc(c.crowd(50, 2, 5), func(f *nodemesh.Fetch) bool { return f.Body.Len() > 0 }) || len(c.keepers()) == 0 {
		t.Errorf("it got bytes, or only %d depots are full", len(c.keepers()))
	}
}

func TestASiteThatOptsOutLeavesNothingWithItsGuard(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	c.awaitFull()
	c.holding.Depot = nil
	c.Routers[0].Hold(c.holding)
	c.crowd(50, 25, 4)
	if len(c.keepers()) > 0 {
		t.Error("it does")
	}
}

func TestAHolderThatRestartsSendsNothingThatItsGuardHas(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	c.awaitFull()
	holder := c.Routers[0]
	holder.Kill()
	holder.Start()
	c.Must("it is back", time.Minute, func() bool { return holder.Node.Block(c.block).Reachable })
	c.Must("it finds the depot full", 2*time.Second, func() bool { return holder.Node.Block(c.block).InDepot > 1074<<10 }) // the leg would take 4 s
	c.allCome(c.crowd(50, 25, 2), 3*time.Second)
}

func TestWithoutADepotACrowdOutlastsAHolderAndLeavesNothingWithStrangers(t *testing.T) {
	long.Test(t)
	c := newSiteWithoutDepot(t, 2)
	c.crowd(50, 15, 4)
	c.Routers[1].Kill()
	c.allCome(c.crowd(50, 15, 4), time.Minute)
	if n := len(c.keepers()); n > 0 {
		t.Errorf("%d routers keep pieces", n)
	}
}
