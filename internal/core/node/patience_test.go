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
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// backlog holds a router's payloads back, as full queues do while the tunnels stay up.
type backlog struct {
	tunnel.Handler
	router *nodemesh.Router
	delay  *time.Duration
	last   time.Duration
}

func (b *backlog) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	payload, b.last = slices.Clone(payload), max(b.last, now+*b.delay)
	b.router.Mesh.Loop.At(&sched.Task{Run: func() {
		if b.router.Node != nil {
			b.Handler.Deliver(b.router.Mesh.Loop.Now(), p, payload)
			b.router.Flush()
		}
	}}, b.last)
}

// slowMesh has six owners, and notes every leg that brings a door a tether.
type slowMesh struct {
	*nodemesh.Mesh
	delay  time.Duration // at each hop
	blocks []claim.Address
	legs   map[[3]int]bool
}

func newSlowMesh(t *testing.T) *slowMesh {
	m := &slowMesh{Mesh: nodemesh.New(t, 24, 1), legs: map[[3]int]bool{}}
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler { return &backlog{Handler: h, router: r, delay: &m.delay} }
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.Guarded || d.Kind == door.Heralded {
					m.legs[[3]int{r.Number, int(d.Friend), int(d.Label)}] = true
				}
			}
		}
	}
	m.Start()
	for i := range 6 {
		m.blocks = append(m.blocks, m.Routers[4*i].Claim(2))
	}
	return m
}

func (m *slowMesh) guards() (all []claim.Address) {
	for _, r := range m.Routers {
		all = append(all, r.Node.Guards()...)
	}
	return all
}

func TestASlowMeshKeepsItsLegsAndGuards(t *testing.T) {
	long.Test(t)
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
		m.Routers[m.Rand.IntN(len(m.Routers))].Fetch(m.blocks[i%len(m.blocks)], 1)
		m.Run(time.Second)
	}
	if same := slices.Equal(guards, m.guards()); !same || len(m.legs) != legs {
		t.Errorf("%d legs were opened beside the %d that work; the guards are the same: %v", len(m.legs)-legs, legs, same)
	}
	m.delay = 0
	m.Run(5 * time.Second)
	for i, block := range m.blocks {
		m.Routers[1].Fetch(block, 1).From(m.Routers[4*i], time.Second)
	}
}

func TestLegsThatBreakInASlowMeshAreReopened(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := newSlowMesh(t)
	m.delay = 4 * time.Second
	m.Run(time.Minute)
	owner := m.Routers[0]
	owner.Kill()
	m.Run(5 * time.Second)
	owner.Start()
	m.Must("the owner is tethered again", 2*time.Minute, func() bool { return owner.Node.Block(m.blocks[0]).Reachable })
}

// Few routers could have drawn the same two guards, so using both would name a busy owner.
func TestPagesThatQueueKeepToOneGuard(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := newSlowMesh(t)
	guards, legs := m.guards(), len(m.legs)
	var pages []*nodemesh.Fetch
	for range 1000 { // 40 Mbit/s, on links of 20
		pages = append(pages, m.Routers[1+m.Rand.IntN(23)].Fetch(m.blocks[0], 50))
		m.Run(10 * time.Millisecond)
	}
	for _, page := range pages {
		page.From(m.Routers[0], promised)
	}
	if same := slices.Equal(guards, m.guards()); !same || len(m.legs) != legs {
		t.Errorf("%d legs were opened beside the %d that work; the guards are the same: %v", len(m.legs)-legs, legs, same)
	}
}

func TestASiteThatIsOfflineLeavesAReaderItsEntry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, told := nodemesh.New(t, 48, 1), map[int]bool{}
	var name leg.Name
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.EntryVisit && d.Role == leg.Entry && d.Name == name {
					told[r.Number] = true
				}
			}
		}
	}
	owner, reader := m.Start().Routers[0], m.Routers[24]
	block := owner.Claim(2)
	record, _ := owner.Node.Directory().Get(block)
	name = leg.OpenName(&record.Claim)
	owner.Kill()
	m.Run(promised)
	entries := reader.Node.Entries()
	reader.Fetch(block, 1)
	if m.Run(2 * time.Minute); len(told) != 1 || !slices.Equal(entries, reader.Node.Entries()) || reader.Node.Counts().Retries < 10 {
		t.Errorf("%d entries heard the block in %d retries; the entries were %v and are %v", len(told), reader.Node.Counts().Retries, entries, reader.Node.Entries())
	}
}
