package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/tunnel"
)

// backlog holds a router's payloads back, as full queues do while the tunnels stay up.
type backlog struct {
	tunnel.Handler
	router *router
	delay  *time.Duration
	last   time.Duration
}

func (b *backlog) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	payload, b.last = slices.Clone(payload), max(b.last, now+*b.delay)
	b.router.m.loop.At(&sched.Task{Run: func() {
		if b.router.node != nil {
			b.Handler.Deliver(b.router.m.loop.Now(), p, payload)
			b.router.flush()
		}
	}}, b.last)
}

// slowMesh has six owners, and notes every leg that brings a door a tether.
type slowMesh struct {
	*mesh
	delay  time.Duration // at each hop
	blocks []claim.Address
	legs   map[[3]int]bool
}

func newSlowMesh(t *testing.T) *slowMesh {
	m := &slowMesh{mesh: newMesh(t, 24, 1), legs: map[[3]int]bool{}}
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler { return &backlog{Handler: h, router: r, delay: &m.delay} }
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.Guarded || d.Kind == door.Heralded {
					m.legs[[3]int{r.number, int(d.Friend), int(d.Label)}] = true
				}
			}
		}
	}
	m.start()
	for i := range 6 {
		m.blocks = append(m.blocks, m.routers[4*i].claim(2))
	}
	return m
}

func (m *slowMesh) guards() (all []claim.Address) {
	for _, r := range m.routers {
		all = append(all, r.node.Guards()...)
	}
	return all
}

func TestASlowMeshKeepsItsLegsAndGuards(t *testing.T) {
	for _, ms := range []int{50, 150, 250, 500, 1000, 2000} { // at 1,000 ms a leg's round trip is up to 10 s
		t.Run(fmt.Sprint(ms), func(t *testing.T) { keepsItsLegsAndGuards(t, time.Duration(ms)*time.Millisecond) })
	}
}

func keepsItsLegsAndGuards(t *testing.T, delay time.Duration) {
	t.Parallel()
	m := newSlowMesh(t)
	guards, legs := m.guards(), len(m.legs)
	m.delay = delay
	for i := range 120 {
		m.routers[m.rand.IntN(len(m.routers))].fetch(m.blocks[i%len(m.blocks)], 1)
		m.run(time.Second)
	}
	if same := slices.Equal(guards, m.guards()); !same || len(m.legs) != legs {
		t.Errorf("%d legs were opened beside the %d that work; the guards are the same: %v", len(m.legs)-legs, legs, same)
	}
	m.delay = 0
	m.run(5 * time.Second)
	for i, block := range m.blocks {
		m.routers[1].fetch(block, 1).from(m.routers[4*i], time.Second)
	}
}

func TestLegsThatBreakInASlowMeshAreReopened(t *testing.T) {
	t.Parallel()
	m := newSlowMesh(t)
	m.delay = 4 * time.Second
	m.run(time.Minute)
	owner := m.routers[0]
	owner.kill()
	m.run(5 * time.Second)
	owner.start()
	m.must("the owner is tethered again", 2*time.Minute, func() bool { return owner.node.Block(m.blocks[0]).Reachable })
}

// Few routers could have drawn the same two guards, so using both would name a busy owner.
func TestPagesThatQueueKeepToOneGuard(t *testing.T) {
	t.Parallel()
	m := newSlowMesh(t)
	guards, legs := m.guards(), len(m.legs)
	var pages []*fetch
	for range 1000 { // 40 Mbit/s, on links of 20
		pages = append(pages, m.routers[1+m.rand.IntN(23)].fetch(m.blocks[0], 50))
		m.run(10 * time.Millisecond)
	}
	for _, page := range pages {
		page.from(m.routers[0], promised)
	}
	if same := slices.Equal(guards, m.guards()); !same || len(m.legs) != legs {
		t.Errorf("%d legs were opened beside the %d that work; the guards are the same: %v", len(m.legs)-legs, legs, same)
	}
}

func TestASiteThatIsOfflineLeavesAReaderItsEntry(t *testing.T) {
	t.Parallel()
	m, told := newMesh(t, 48, 1), map[int]bool{}
	var name leg.Name
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.EntryVisit && d.Role == leg.Entry && d.Name == name {
					told[r.number] = true
				}
			}
		}
	}
	owner, reader := m.start().routers[0], m.routers[24]
	block := owner.claim(2)
	record, _ := owner.node.Directory().Get(block)
	name = leg.OpenName(&record.Claim)
	owner.kill()
	m.run(promised)
	entries := reader.node.Entries()
	reader.fetch(block, 1)
	if m.run(2 * time.Minute); len(told) != 1 || !slices.Equal(entries, reader.node.Entries()) || reader.node.Counts().Retries < 10 {
		t.Errorf("%d entries heard the block in %d retries; the entries were %v and are %v", len(told), reader.node.Counts().Retries, entries, reader.node.Entries())
	}
}
