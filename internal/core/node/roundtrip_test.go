package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/session"
)

func TestAPageTakesOneTripThroughWrongClocksRestartsAndSecondHolders(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 16, 1)
	first, second, reader := m.routers[3], m.routers[9], m.routers[14]
	var early bool
	reader.skew, first.skew = -3*claim.DaySeconds, -60*60
	block := m.startWithHolders(func(r *router, s *session.Stream) {
		early = s.EarlyStamp() != 0
		r.serve(s)
	}, first, second)
	check := func(when string, from *router) {
		t.Helper()
		if took := reader.fetch(block, 50).from(from, promised); !early {
			t.Errorf("%s: not served from a hello, in %v", when, took)
		}
	}
	m.run(promised)
	first.kill()
	m.run(10 * time.Second)
	check("at the holder that signed no beacon", second)

	second.kill()
	first.skew -= 600
	first.start()
	m.run(35 * time.Second)
	check("after a restart with the clock set back", first)

	first.kill()
	first.dayKeys.Content = nil
	first.start()
	m.run(35 * time.Second)
	check("without its keys", first)
}

// browse fetches a page as part of a user's visit.
func (r *router) browse(link claim.Link, user string) *fetch {
	return r.read(r.node.Open(r.m.loop.Now(), link, web, []byte{0, 50}, session.Opening{Early: 2, User: user, Continues: true}), 50)
}

func TestLaterPagesSkipTheHeraldsWhileTheShortcutLasts(t *testing.T) {
	t.Parallel()
	knocks, admitted := 0, true
	m := learning(t, 16, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.HeraldVisit {
			knocks++
		}
	}).start()
	key, owner, reader := claim.BlockKey{1}, m.routers[0], m.routers[8]
	holding := m.holding(key, 1, 2)
	holding.Admits = func(claim.Link) bool { return admitted }
	link := claim.Link{Block: owner.hold(holding)}
	check := func(when, user string, short bool) {
		t.Helper()
		knocks = 0
		if reader.browse(link, user).from(owner, promised); (knocks == 0) != short {
			t.Errorf("%s, %d heralds were asked", when, knocks)
		}
		m.run(time.Second)
	}
	check("at first", "a", false)
	check("then", "a", true)
	check("for another user", "b", false)
	for range 5 {
		m.run(110 * time.Second)
		check("after a pause", "a", true)
	}
	m.run(60 * time.Second)
	check("after ten minutes", "a", false)
	m.run(125 * time.Second)
	check("after two idle minutes", "a", false)

	admitted = false
	revoked := reader.browse(link, "a")
	if m.run(5 * time.Second); revoked.body.Len() > 0 {
		t.Error("a revoked link got a page")
	}
	revoked.stream.Abort()
	m.run(5 * time.Second)
	admitted = true
	check("after a hello that got no answer", "a", false)

	owner = m.routers[4]
	owner.hold(m.holding(key, 2, 2))
	check("after a new claim", "a", false)
	check("under that claim", "a", true)
}

func TestAShortcutToAHolderThatHasDiedCostsNoRetry(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 16, 1)
	holders, reader := []*router{m.routers[3], m.routers[9]}, m.routers[14]
	var served int
	link := claim.Link{Block: m.startWithHolders(func(r *router, s *session.Stream) {
		served = slices.Index(holders, r)
		r.serve(s)
	}, holders...)}
	m.run(promised)
	m.must("the first page ends", promised, reader.browse(link, "a").done)
	m.run(time.Second)

	left := holders[1-served]
	holders[served].kill()
	m.run(10 * time.Second)
	before := reader.node.Counts().Retries
	took := reader.browse(link, "a").from(left, promised)
	if retries := reader.node.Counts().Retries - before; retries > 0 {
		t.Errorf("the next page took %v and %d retries", took, retries)
	}
}

func TestAnOldDiskWithAWrongClockRepeatsNoRequest(t *testing.T) {
	t.Parallel()
	for _, allWrong := range []bool{false, true} {
		m := newMesh(t, 12, 1).start()
		owner, reader := m.routers[0], m.routers[6]
		block, replay := owner.claim(1), reader.node.RecordHellos() // an honest guard would stop the recording
		m.run(promised)
		reader.fetch(block, 1).from(owner, promised)
		for _, r := range m.routers {
			if r == owner || allWrong && r != reader {
				r.kill()
				r.skew = -60
				r.start()
			}
		}
		m.run(time.Minute)
		reader.flush()
		replay()
		reader.flush()
		m.run(5 * time.Second)
		if repeated := owner.requests > 1; repeated != allWrong {
			t.Errorf("the request was served %d times; the witnesses' clocks were wrong too: %v", owner.requests, allWrong)
		}
	}
}

func TestAnOwnersVisitIsNotAsSlowAsTheMeshOnceWas(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 12, 1)
	owner := m.routers[0]
	owner.delay = 400 * time.Millisecond
	m.start().run(20 * time.Second)
	owner.delay = 0
	m.run(2 * time.Minute)
	block := owner.claim(2)
	own, others := owner.fetch(block, 1).from(owner, promised), m.routers[6].fetch(block, 1).from(owner, promised)
	if own > 2*others {
		t.Errorf("the owner waits %v for its new site, and others %v", own, others)
	}
}
