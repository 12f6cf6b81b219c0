package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

func TestAPageOfDeadSitesShowsNoSecondEntry(t *testing.T) {
	t.Parallel()
	guests := map[leg.ID]bool{} // a reader has another name at each entry
	m := learning(t, 24, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.EntryVisit && f.Role == leg.Entry {
			guests[f.Guest] = true
		}
	}).start()
	author, readers := m.routers[0], m.routers[10:14]
	live := author.claim(2)
	m.run(5 * time.Second)
	clear(guests) // all routers have asked their witnesses
	for range 10 {
		dead := author.claim(2)
		author.node.Release(m.loop.Now(), dead)
		author.flush()
		m.run(time.Second)
		for _, reader := range readers {
			reader.fetch(dead, 1)
		}
	}
	m.run(30 * time.Second)
	for _, reader := range readers {
		reader.fetch(live, 1).from(author, promised)
	}
	if len(guests) != len(readers) {
		t.Errorf("%d readers used %d entries", len(readers), len(guests))
	}
}

// Each retry sets off controls, so a site can have them sent until its helpers happen to swallow several in a row.
func TestASilentSiteAndDoorsThatSwallowControlsMoveNoEntry(t *testing.T) {
	t.Parallel()
	swallowing := map[claim.Address]bool{}
	m := watched(t, func(_ *router, f *flow.Frame) bool { return f.Kind == flow.KindOpen && swallowing[f.Address] })
	author, readers := m.routers[0], m.routers[10:14]
	dead := author.claim(2)
	author.node.Release(m.loop.Now(), dead)
	author.flush()
	var entries []claim.Address
	for _, reader := range readers {
		entries = append(entries, reader.node.Entries()[0])
	}
	for _, r := range m.routers {
		if door := r.node.Door().Address(); len(swallowing) < len(m.routers)/4 && !slices.Contains(entries, door) {
			swallowing[door] = true
		}
	}
	for second := range 180 {
		for i, reader := range readers {
			if second%20 == 0 {
				reader.fetch(dead, 1)
			}
			if reader.node.Entries()[0] != entries[i] {
				t.Fatalf("after %d s, router %d has another entry", second, reader.number)
			}
		}
		m.run(time.Second)
	}
}

func TestAReaderGetsPastAnEntryThatPassesControlsAndDropsItsHellos(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 24, 1)
	var entry *router
	var wanted leg.Name
	swallowed := map[[2]int]bool{} // by the entry's friend and its label
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Hiding.Learn = func(_ time.Duration, f door.Fact) {
				if r == entry && f.Kind == door.EntryVisit && f.Name == wanted {
					swallowed[[2]int{r.friends[f.Friend], int(f.Label)}] = true
				}
			}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					return m.routers[r.friends[p]] == entry && swallowed[[2]int{r.number, int(f.Label)}]
				}}
			}
		}
	}
	owner, reader := m.start().routers[0], m.routers[11]
	block := owner.claim(2)
	reader.fetch(block, 1).from(owner, promised)
	entry, wanted = m.doorOwner(reader.node.Entries()[0]), leg.OpenName(&owner.held[0].Claim)
	reader.fetch(block, 1)
	m.run(2 * time.Minute)
	reader.fetch(block, 1).from(owner, promised)
}
