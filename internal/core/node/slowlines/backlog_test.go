package slowlines

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// returnToABacklog starts an owner again whose links carry 1 Mbit/s, after a minute in which a page was asked for in every gap.
// The crowd goes on asking for a while, and returns those pages.
func returnToABacklog(t *testing.T, gap time.Duration) (crowd func(time.Duration) []*nodemesh.Fetch, backlog []*nodemesh.Fetch) {
	m := nodemesh.New(t, 20, 1).Start()
	owner := m.Routers[0]
	block := owner.Claim(2)
	for _, friend := range owner.Friends {
		m.Routers[friend].ByteTime = 8 * time.Microsecond
	}
	nodemesh.PagesArrive(m.Routers[10], owner, block, 3)
	crowd = func(length time.Duration) (pages []*nodemesh.Fetch) {
		for i := range int(length / gap) {
			pages = append(pages, m.Routers[6+i%8].Fetch(block, 50))
			m.Run(gap)
		}
		return pages
	}
	owner.Kill()
	backlog = crowd(time.Minute)
	owner.Start()
	return crowd, backlog
}

func TestTheRetriesOfABacklogLeaveRoomToFinishPages(t *testing.T) {
	long.Test(t)
	t.Parallel()
	crowd, _ := returnToABacklog(t, time.Second/2)
	pages, whole := crowd(time.Minute), 0
	for _, page := range pages {
		if page.Body.Len() == 50<<10 {
			whole++
		}
	}
	if t.Log(whole); whole < len(pages)/2 {
		t.Errorf("%d of %d new pages have come", whole, len(pages))
	}
}

// The readers ask for two thirds of what the leg carries.
func TestAnOwnerThatReturnsToABacklogServesItsNewReaders(t *testing.T) {
	long.Test(t)
	t.Parallel()
	crowd, _ := returnToABacklog(t, 2*time.Second/3)
	for i, page := range crowd(40 * time.Second) {
		if err := page.Late(); err != nil {
			t.Errorf("page %d: %v", i, err)
		}
	}
}

// The readers ask for a fifth more than one of the owner's four links carries.
func TestAnOwnerThatReturnsToAnOverloadFillsItsLegWithFinishedPages(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const rate, seconds = 125_000, 40
	crowd, backlog := returnToABacklog(t, time.Second/3)
	pages, finished := crowd(seconds*time.Second), 0
	for _, page := range append(backlog, pages...) {
		if page.Body.Len() == 50<<10 {
			finished += page.Body.Len()
		}
	}
	share := 100 * finished / rate / seconds
	t.Logf("%d%% of the leg is finished pages", share)
	if share < 70 {
		t.FailNow()
	}
	var breach error
	for _, page := range pages {
		if breach = page.Late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "big-owner-backlog", breach)
}

func TestAnOwnerThatReturnsBehindALongLossyLineAnswersItsBacklog(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(2) {
		m := nodemesh.New(t, 10, seed)
		owner := m.Routers[0]
		owner.Delay, m.Loss = 600*time.Millisecond, map[[2]int]float64{}
		for _, friend := range owner.Friends {
			m.Loss[[2]int{0, friend}], m.Loss[[2]int{friend, 0}] = 0.05, 0.05
		}
		owner.Held = []nodemesh.Holding{m.Holding(m.Secret(), 1, 2)}
		block := owner.Held[0].Claim.Address(nodemesh.Network)
		m.Start().Routers[5].Fetch(block, 32).From(owner, 2*time.Minute)
		owner.Kill()
		var pages []*nodemesh.Fetch
		back, slowest := m.Loop.Now()+15*time.Second, time.Duration(0)
		for i := range 90 {
			if i == 30 {
				owner.Start()
			}
			pages = append(pages, m.Routers[1+i%9].Fetch(block, 32))
			m.Run(time.Second / 2)
		}
		for _, page := range pages {
			slowest = max(slowest, page.From(owner, 3*time.Minute)-max(0, back-page.Began))
		}
		t.Log(seed, slowest)
		if slowest > nodemesh.Promised {
			t.Fail()
		}
	}
}
