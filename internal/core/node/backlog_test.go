package node_test

import (
	"testing"
	"time"
)

// returnToABacklog starts an owner again whose links carry 1 Mbit/s, after a minute in which a page was asked for in every gap.
// The crowd goes on asking for a while, and returns those pages.
func returnToABacklog(t *testing.T, gap time.Duration) (crowd func(time.Duration) []*fetch) {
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
	crowd(time.Minute)
	owner.start()
	return crowd
}

func TestTheRetriesOfABacklogLeaveRoomToFinishPages(t *testing.T) {
	t.Parallel()
	pages, whole := returnToABacklog(t, time.Second/2)(time.Minute), 0
	for _, page := range pages {
		if page.body.Len() == 50<<10 {
			whole++
		}
	}
	if t.Log(whole); whole < len(pages)/4 {
		t.Errorf("%d of %d new pages have come", whole, len(pages))
	}
}
