package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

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
