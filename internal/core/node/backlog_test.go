package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// returnToABacklog starts an owner again whose links carry 1 Mbit/s, after a minute in which a page was asked for in every gap.
// The crowd goes on asking for a while, and returns those pages.
func returnToABacklog(t *testing.T, gap time.Duration) (crowd func(time.Duration) []*fetch, backlog []*fetch) {
	m := newMesh(t, 20, 1).start()
	owner := m.routers[0]
	block := owner.claim(2)
	for _, friend := range owner.friends {
		m.routers[friend].byteTime = 8 * time.Microsecond
	}
	pagesArrive(m.routers[10], owner, block, 3)
	crowd = func(length time.Duration) (pages []*fetch) {
		for i := range int(length / gap) {
			pages = append(pages, m.routers[6+i%8].fetch(block, 50))
			m.run(gap)
		}
		return pages
	}
	owner.kill()
	backlog = crowd(time.Minute)
	owner.start()
	return crowd, backlog
}

func TestTheRetriesOfABacklogLeaveRoomToFinishPages(t *testing.T) {
	t.Parallel()
	crowd, _ := returnToABacklog(t, time.Second/2)
	pages, whole := crowd(time.Minute), 0
	for _, page := range pages {
		if page.body.Len() == 50<<10 {
			whole++
		}
	}
	if t.Log(whole); whole < len(pages)/2 {
		t.Errorf("%d of %d new pages have come", whole, len(pages))
	}
}

// The readers ask for two thirds of what the leg carries.
func TestAnOwnerThatReturnsToABacklogServesItsNewReaders(t *testing.T) {
	t.Parallel()
	crowd, _ := returnToABacklog(t, 2*time.Second/3)
	for i, page := range crowd(40 * time.Second) {
		if err := page.late(); err != nil {
			t.Errorf("page %d: %v", i, err)
		}
	}
}

// The readers ask for a fifth more than one of the owner's four links carries.
func TestAnOwnerThatReturnsToAnOverloadFillsItsLegWithFinishedPages(t *testing.T) {
	t.Parallel()
	const rate, seconds = 125_000, 40
	crowd, backlog := returnToABacklog(t, time.Second/3)
	pages, finished := crowd(seconds*time.Second), 0
	for _, page := range append(backlog, pages...) {
		if page.body.Len() == 50<<10 {
			finished += page.body.Len()
		}
	}
	share := 100 * finished / rate / seconds
	t.Logf("%d%% of the leg is finished pages", share)
	if share < 70 {
		t.FailNow()
	}
	var breach error
	for _, page := range pages {
		if breach = page.late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "crowd-exceeds-one-leg", breach)
}

func TestAnOwnerThatReturnsBehindALongLossyLineAnswersItsBacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		m := newMesh(t, 10, seed)
		owner := m.routers[0]
		owner.delay, m.loss = 600*time.Millisecond, map[[2]int]float64{}
		for _, friend := range owner.friends {
			m.loss[[2]int{0, friend}], m.loss[[2]int{friend, 0}] = 0.05, 0.05
		}
		owner.held = []Holding{m.holding(m.secret(), 1, 2)}
		block := owner.held[0].Claim.Address(network)
		m.start().routers[5].fetch(block, 32).from(owner, 2*time.Minute)
		owner.kill()
		var pages []*fetch
		back, slowest := m.loop.Now()+15*time.Second, time.Duration(0)
		for i := range 90 {
			if i == 30 {
				owner.start()
			}
			pages = append(pages, m.routers[1+i%9].fetch(block, 32))
			m.run(time.Second / 2)
		}
		for _, page := range pages {
			slowest = max(slowest, page.from(owner, 3*time.Minute)-max(0, back-page.began))
		}
		t.Log(seed, slowest)
		if slowest > promised {
			t.Fail()
		}
	}
}
