package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// besideAHalfInformedHerald restarts the herald that is nearest to the readers. The first holder's guard has hundreds of
// legs to open to it again, and the second's only a few. It asks for the blocks of which that herald knows only the second.
func besideAHalfInformedHerald(t *testing.T, decline func(*node.Config)) (pages []*nodemesh.Fetch) {
	m := nodemesh.New(t, 16, 0)
	first, second, herald := m.Routers[0], m.Routers[7], m.Routers[8]
	var heralds []claim.Address
	tethers := map[claim.Address]int{}
	first.Adjust = func(c *node.Config) {
		c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return heralds }
	}
	second.Adjust = decline
	herald.Adjust = func(c *node.Config) {
		c.Hiding.Learn = func(_ time.Duration, f door.Fact) {
			if f.Kind == door.Heralded {
				tethers[f.Block]++
			}
		}
	}
	m.Start()
	for _, r := range []*nodemesh.Router{herald, m.Routers[1], m.Routers[15]} {
		heralds = append(heralds, r.Node.Door().Address())
	}
	awaitReachable(first, holdMany(first, 300, asRestored))
	for some := range slices.Chunk(first.Held, 30) {
		second.Hold(some[0])
	}
	herald.Kill()
	m.Run(5 * time.Second)
	clear(tethers)
	herald.Start()
	m.Run(10 * time.Second)
	for _, h := range second.Held {
		if block := h.Claim.Address(nodemesh.Network); tethers[block] == 1 {
			for _, reader := range slices.Repeat(m.Routers[9:13], 5) {
				pages = append(pages, reader.Fetch(block, 1))
			}
		}
	}
	if len(pages) == 0 {
		t.Fatal("the herald has no block with one tether")
	}
	m.Run(promised)
	return pages
}

func TestAReaderGetsPastAHeraldThatKnowsOnlyAHolderWhichSendsItOn(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	pages := besideAHalfInformedHerald(t, func(c *node.Config) {
		c.Elsewhere = func(claim.Address, session.Service) bool { return true }
	})
	for _, page := range pages {
		// The herald has all its tethers only after 20 s more.
		if took := page.From(page.Mesh.Routers[0], promised); took > promised/3 {
			t.Fatalf("a page took %v", took)
		}
	}
}

func TestAHeraldThatKnowsOnlyARefusingHolderClosesNoPort(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	pages := besideAHalfInformedHerald(t, func(c *node.Config) {
		c.Published = func(claim.Address, session.Service) bool { return false }
	})
	var breach error
	if refused := slices.DeleteFunc(slices.Clone(pages), func(f *nodemesh.Fetch) bool { return !errors.Is(f.Err, session.ErrRefused) }); len(refused) > 0 {
		breach = fmt.Errorf("%d of %d pages were refused", len(refused), len(pages))
	}
	knownbug.Expect(t, "restarted-herald-closes-a-port", breach)
}
