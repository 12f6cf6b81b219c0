package route

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// What a real router's work costs on a whole core, and how its event loop takes it on.
const (
	updateCost      = 2300 * time.Nanosecond // to send one, and again to receive it
	recordCost      = 100 * time.Microsecond
	payloadsPerTurn = 16
	burst           = 8 * ms
	window          = 32 // payloads that a tunnel lets wait at the friend
)

// processor makes a router's computing take time.
type processor struct {
	slowdown  int // against a whole core
	busyUntil time.Duration
	socket    []datagram
}

type datagram struct {
	from *end
	payload
}

func (r *router) starve(slowdown int) {
	r.cpu = &processor{slowdown: slowdown}
}

func (p *processor) busy(now time.Duration) bool { return p != nil && now < p.busyUntil }

func (p *processor) enqueue(from *end, what payload) {
	from.unread++
	p.socket = append(p.socket, datagram{from, what})
}

// turn is one round of the event loop. The next waits until its work is paid for.
func (r *router) turn() {
	m, p, before := r.mesh, r.cpu, r.table.Stats()
	n := min(len(p.socket), payloadsPerTurn)
	for _, d := range p.socket[:n] {
		if d.from.unread--; d.from.unread == window-1 {
			m.after(d.from.peer.delay, d.from.router.flush)
		}
		if d.sequence == d.from.wire.sequence {
			d.from.hand(d.payload)
		}
	}
	p.socket = p.socket[n:]
	r.table.Tick(m.now)
	for _, e := range r.ends {
		for sent := true; sent; {
			sent = e.send(burst)
		}
	}
	after := r.table.Stats()
	updates := after.UpdatesSent + after.UpdatesReceived - before.UpdatesSent - before.UpdatesReceived
	work := updateCost*time.Duration(updates) + recordCost*time.Duration(after.Verified-before.Verified)
	if p.busyUntil = m.now + work*time.Duration(p.slowdown); work > 0 || len(p.socket) > 0 {
		m.after(p.busyUntil-m.now, r.flush)
	}
}

// split is a mesh in two parts, with blocks that have three heralds among its doors.
type split struct {
	*mesh
	small   int // routers below this are one part
	blocks  int
	heralds [][]*router // of the blocks and doors
	origins []claim.Origin
	claims  []claim.Origin // made while apart
}

func newSplit(m *mesh, blocks, doors int) *split {
	s := &split{mesh: m, small: 2 * len(m.routers) / 5, blocks: blocks}
	for block := range blocks {
		s.origins, s.heralds = append(s.origins, fakeBlock(block)), append(s.heralds, s.draw(m.routers, 3))
	}
	for door := range doors {
		s.origins, s.heralds = append(s.origins, fakeDoor(door)), append(s.heralds, s.draw(m.routers, 1))
	}
	for i, o := range s.origins {
		for _, r := range s.heralds[i] {
			r.mustOriginate(o)
		}
	}
	m.run(5 * sweepPeriod)
	return s
}

func (s *split) draw(from []*router, n int) (drawn []*router) {
	for range n {
		drawn = append(drawn, from[s.rand.IntN(len(from))])
	}
	return drawn
}

func (s *split) setApart(apart bool) {
	for _, w := range s.wires {
		if (w.ends[0].router.id < s.small) != (w.ends[1].router.id < s.small) {
			s.setCut(w, apart)
		}
	}
}

// diverge has the two parts, in turn, sign rival claims, new claims and new beacons.
func (s *split) diverge(rivals, fresh, beacons int) {
	parts := [][]*router{s.routers[:s.small], s.routers[s.small:]}
	for i := range rivals + fresh + beacons {
		o := fakeOrigin(i, 1, 2, 0)
		if i < rivals+fresh {
			o = fakeOrigin(i+when(i >= rivals, s.blocks), 2, 1, 0)
			s.claims = append(s.claims, o)
		}
		for _, r := range s.draw(parts[i%2], 3) {
			r.mustOriginate(o)
		}
		s.run(5 * ms)
	}
}

// await returns, in order, how long each router takes until done holds.
func (m *mesh) await(limit time.Duration, done func(*router) bool) (waits []time.Duration) {
	left := slices.Clone(m.routers)
	for began := m.now; len(left) > 0; m.run(250 * ms) {
		left = slices.DeleteFunc(left, func(r *router) bool { return m.now-began >= limit || done(r) })
		for len(waits) < len(m.routers)-len(left) {
			waits = append(waits, m.now-began)
		}
	}
	return waits
}

func (s *split) agrees(r *router) bool {
	return !slices.ContainsFunc(s.claims, func(o claim.Origin) bool {
		held, _ := r.table.Claim(addressOf(o))
		return held != o.Claim
	})
}

// After a heal, a router that is short of processor time needs long for the
// routes, beacons and doors of the other part. Claims must not wait for those.
func TestClaimsOvertakeAtAStarvedRouter(t *testing.T) {
	t.Parallel()
	const doors = 900
	m := randomMesh(t, 3, 12, 16)
	for _, w := range m.wires {
		w.ends[0].kbit, w.ends[1].kbit = 10_000, 10_000
	}
	s := newSplit(m.start(), 6000, doors)
	s.setApart(true)
	s.run(20 * time.Second)
	s.diverge(200, 60, 3400)
	s.run(70 * time.Second)
	for _, r := range s.routers {
		r.starve(13)
	}
	s.routers[1].starve(80)
	before, healed := s.total(updatesSent), s.now
	s.setApart(false)
	agreed := slices.Max(s.await(2*time.Minute, s.agrees))
	s.await(2*time.Minute, func(r *router) bool { return r.table.Stats().Doors == doors && len(r.table.offers) == 0 })
	t.Logf("claims after %v, all records after %v, %d updates", agreed, s.now-healed, s.total(updatesSent)-before)
	if agreed > 15*time.Second { // half of what is promised
		t.Error("the claims came too late")
	}
	if s.now-healed < 30*time.Second {
		t.Error("the router is not slow enough to show anything")
	}
}

func TestAFloodOfClaimsHoldsUpABeaconOnlyBriefly(t *testing.T) {
	const blocks = 3000 // with their records, 9 s of the wire
	m := line(t, 2)
	r, friend := m.routers[0], m.routers[1]
	a := friend.mustOriginate(fakeBlock(blocks))
	m.run(2 * time.Minute)
	friend.ends[0].kbit = 1000
	for block := range blocks {
		friend.mustOriginate(fakeBlock(block))
	}
	friend.mustOriginate(fakeOrigin(blocks, 1, 2, 0))
	m.until(3*time.Second, "the beacon", func() bool { return r.route(a).Rank.Edition.Sequence == 2 })
	m.until(30*time.Second, "all routes", func() bool { return r.table.Stats().Routes == blocks+1 })
}
