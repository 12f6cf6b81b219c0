package node_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// Each of the owner's four links carries 4 Mbit/s, which is nine such pages a second. Its readers ask for 20.
func TestABigOwnerBehindANarrowFirstHopServesEveryPage(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	const asked, fit, seconds = 20, 9, 40
	m := nodemesh.New(t, 16, 1).Start()
	owner := m.Routers[0]
	blocks := holdMany(owner, 300, func(_ int, h nodemesh.Holding) nodemesh.Holding { return h })
	awaitReachable(owner, blocks)
	m.Run(10 * time.Second)
	owner.ByteTime = 2 * time.Microsecond
	var pages []*nodemesh.Fetch
	for i := range asked * seconds {
		pages = append(pages, m.Routers[4+i%9].Fetch(blocks[m.Rand.IntN(len(blocks))], 50))
		m.Run(time.Second / asked)
	}
	finished := 0
	for _, page := range pages {
		if errors.Is(page.Err, io.EOF) {
			finished++
		}
	}
	if t.Logf("%d pages were finished", finished); finished < fit*seconds*8/10 {
		t.Fatal("that is under 80% of what its leg carries")
	}
	var breach error
	for i := 0; i < len(pages) && breach == nil; i++ {
		breach = pages[i].Late()
	}
	knownbug.Expect(t, "big-owner-fails-pages", breach)
}
