package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAPageOutlastsAShortOutageOfItsHolder(t *testing.T) {
	t.Parallel()
	outage := func(holders ...int) error {
		m := newMesh(t, 24, 8)
		var routers []*router
		for _, number := range holders {
			routers = append(routers, m.routers[number])
		}
		var serving *router
		block := m.startWithHolders(func(r *router, s *session.Stream) { serving = r; r.serve(s) }, routers...)
		page := m.routers[16].fetch(block, 300)
		m.must("the holder is asked", promised, func() bool { return serving != nil })
		m.run(40 * time.Millisecond)
		own := serving.number
		for _, cut := range []bool{true, false} {
			for other := range m.routers {
				m.cut[[2]int{own, other}], m.cut[[2]int{other, own}] = cut, cut
			}
			m.run(5 * time.Second)
		}
		return page.late()
	}
	if err := outage(0); err != nil {
		t.Fatalf("with one holder: %v", err)
	}
	knownbug.Expect(t, "other-holder-resets-an-answer", outage(0, 8))
}

// The readers ask for a fifth more than one of the owner's four links carries.
func TestAnOwnerThatReturnsToABacklogServesItsNewReaders(t *testing.T) {
	t.Parallel()
	const gap = time.Second / 3
	m := newMesh(t, 20, 1).start()
	owner := m.routers[0]
	block := owner.claim(2)
	for _, friend := range owner.friends {
		m.routers[friend].byteTime = 8 * time.Microsecond
	}
	pagesArrive(m.routers[10], owner, block, 3)
	crowd := func(length time.Duration) (pages []*fetch) {
		for i := range int(length / gap) {
			pages = append(pages, m.routers[6+i%8].fetch(block, 50))
			m.run(gap)
		}
		return pages
	}
	owner.kill()
	crowd(time.Minute)
	owner.start()
	var breach error
	for _, page := range crowd(40 * time.Second) {
		if breach = page.late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "big-owner-returns-to-a-backlog", breach)
}
