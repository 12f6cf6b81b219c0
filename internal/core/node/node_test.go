package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
)

const promised = 30 * time.Second

func TestFetch(t *testing.T) {
	for _, size := range []int{2, 24} {
		for legs := range 3 {
			t.Run(fmt.Sprintf("%d routers, %d legs", size, legs), func(t *testing.T) {
				t.Parallel()
				m := newMesh(t, size, 1)
				owner := m.routers[0]
				// A self-test under way would count as a stream left over.
				owner.adjust = func(c *node.Config) { c.Hiding.SelfTest = -1 }
				m.start()
				block := owner.claim(legs)
				t.Log(m.routers[size/2].fetch(block, 50).from(owner, promised), m.routers[size/2].fetch(block, 4096).from(owner, promised))
				owner.fetch(block, 50).from(owner, promised)
				m.run(5 * time.Second)
				for _, r := range m.routers {
					if status := r.node.Status(); status.Streams != 0 || status.QueuedBytes != 0 || status.Malformed != 0 {
						t.Errorf("router %d is left with %+v", r.number, status)
					}
				}
			})
		}
	}
}

func TestUnpublishedPortIsRefused(t *testing.T) {
	m := newMesh(t, 6, 1).start()
	block := m.routers[0].claim(2)
	s := m.routers[3].node.Dial(m.loop.Now(), claim.Link{Block: block}, session.Service{Port: 22}, nil)
	m.routers[3].flush()
	m.must("an answer", promised, func() bool { return s.Err() != nil })
	if !errors.Is(s.Err(), session.ErrRefused) || s.Established() {
		t.Fatal(s.Err(), s.Established())
	}
}

func TestDownloadSurvivesTheDeathOfAnyOtherRouter(t *testing.T) {
	const size = 14
	for victim := 1; victim < size; victim++ {
		if victim == size/2 {
			continue
		}
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, size, 2).start()
			owner, reader := m.routers[0], m.routers[size/2]
			block := owner.claim(2)
			download := reader.fetch(block, 2048)
			m.must("a start", promised, func() bool { return download.body.Len() > 100<<10 })
			m.routers[victim].kill()
			page := reader.fetch(block, 50)
			t.Log(page.from(owner, promised), download.from(owner, promised))
			if owner.requests != 2 {
				t.Errorf("the service saw %d requests, not 2", owner.requests)
			}
		})
	}
}

func TestBlockOutlivesAllItsHeraldsAndGuards(t *testing.T) {
	m := newMesh(t, 24, 3).start()
	owner := m.routers[0]
	block := owner.claim(2)
	var victims []*router
	for _, door := range append(owner.node.Guards(), owner.node.Block(block).Heralds...) {
		victims = append(victims, m.doorOwner(door))
	}
	for _, r := range victims {
		if r != owner {
			r.kill()
		}
	}
	reader := m.routers[12+slices.IndexFunc(m.routers[12:], func(r *router) bool { return r.node != nil })]
	t.Log(reader.fetch(block, 50).from(owner, promised))
}

func beaconsOf(r *router, blocks []claim.Address) (beacons []claim.Beacon) {
	for _, block := range blocks {
		beacons = append(beacons, r.record(block).Beacon)
	}
	return beacons
}

func (m *mesh) heralded() (tethers int) {
	for _, r := range m.routers {
		if r.node != nil {
			tethers += r.node.Status().Duties.Heralded
		}
	}
	return tethers
}

func TestOwnerLeavesAndReturnsWithoutNewBeacons(t *testing.T) {
	m := newMesh(t, 16, 4).start()
	owner, reader := m.routers[0], m.routers[8]
	var blocks []claim.Address
	for range 10 {
		blocks = append(blocks, owner.claim(2))
	}
	beacons, guards, heralded := beaconsOf(reader, blocks), owner.node.Guards(), m.heralded()-owner.node.Status().Duties.Heralded
	owner.kill()
	m.run(time.Minute)
	if tethers := m.heralded(); tethers != heralded {
		t.Fatalf("%d of %d tethers are at their heralds while their owner is away", tethers, heralded)
	}
	owner.start()
	for _, block := range blocks {
		reader.fetch(block, 50).from(owner, promised)
	}
	m.run(time.Minute)
	if !slices.Equal(beacons, beaconsOf(reader, blocks)) || !slices.Equal(guards, owner.node.Guards()) {
		t.Error("the owner's return changed its beacons or guards")
	}
}

func TestEveryRouterRestarts(t *testing.T) {
	m := newMesh(t, 12, 5).start()
	owner, reader := m.routers[0], m.routers[6]
	block := owner.claim(2)
	m.run(2 * time.Second)
	for _, r := range m.routers {
		r.kill()
	}
	for _, r := range m.routers {
		r.start()
	}
	t.Log(reader.fetch(block, 50).from(owner, promised))
}

func TestOutdatedHolderWithAnOldDiskGetsNothing(t *testing.T) {
	for legs := range 3 {
		m := newMesh(t, 12, 6).start()
		old, current := m.routers[0], m.routers[4]
		key := claim.BlockKey(m.secret())
		block := old.hold(m.holding(key, 1, legs))
		old.kill()
		m.run(5 * time.Second)
		current.hold(m.holding(key, 2, legs))
		old.start()
		for _, r := range m.routers {
			r.fetch(block, 1).from(current, promised)
		}
		if old.requests != 0 || !old.node.Block(block).Superseded {
			t.Errorf("%d legs: the old holder served %d requests, and is %+v", legs, old.requests, old.node.Block(block))
		}
	}
}

func TestNewerClaimEndsOpenStreams(t *testing.T) {
	m := newMesh(t, 12, 7).start()
	key := claim.BlockKey(m.secret())
	block := m.routers[0].hold(m.holding(key, 1, 2))
	download := m.routers[6].fetch(block, 30_000)
	m.run(time.Second)
	m.routers[3].hold(m.holding(key, 2, 2))
	had := download.body.Len()
	if m.must("the download ends", time.Second, download.done); download.body.Len() != had {
		t.Errorf("%d more bytes came", download.body.Len()-had)
	}
	if !errors.Is(download.err, session.ErrReplaced) && !errors.Is(download.err, session.ErrReset) {
		t.Fatal(download.err)
	}
}

func TestSecondHolderTakesOver(t *testing.T) {
	m := newMesh(t, 16, 8).start()
	first, second, reader := m.routers[0], m.routers[5], m.routers[10]
	holding := m.holding(m.secret(), 1, 2)
	block := first.hold(holding)
	second.hold(holding)
	for range 20 {
		reader.m.must("the fetch ends", promised, reader.fetch(block, 50).done)
	}
	if first.requests+second.requests != 20 || min(first.requests, second.requests) < 4 {
		t.Errorf("the holders served %d and %d of 20 requests", first.requests, second.requests)
	}
	first.kill()
	t.Log(reader.fetch(block, 50).from(second, promised), reader.fetch(block, 50).from(second, promised))
}

func TestIslandIsServedUnlessTheBlockStaysDark(t *testing.T) {
	const island = 5
	m := newMesh(t, 30, 9).start()
	owner := m.routers[2]
	outside := func(door claim.Address) bool { return m.doorOwner(door).number >= island }
	hold := func(dark bool) claim.Address {
		for {
			holding := m.holding(m.secret(), 1, 2)
			holding.StayDark = dark
			block := owner.hold(holding)
			if !slices.ContainsFunc(owner.node.Block(block).Heralds, func(door claim.Address) bool { return !outside(door) }) {
				return block
			}
		}
	}
	open, dark := hold(false), hold(true)
	beacons := beaconsOf(owner, []claim.Address{open, dark})
	m.split(island, true)
	t.Log(m.routers[0].fetch(open, 50).from(owner, promised))
	unanswered := m.routers[0].fetch(dark, 1)
	if m.run(promised); unanswered.body.Len() > 0 {
		t.Error("the dark block was served in the island")
	}
	if m.run(90 * time.Minute); !slices.Equal(beacons, beaconsOf(owner, []claim.Address{open, dark})) {
		t.Error("a block drew heralds in the island")
	}
	m.split(island, false)
	t.Log(m.routers[20].fetch(open, 50).from(owner, promised), m.routers[20].fetch(dark, 50).from(owner, promised))
}

func TestGivenUpBlockLosesItsTethers(t *testing.T) {
	for legs := range 3 {
		m := newMesh(t, 12, 10).start()
		block := m.routers[0].claim(legs)
		m.routers[0].node.Release(m.loop.Now(), block)
		m.routers[0].flush()
		m.must("no tether", promised, func() bool { return m.heralded() == 0 })
	}
}

func TestEmptyDisksCatchUp(t *testing.T) {
	m := newMesh(t, 12, 11).start()
	owner := m.routers[0]
	block := owner.claim(2)
	for _, r := range m.routers {
		r.kill()
		r.archive, r.state = directory.NewMemoryStore(), nil
		r.start()
		m.routers[6].fetch(block, 50).from(owner, promised)
		m.run(3 * time.Second)
	}
}

func TestAWrongClockCostsNothing(t *testing.T) {
	m := newMesh(t, 12, 12).start()
	owner, reader := m.routers[0], m.routers[6]
	block := owner.claim(2)
	m.run(promised) // a holder takes no early data just after its start
	right := reader.fetch(block, 1).from(owner, promised)
	reader.skew = -3600
	if wrong := reader.fetch(block, 1).from(owner, promised); wrong > right*11/10 {
		t.Errorf("%v with the right clock, %v with a wrong one", right, wrong)
	}
}

func FuzzSplitPayload(f *testing.F) {
	f.Add(node.AppendRouting(nil, []byte("routes")))
	f.Add([]byte{0, 9})
	f.Fuzz(func(t *testing.T, payload []byte) {
		parts, err := node.SplitPayload(payload)
		if again, _ := node.SplitPayload(parts.Append(nil)); err == nil && !slices.Equal(again.Append(nil), parts.Append(nil)) || !bytes.HasSuffix(payload, parts.Frames) {
			t.Error("the parts do not add up")
		}
	})
}

func TestSelfTestsWaitForAFailingReaderAndLeaveNothingBehind(t *testing.T) {
	m := newMesh(t, 24, 1).start()
	owner, reader := m.routers[0], m.routers[12]
	holding, admitted := m.holding(m.secret(), 1, 2), true
	holding.Admits = func(claim.Link) bool { return admitted }
	block := owner.hold(holding)
	reader.fetch(block, 50).from(owner, promised)
	idle := func() bool {
		return !slices.ContainsFunc(m.routers, func(r *router) bool {
			status := r.node.Status()
			return status.Streams != 0 || status.QueuedBytes != 0 || status.Malformed != 0
		})
	}
	underTest := func() bool { return owner.node.Status().Streams > 0 }
	m.must("an idle mesh", 5*time.Second, idle)
	if m.until(10*time.Minute, underTest) {
		t.Error("the owner tested a block that nobody fails to reach")
	}
	admitted = false
	failing := reader.node.Dial(m.loop.Now(), claim.Link{Block: block}, web, nil)
	reader.flush()
	m.run(20 * time.Second)
	failing.Abort()
	reader.flush()
	for range 3 {
		m.must("a self-test", 10*time.Minute, underTest)
		m.must("an idle mesh", 5*time.Second, idle)
	}
}

func TestAGuardThatKeepsCuttingItsLegIsLeft(t *testing.T) {
	m := newMesh(t, 16, 13).start()
	owner := m.routers[0]
	block, first := owner.claim(2), owner.node.Guards()[0]
	guard := m.doorOwner(first)
	for range promised / (500 * time.Millisecond) {
		guard.node.SetTransit(m.loop.Now(), false) // breaks its flows, and no route
		guard.node.SetTransit(m.loop.Now(), true)
		guard.flush()
		m.run(500 * time.Millisecond)
	}
	if owner.node.Guards()[0] == first {
		t.Error("the owner still relies on that guard")
	}
	m.routers[8].fetch(block, 50).from(owner, promised)
}

func TestBlinkingDoorsCannotKeepAnOwnerFromDrawing(t *testing.T) {
	m := newMesh(t, 8, 14).start()
	owner, minter := m.routers[0], m.routers[4]
	door, _ := claim.NewDoor(network, m.secret())
	blink := func() {
		if err := minter.node.Table().Originate(m.loop.Now(), door); err != nil {
			t.Fatal(err)
		}
		minter.flush()
		m.run(time.Second)
		minter.node.Table().Withdraw(m.loop.Now(), door.Claim.Address(network))
		minter.flush()
		m.run(time.Second)
	}
	blink()
	holding := m.holding(m.secret(), 1, 2)
	owner.node.Hold(m.loop.Now(), holding)
	owner.flush()
	for range 75 {
		blink()
	}
	if status := owner.node.Block(holding.Claim.Address(network)); !status.Saved {
		t.Errorf("after 150 s the block is %+v", status)
	}
}

// slowNews passes flows at once, and keeps routing messages back while late is set.
type slowNews struct {
	tunnel.Handler
	late bool
	kept []func(now time.Duration)
}

func (s *slowNews) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	if parts, _ := node.SplitPayload(payload); s.late {
		news := node.Payload{Routing: parts.Routing, Directory: parts.Directory}.Append(nil)
		s.kept, payload = append(s.kept, func(now time.Duration) { s.Handler.Deliver(now, p, news) }), parts.Frames
	}
	s.Handler.Deliver(now, p, payload)
}

func TestAHolderThatHearsOfItsOwnClaimLateKeepsItsReaders(t *testing.T) {
	m := newMesh(t, 16, 15)
	owner, news := m.routers[0], &slowNews{}
	owner.adjust = func(c *node.Config) {
		c.Intercept = func(h tunnel.Handler) tunnel.Handler { news.Handler = h; return news }
		c.Hiding.PostAt = door.AddressOf(network, identity(9))
	}
	m.start()
	key := claim.BlockKey(m.secret())
	block := owner.hold(m.holding(key, 1, 2))
	news.late = true
	owner.node.Hold(m.loop.Now(), m.holding(key, 2, 2))
	owner.flush()
	m.run(3 * time.Second)
	download := m.routers[8].fetch(block, 4096)
	m.must("a start", promised, func() bool { return download.body.Len() > 0 })
	news.late = false
	for _, deliver := range news.kept {
		deliver(m.loop.Now())
	}
	download.from(owner, promised)
}

func TestAPausedHolderCatchesUpBeforeItAnswers(t *testing.T) {
	for legs := range 3 {
		m := newMesh(t, 8, 16).start()
		old, current := m.routers[0], m.routers[4]
		key := claim.BlockKey(m.secret())
		block := old.hold(m.holding(key, 1, legs))
		old.paused = true
		m.run(10 * time.Second)
		current.hold(m.holding(key, 2, legs))
		old.resume()
		old.fetch(block, 1).from(current, promised)
	}
}

// misdirects sends every open to an address that does not exist, once it is on.
type misdirects struct {
	tunnel.Handler
	on bool
}

func (d *misdirects) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := d.Handler.Fill(now, p, buf)
	parts, _ := node.SplitPayload(buf[:n])
	frames := parts.Frames
	for f := (flow.Frame{}); d.on && len(frames) > 0; {
		rest, _ := f.Parse(frames)
		if f.Kind == flow.KindOpen {
			f.Address = claim.Address{}
			f.Append(frames[:0])
		}
		frames = rest
	}
	return n
}

func TestAGuardThatPassesNoHandOverOnIsLeft(t *testing.T) {
	m := newMesh(t, 16, 17)
	misdirect := map[*router]*misdirects{}
	var guard claim.Address
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler { misdirect[r] = &misdirects{Handler: h}; return misdirect[r] }
			c.Hiding.Draw = func(_ claim.Address, heralds []claim.Address) []claim.Address {
				return slices.DeleteFunc(heralds, func(door claim.Address) bool { return door == guard })
			}
		}
	}
	owner := m.start().routers[0]
	guard = owner.node.Guards()[0]
	misdirect[m.doorOwner(guard)].on = true
	holding := m.holding(m.secret(), 1, 2)
	owner.node.Hold(m.loop.Now(), holding)
	owner.flush()
	m.must("the claim is saved", 2*time.Minute, func() bool { return owner.node.Block(holding.Claim.Address(network)).Saved })
}

func TestAnOpenHolderServesTheHeraldsOfAHiddenOne(t *testing.T) {
	m := newMesh(t, 16, 18).start()
	open, hidden := m.routers[0], m.routers[8]
	holding := m.holding(m.secret(), 1, 0)
	block := open.hold(holding)
	holding.Legs = 2
	hidden.hold(holding)
	m.run(5 * time.Second)
	hidden.kill()
	m.run(10 * time.Second)
	for _, herald := range open.node.Block(block).Heralds {
		if r := m.doorOwner(herald); r.fetch(block, 1).from(open, promised) > time.Second {
			t.Errorf("herald %d leads nowhere", r.number)
		}
	}
}

func TestBlockReturnsInTimeWhenItsLastHeraldKeepsSilent(t *testing.T) {
	m := newMesh(t, 16, 19)
	owner, silent, dying := m.routers[0], m.routers[5], m.routers[10]
	first := []claim.Address{door.AddressOf(network, identity(silent.number)), door.AddressOf(network, identity(dying.number))}
	owner.adjust = func(c *node.Config) {
		c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return first }
	}
	keepsSilent := false
	silent.adjust = func(c *node.Config) {
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool {
				return keepsSilent && f.Kind == flow.KindOpen && f.Address == first[0]
			}}
		}
	}
	block := m.start().routers[0].claim(2)
	keepsSilent = true
	m.run(5 * time.Second)
	dying.kill()
	t.Log(m.routers[8].fetch(block, 50).from(owner, promised))
}
