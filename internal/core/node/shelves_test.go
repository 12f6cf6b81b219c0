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
	"lanternwick.org/wick/internal/harness/knownbug"
)

// crowdedSite has holders whose lines carry 2 Mbit/s, or under five pages a second.
type crowdedSite struct {
	*mesh
	holding  Holding
	block    claim.Address
	edition  func() byte // if not nil, gives each answer's second byte
	requests int
}

func newCrowdedSite(t *testing.T, holders int) *crowdedSite {
	t.Parallel()
	c := &crowdedSite{mesh: newMesh(t, 16, 1)}
	for _, r := range c.routers[:holders] {
		r.delay = 30 * time.Millisecond // with no door either, it carries nothing for others
		r.adjust = func(config *node.Config) {
			config.Hiding, config.Accept = node.Policy{DoorShare: 1e-9, MinDoors: -1}, c.serve
		}
	}
	c.holding = c.start().holding(c.secret(), 1, 2)
	c.holding.Shared = holders > 1
	for _, r := range c.routers[:holders] {
		c.block, r.byteTime = r.hold(c.holding), 4*time.Microsecond
	}
	return c
}

func (c *crowdedSite) serve(s *session.Stream) {
	var body []byte
	s.Notify = func() {
		var request [2]byte
		if n, _ := s.Read(request[:]); n > 0 {
			c.requests++
			body = document(0, int(request[0])<<8|int(request[1]))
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

func (c *crowdedSite) crowd(kib, perSecond, seconds int) (all []*fetch) {
	for i := range perSecond * seconds {
		all = append(all, c.routers[8+i%8].fetch(c.block, kib))
		c.run(time.Second / time.Duration(perSecond))
	}
	return all
}

// keepers returns the routers whose shelves hold something.
func (c *crowdedSite) keepers() []*router {
	return slices.DeleteFunc(slices.Clone(c.routers), func(r *router) bool { return r.node == nil || r.node.Door().Shelf.Bytes() == 0 })
}

func (c *crowdedSite) allCome(all []*fetch, within time.Duration) {
	c.t.Helper()
	var longest time.Duration
	for _, f := range all {
		longest = max(longest, f.from(c.routers[0], time.Minute))
	}
	c.t.Logf("the slowest took %v", longest)
	if longest > within {
		c.t.Fail()
	}
}

func TestShelvesServeACrowdThatOneLegCannot(t *testing.T) {
	c := newCrowdedSite(t, 1)
	c.allCome(c.crowd(50, 2, 5), 2*time.Second)
	if len(c.keepers()) > 0 {
		t.Error("a calm site uses shelves")
	}
	cold, warm := c.crowd(50, 15, 8), c.crowd(50, 15, 6)
	c.allCome(cold, 15*time.Second)
	c.allCome(warm, 3*time.Second)
	if c.requests != 10+len(cold)+len(warm) {
		t.Errorf("the holder has had %d requests", c.requests)
	}
	c.allCome(c.crowd(1024, 2, 6), 30*time.Second) // the leg would take 50 s
}

func TestShelvesThatFailAtThePeakCostOnlyTime(t *testing.T) {
	for name, fail := range map[string]func(*router){
		"refusing": func(r *router) { r.node.SetShelves(true, false) },
		"dead": func(r *router) {
			if r.number < 8 && r.number%2 == 0 { // the readers and a way to the holder are left
				r.kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowdedSite(t, 1)
			all := c.crowd(50, 15, 8)
			for _, r := range c.keepers() {
				fail(r)
			}
			c.allCome(append(all, c.crowd(50, 15, 5)...), 30*time.Second)
		})
	}
}

func TestHeraldsThatDieAtThePeakCostOnlyTime(t *testing.T) {
	c := newCrowdedSite(t, 1)
	all, record, dead := c.crowd(50, 15, 5), c.routers[0].record(c.block), 0
	for _, herald := range record.Beacon.Heralds() {
		if r := c.doorOwner(herald); r.number > 0 && r.number < 8 && dead < 2 { // the readers and a way to the holder are left
			r.kill()
			dead++
		}
	}
	c.allCome(append(all, c.crowd(50, 15, 3)...), 15*time.Second) // the leg would take 25 s
	if dead < 2 {
		t.Errorf("only %d have died", dead)
	}
}

func TestOneOfTwoHoldersServesTheCrowdWhenTheOtherDiesAtItsPeak(t *testing.T) {
	c := newCrowdedSite(t, 2)
	before := c.crowd(50, 15, 10)
	c.routers[1].kill()
	c.allCome(c.crowd(50, 15, 5), 30*time.Second)
	for _, f := range before {
		if !bytes.HasPrefix(document(0, 50), f.body.Bytes()) || errors.Is(f.err, io.EOF) && f.body.Len() < 50<<10 {
			t.Fatal("a page has a wrong byte, or a wrong end")
		}
	}
}

func TestAnswersOfOneNameShareAPieceOnlyIfTheyAreEqual(t *testing.T) {
	for _, readers := range []int{1, 5} { // of each edition
		t.Run(fmt.Sprint(readers), func(t *testing.T) {
			c, seen := newCrowdedSite(t, 1), map[byte]int{}
			c.edition = func() byte { return byte((c.requests - 1) / readers) }
			for _, f := range c.crowd(50, 15, 4) {
				c.must("the page comes", time.Minute, f.done)
				body := f.body.Bytes()
				if len(body) != 50<<10 || seen[body[1]] == readers || !bytes.Equal(body[2:], document(0, 50)[2:]) {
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
	c := newCrowdedSite(t, 1)
	c.allCome(c.crowd(50, 15, 4), 30*time.Second)
	c.holding.Admits = func(claim.Link) bool { return false }
	c.routers[0].hold(c.holding)
	if slices.ContainsFunc(c.crowd(50, 2, 5), func(f *fetch) bool { return f.body.Len() > 0 }) || len(c.keepers()) == 0 {
		t.Errorf("it got bytes, or only %d shelves are warm", len(c.keepers()))
	}
}

func TestASiteThatOptsOutUsesNoShelf(t *testing.T) {
	c := newCrowdedSite(t, 1)
	c.routers[0].node.SetShelves(false, true)
	c.crowd(shelf.MaxPiece>>10, 15, 4)
	if len(c.keepers()) > 0 {
		t.Error("it uses one")
	}
}

// Two readers open a calm site's shelves with a burst of six seconds. A minute later one asks once for each of two pages.
func TestAReaderCannotTellWhichPagesOthersHaveRead(t *testing.T) {
	c := newCrowdedSite(t, 1)
	for i := range 90 {
		c.routers[8+i%2].fetch(c.block, 70)
		c.run(time.Second / 15)
	}
	c.run(time.Minute)
	shelved := func(r *router, page byte) (ordered bool) {
		c.edition = func() byte { return page }
		r.node.OnOrder(func(claim.Address) { ordered = true })
		c.must("the page comes", time.Minute, r.fetch(c.block, 100).done)
		return ordered
	}
	const read, unread = 1, 2
	for range 2 {
		shelved(c.routers[12], read)
	}
	var breach error
	if shelved(c.routers[8], read) != shelved(c.routers[8], unread) {
		breach = errors.New("only the page that another reader had fetched came from a shelf")
	}
	knownbug.Expect(t, "shelves-show-what-others-read", breach)
}
