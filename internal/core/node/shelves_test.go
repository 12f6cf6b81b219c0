package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/shelf"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// crowdedSite has holders whose lines carry 2 Mbit/s, or under five pages a second.
type crowdedSite struct {
	*nodemesh.Mesh
	holding  nodemesh.Holding
	block    claim.Address
	edition  func() byte // if not nil, gives each answer's second byte
	requests int
	readers  []*nodemesh.Router
}

func newCrowdedSite(t *testing.T, holders int) *crowdedSite {
	c := newSiteWithoutShelves(t, holders)
	for _, r := range c.Routers[:holders] {
		r.Node.SetShelves(true, true)
	}
	return c
}

func newSiteWithoutShelves(t *testing.T, holders int) *crowdedSite {
	t.Parallel()
	c := &crowdedSite{Mesh: nodemesh.New(t, 16, 1)}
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
			s.Shelvable("/", 1, uint64(len(body)-1))
		}
		n, _ := s.Write(body)
		if body = body[n:]; n > 0 && len(body) == 0 {
			s.Close()
		}
	}
}

func (c *crowdedSite) crowd(kib, perSecond, seconds int) (all []*nodemesh.Fetch) {
	for i := range perSecond * seconds {
		all = append(all, c.readers[i%len(c.readers)].Fetch(c.block, kib))
		c.Run(time.Second / time.Duration(perSecond))
	}
	return all
}

// keepers returns the routers whose shelves hold something.
func (c *crowdedSite) keepers() []*nodemesh.Router {
	return slices.DeleteFunc(slices.Clone(c.Routers), func(r *nodemesh.Router) bool { return r.Node == nil || r.Node.Door().Shelf.Bytes() == 0 })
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

func TestShelvesServeACrowdThatOneLegCannot(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	c.allCome(c.crowd(50, 2, 5), 2*time.Second)
	if len(c.keepers()) > 0 {
		t.Error("a calm site uses shelves")
	}
	cold, warm := c.crowd(50, 25, 8), c.crowd(50, 25, 6)
	c.allCome(cold, 15*time.Second)
	c.allCome(warm, 3*time.Second)
	if c.requests != 10+len(cold)+len(warm) {
		t.Errorf("the holder has had %d requests", c.requests)
	}
	c.allCome(c.crowd(1024, 2, 6), 30*time.Second) // the leg would take 50 s
}

func TestShelvesThatFailAtThePeakCostOnlyTime(t *testing.T) {
	long.Test(t)
	for name, fail := range map[string]func(*nodemesh.Router){
		"refusing": func(r *nodemesh.Router) { r.Node.SetShelves(true, false) },
		"dead": func(r *nodemesh.Router) {
			if r.Number < 8 && r.Number%2 == 0 { // the readers and a way to the holder are left
				r.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowdedSite(t, 1)
			all := c.crowd(50, 25, 8)
			for _, r := range c.keepers() {
				fail(r)
			}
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

func TestAnswersOfOneNameShareAPieceOnlyIfTheyAreEqual(t *testing.T) {
	long.Test(t)
	for _, readers := range []int{1, 5} { // of each edition
		t.Run(fmt.Sprint(readers), func(t *testing.T) {
			c, seen := newCrowdedSite(t, 1), map[byte]int{}
			c.edition = func() byte { return byte((c.requests - 1) / readers) }
			for _, f := range c.crowd(50, 15, 4) {
				c.Must("the page comes", time.Minute, f.Done)
				body := f.Body.Bytes()
				if len(body) != 50<<10 || seen[body[1]] == readers || !bytes.Equal(body[2:], nodemesh.Document(0, 50)[2:]) {
					t.Fatalf("a reader got %d bytes that are not its own", len(body))
				}
				seen[body[1]]++
			}
			if used := len(c.keepers()); (used > 0) != (readers > 1) {
				t.Errorf("%d shelves were used", used)
			}
		})
	}
}

func TestARevokedLinkGetsNothingFromWarmShelves(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	c.allCome(c.crowd(50, 25, 4), 30*time.Second)
	c.holding.Admits = func(claim.Link) bool { return false }
	c.Routers[0].Hold(c.holding)
	if slices.ContainsFunc(c.crowd(50, 2, 5), func(f *nodemesh.Fetch) bool { return f.Body.Len() > 0 }) || len(c.keepers()) == 0 {
		t.Errorf("it got bytes, or only %d shelves are warm", len(c.keepers()))
	}
}

func TestASiteThatOptsOutUsesNoShelf(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	c.Routers[0].Node.SetShelves(false, true)
	c.crowd(shelf.MaxPiece>>10, 25, 4)
	if len(c.keepers()) > 0 {
		t.Error("it uses one")
	}
}

// Two readers open a calm site's shelves with a burst of six seconds. A minute later one asks once for each of two pages.
func TestAReaderCannotTellWhichPagesOthersHaveRead(t *testing.T) {
	long.Test(t)
	c := newSiteWithoutShelves(t, 1)
	for i := range 90 {
		c.Routers[8+i%2].Fetch(c.block, 70)
		c.Run(time.Second / 15)
	}
	c.Run(time.Minute)
	shelved := func(r *nodemesh.Router, page byte) (ordered bool) {
		c.edition = func() byte { return page }
		r.Node.OnOrder(func(claim.Address) { ordered = true })
		c.Must("the page comes", time.Minute, r.Fetch(c.block, 100).Done)
		return ordered
	}
	const read, unread = 1, 2
	for range 2 {
		shelved(c.Routers[12], read)
	}
	if shelved(c.Routers[8], read) != shelved(c.Routers[8], unread) {
		t.Error("only the page that another reader had fetched came from a shelf")
	}
}

func TestWithoutShelvesACrowdOutlastsAHolderAndLeavesNothingWithStrangers(t *testing.T) {
	long.Test(t)
	c := newSiteWithoutShelves(t, 2)
	c.crowd(50, 15, 4)
	c.Routers[1].Kill()
	c.allCome(c.crowd(50, 15, 4), time.Minute)
	if n := len(c.keepers()); n > 0 {
		t.Errorf("%d routers keep pieces", n)
	}
}
