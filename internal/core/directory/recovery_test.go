package directory

import (
	"testing"
	"time"
)

// The record came along a line from a router that is now off. Each of the others has lost it.
func TestRoutersThatHaveLostRecordsLackThemUntilEveryFriendIsHeard(t *testing.T) {
	for lost := 1; lost <= 3; lost++ {
		m := newMesh(t, 1)
		line := m.line(lost+2, NewMemoryStore())
		source, losers, late := line[0], line[1:lost+1], line[lost+1]
		m.kill(late)
		news := record(1, 1, 1, 0)
		source.Offer(news)
		m.run(time.Second)
		m.kill(source)
		for _, r := range losers {
			m.kill(r)
			r.store = NewMemoryStore()
			m.start(r)
			r.NoteLoss()
		}
		m.watch = func() {
			for i, r := range losers {
				if !r.Lacking() && !r.holds(news) {
					t.Fatalf("of %d routers, number %d lacks the record and does not say so", lost, i)
				}
			}
		}
		for _, returning := range []*router{late, source} {
			m.start(returning)
			for _, l := range m.links {
				m.connect(l)
			}
			m.run(time.Minute)
		}
		for i, r := range losers {
			if r.Lacking() {
				t.Errorf("of %d routers, number %d still waits", lost, i)
			}
		}
	}
}

func TestFriendsNeedNotBeUpTogetherToGiveRecordsBack(t *testing.T) {
	m := newMesh(t, 1)
	line := m.line(3, filled(10))
	m.kill(line[2])
	line[1].NoteLoss()
	m.run(time.Minute)
	m.kill(line[0])
	m.start(line[2])
	m.connect(m.links[1])
	if m.run(time.Minute); line[1].Lacking() {
		t.Error("it still waits")
	}
}
