package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAPageTakesOneTripThroughWrongClocksRestartsAndSecondHolders(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 16, 1)
	m.Fixed = true
	first, second, reader := m.Routers[3], m.Routers[9], m.Routers[14]
	var early bool
	reader.Skew, first.Skew = -3*claim.DaySeconds, -60*60
	block := m.StartWithHolders(func(r *nodemesh.Router, s *session.Stream) {
		early = s.EarlyStamp() != 0
		r.Serve(s)
	}, first, second)
	check := func(when string, from *nodemesh.Router) {
		t.Helper()
		if took := reader.Fetch(block, 50).From(from, promised); !early {
			t.Errorf("%s: not served from a hello, in %v", when, took)
		}
	}
	m.Run(promised)
	first.Kill()
	m.Run(10 * time.Second)
	check("at the holder that signed no beacon", second)

	second.Kill()
	first.Skew -= 600
	first.Start()
	m.Run(35 * time.Second)
	check("after a restart with the clock set back", first)

	first.Kill()
	clear(first.SlotKeys)
	first.Start()
	m.Run(35 * time.Second)
	check("without its keys", first)
}

// browse fetches a page as part of a user's visit.
func browse(r *nodemesh.Router, link claim.Link, user string) *nodemesh.Fetch {
	return r.Read(r.Node.Open(r.Mesh.Loop.Now(), link, nodemesh.Web, []byte{0, 50}, session.Opening{Early: 2, User: user, Continues: true, Fixed: r.Mesh.Fixed}), 50)
}

func TestLaterPagesSkipTheHeraldsWhileTheShortcutLasts(t *testing.T) {
	long.Test(t)
	t.Parallel()
	knocks, admitted := 0, true
	m := learning(t, 16, 1, func(_ *nodemesh.Router, f door.Fact) {
		if f.Kind == door.HeraldVisit {
			knocks++
		}
	}).Start()
	key, owner, reader := claim.BlockKey{1}, m.Routers[0], m.Routers[8]
	holding := m.Holding(key, 1, 2)
	holding.Admits = func(claim.Link) bool { return admitted }
	link := claim.Link{Block: owner.Hold(holding)}
	check := func(when, user string, short bool) {
		t.Helper()
		knocks = 0
		if browse(reader, link, user).From(owner, promised); (knocks == 0) != short {
			t.Errorf("%s, %d heralds were asked", when, knocks)
		}
		m.Run(time.Second)
	}
	check("at first", "a", false)
	check("then", "a", true)
	check("for another user", "b", false)
	for range 5 {
		m.Run(110 * time.Second)
		check("after a pause", "a", true)
	}
	m.Run(60 * time.Second)
	check("after ten minutes", "a", false)
	m.Run(125 * time.Second)
	check("after two idle minutes", "a", false)

	admitted = false
	revoked := browse(reader, link, "a")
	if m.Run(5 * time.Second); revoked.Body.Len() > 0 {
		t.Error("a revoked link got a page")
	}
	revoked.Stream.Abort()
	m.Run(5 * time.Second)
	admitted = true
	check("after a hello that got no answer", "a", false)

	owner = m.Routers[4]
	owner.Hold(m.Holding(key, 2, 2))
	check("after a new claim", "a", false)
	check("under that claim", "a", true)
}

func TestAShortcutToAHolderThatHasDiedCostsNoRetry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 16, 1)
	holders, reader := []*nodemesh.Router{m.Routers[3], m.Routers[9]}, m.Routers[14]
	var served int
	link := claim.Link{Block: m.StartWithHolders(func(r *nodemesh.Router, s *session.Stream) {
		served = slices.Index(holders, r)
		r.Serve(s)
	}, holders...)}
	m.Run(promised)
	m.Must("the first page ends", promised, browse(reader, link, "a").Done)
	m.Run(time.Second)

	left := holders[1-served]
	holders[served].Kill()
	m.Run(10 * time.Second)
	before := reader.Node.Counts().Retries
	took := browse(reader, link, "a").From(left, promised)
	if retries := reader.Node.Counts().Retries - before; retries > 0 {
		t.Errorf("the next page took %v and %d retries", took, retries)
	}
}

func TestAnOldDiskWithAWrongClockRepeatsNoRequest(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, allWrong := range []bool{false, true} {
		m := nodemesh.New(t, 12, 1)
		m.Fixed = true
		m.Start()
		owner, reader := m.Routers[0], m.Routers[6]
		block, replay := owner.Claim(1), reader.Node.RecordHellos() // an honest guard would stop the recording
		m.Run(promised)
		reader.Fetch(block, 1).From(owner, promised)
		for _, r := range m.Routers {
			if r == owner || allWrong && r != reader {
				r.Kill()
				r.Skew = -60
				r.Start()
			}
		}
		m.Run(time.Minute)
		reader.Flush()
		replay()
		reader.Flush()
		m.Run(5 * time.Second)
		if repeated := owner.Requests > 1; repeated != allWrong {
			t.Errorf("the request was served %d times; the witnesses' clocks were wrong too: %v", owner.Requests, allWrong)
		}
	}
}

func TestAnOwnersVisitIsNotAsSlowAsTheMeshOnceWas(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 12, 1)
	owner := m.Routers[0]
	owner.Delay = 400 * time.Millisecond
	m.Start().Run(20 * time.Second)
	owner.Delay = 0
	m.Run(2 * time.Minute)
	block := owner.Claim(2)
	own, others := owner.Fetch(block, 1).From(owner, promised), m.Routers[6].Fetch(block, 1).From(owner, promised)
	if own > 2*others {
		t.Errorf("the owner waits %v for its new site, and others %v", own, others)
	}
}
