package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
)

// unlisted has r hold a block that only the returned link opens.
func (r *router) unlisted() (claim.Link, Holding) {
	key := claim.BlockKey(r.m.secret())
	link, holding := key.MainLink(network), r.m.holding(key, 1, 2)
	holding.Secret, holding.Admits = link.Secret, func(l claim.Link) bool { return l == link }
	r.hold(holding)
	return link, holding
}

// learning returns a mesh whose routers report what they learn, and whose owners do not test themselves.
func learning(t *testing.T, size int, seed uint64, learn func(*router, door.Fact)) *mesh {
	m := newMesh(t, size, seed)
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Hiding.SelfTest, c.Hiding.Learn = -1, func(_ time.Duration, f door.Fact) { learn(r, f) }
		}
	}
	return m
}

func TestAStrangersHelloGoesNoFurtherThanAHerald(t *testing.T) {
	t.Parallel()
	passed := 0
	m := learning(t, 16, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.HeraldVisit || f.Kind == door.GuardVisit {
			passed++
		}
	}).start()
	owner, reader := m.routers[0], m.routers[8]
	link, _ := owner.unlisted()
	guessed := link
	guessed.Secret[0]++
	strangers := []*fetch{reader.fetch(link.Block, 1), reader.follow(guessed, 1)}
	if m.run(promised); passed > 0 || slices.ContainsFunc(strangers, (*fetch).done) {
		t.Fatalf("%d hellos were passed on; the strangers got %v and %v", passed, strangers[0].err, strangers[1].err)
	}
	if reader.follow(link, 50).from(owner, time.Second); passed == 0 {
		t.Error("the reader's hello was not noticed either")
	}
}

func TestRevokingALinkEndsItsDownloads(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 16, 2).start()
	owner, reader := m.routers[0], m.routers[8]
	main, holding := owner.unlisted()
	guest := main
	guest.Pass[0]++
	both := holding
	both.Admits = func(l claim.Link) bool { return l == main || l == guest }
	owner.hold(both)
	kept, revoked := reader.follow(main, 8000), reader.follow(guest, 30_000)
	m.must("a start", promised, func() bool { return revoked.body.Len() > 0 })
	owner.hold(holding)
	kept.from(owner, promised)
	again := reader.follow(guest, 1)
	if m.run(promised); !errors.Is(revoked.err, session.ErrReset) || again.done() {
		t.Errorf("the open download ended with %v, and a new one with %v", revoked.err, again.err)
	}
}

func TestSecretLinksStillOpenABlockThatIsMadePublic(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 16, 3).start()
	owner, reader := m.routers[0], m.routers[8]
	link, hidden := owner.unlisted()
	public := hidden
	public.Secret, public.Admits = claim.Secret{}, nil
	owner.hold(public)
	reader.follow(link, 1).from(owner, 2*time.Second)
	reader.fetch(link.Block, 1).from(owner, 2*time.Second)
	owner.hold(hidden)
	reader.follow(link, 1).from(owner, 2*time.Second)
	if bare := reader.fetch(link.Block, 1); m.until(promised, bare.done) {
		t.Errorf("the bare name gave %d bytes and %v", bare.body.Len(), bare.err)
	}
}

func TestAFallbackHeraldDoesNotLearnAnUnlistedBlock(t *testing.T) {
	t.Parallel()
	const island = 6
	var link claim.Link
	m := learning(t, 30, 4, func(r *router, f door.Fact) {
		if r.number < island && f.Block == link.Block && (f.Kind == door.Heralded || f.Kind == door.HeraldVisit) {
			t.Errorf("router %d learns the block", r.number)
		}
	})
	owner := m.routers[2]
	quiet := owner.adjust
	owner.adjust = func(c *node.Config) {
		quiet(c)
		c.Hiding.Draw = func(claim.Address, []claim.Address) (far []claim.Address) {
			for i := range 3 {
				far = append(far, door.AddressOf(network, identity(15+i)))
			}
			return far
		}
	}
	m.start()
	link, _ = owner.unlisted()
	m.split(island, true)
	t.Log(m.routers[0].follow(link, 50).from(owner, promised))
}

func TestOwnSessionsKeepToOneFriendAndApartFromTheEntry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		friends := map[int]bool{}
		m := newMesh(t, 40, seed)
		member := m.routers[0]
		member.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					friends[member.friends[p]] = friends[member.friends[p]] || f.Kind == flow.KindData && len(f.Data) > 1000
					return false
				}}
			}
			c.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1}
		}
		m.start()
		member.node.SetTransit(m.loop.Now(), false)
		member.flush()
		m.run(promised)
		clear(friends) // of what it passed on for others
		own, other := member.claim(2), m.routers[20].claim(2)
		for range 10 {
			member.fetch(own, 50).from(member, promised)
			member.fetch(other, 50).from(m.routers[20], promised)
		}
		carriers := 0
		for _, carried := range friends {
			if carried {
				carriers++
			}
		}
		shared := slices.ContainsFunc(member.node.Guards(), func(g claim.Address) bool { return slices.Contains(member.node.Entries(), g) })
		if carriers != 1 || shared || len(member.node.Entries()) < 2 {
			t.Errorf("seed %d: sessions came by %v; guards %v, entries %v", seed, friends, member.node.Guards(), member.node.Entries())
		}
	}
}

func TestAnOwnersVisitsToItsBlockDoNotPassItsEntry(t *testing.T) {
	t.Parallel()
	var seenBy []claim.Address
	m := learning(t, 24, 5, func(r *router, f door.Fact) {
		if f.Kind == door.EntryVisit {
			seenBy = append(seenBy, r.node.Door().Address())
		}
	}).start()
	owner := m.routers[0]
	block := owner.claim(2)
	m.run(time.Second)
	seenBy = nil
	atHome := owner.fetch(block, 50).from(owner, promised)
	if len(seenBy) > 0 {
		t.Errorf("the first visit went to %v", seenBy)
	}
	for _, other := range m.routers[1:] {
		if took := other.fetch(block, 50).from(owner, promised); took > 3*atHome || atHome > 3*took {
			t.Errorf("the owner's page took %v, and a stranger's %v", atHome, took)
		}
	}
	seenBy = nil
	owner.fetch(block, 1).from(owner, promised)
	if len(seenBy) == 0 || slices.ContainsFunc(seenBy, func(a claim.Address) bool { return !slices.Contains(owner.node.Guards(), a) }) {
		t.Errorf("the owner's calls went to %v, and its guards are %v", seenBy, owner.node.Guards())
	}
}

// mute makes a door swallow the flows that it starts, while its legs and probes go on.
type mute struct {
	tunnel.Handler
	on *bool
}

func (s mute) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	return (&misdirects{s.Handler, *s.on}).Fill(now, p, buf)
}

func TestHostileEntriesCostAReaderSecondsAndThenNothing(t *testing.T) {
	t.Parallel()
	for hostile := 1; hostile <= 2; hostile++ {
		m, muted := newMesh(t, 48, 6), make([]bool, 48)
		for i, r := range m.routers {
			r.adjust = func(c *node.Config) {
				c.Hiding.ForceDoor = true
				c.Intercept = func(h tunnel.Handler) tunnel.Handler { return mute{h, &muted[i]} }
			}
		}
		owner, reader := m.start().routers[0], m.routers[24]
		block := owner.claim(2)
		m.run(promised)
		for _, entry := range reader.node.Entries()[:hostile] {
			muted[m.doorOwner(entry).number] = true
		}
		for range 4 {
			t.Log(hostile, reader.fetch(block, 50).from(owner, 15*time.Second))
		}
		t.Log(reader.fetch(block, 50).from(owner, 1500*time.Millisecond))
	}
}

func TestAPageComesInTimeThoughItsNearestHeraldSwallowsTheReply(t *testing.T) {
	t.Parallel()
	var hostile *router
	m := watched(t, func(from *router, f *flow.Frame) bool {
		return from == hostile && f.Kind == flow.KindData && len(f.Data) > 600
	})
	owner := m.routers[0]
	block := owner.claim(2)
	m.run(promised)
	quick := 0
	for _, herald := range owner.node.Block(block).Heralds {
		for _, reader := range m.routers[8:16] {
			hostile = nil
			calm := reader.fetch(block, 50).from(owner, promised)
			hostile = m.doorOwner(herald)
			if f := reader.fetch(block, 50); m.until(calm+300*time.Millisecond, f.done) {
				quick++
			}
			hostile = nil
			m.run(5 * time.Second)
		}
	}
	// The rest have the hostile router on both paths, or on a leg.
	if quick < 12 {
		t.Errorf("only %d of 24 pages came in time", quick)
	}
}
