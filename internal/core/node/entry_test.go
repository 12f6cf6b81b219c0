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
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAPageOfDeadSitesShowsNoSecondEntry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	guests := map[leg.ID]bool{} // a reader has another name at each entry
	m := learning(t, 24, 1, func(_ *nodemesh.Router, f door.Fact) {
		if f.Kind == door.EntryVisit && f.Role == leg.Entry {
			guests[f.Guest] = true
		}
	}).Start()
	author, readers := m.Routers[0], m.Routers[10:14]
	live := author.Claim(2)
	m.Run(5 * time.Second)
	clear(guests) // all routers have asked their witnesses
	for range 10 {
		dead := author.Claim(2)
		author.Node.Release(m.Loop.Now(), dead)
		author.Flush()
		m.Run(time.Second)
		for _, reader := range readers {
			reader.Fetch(dead, 1)
		}
	}
	m.Run(30 * time.Second)
	for _, reader := range readers {
		reader.Fetch(live, 1).From(author, promised)
	}
	if len(guests) != len(readers) {
		t.Errorf("%d readers used %d entries", len(readers), len(guests))
	}
}

// Each retry sets off controls, so a site can have them sent until its helpers happen to swallow several in a row.
func TestASilentSiteAndDoorsThatSwallowControlsMoveNoEntry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	swallowing := map[claim.Address]bool{}
	m := watched(t, func(_ *nodemesh.Router, f *flow.Frame) bool { return f.Kind == flow.KindOpen && swallowing[f.Address] })
	author, readers := m.Routers[0], m.Routers[10:14]
	dead := author.Claim(2)
	author.Node.Release(m.Loop.Now(), dead)
	author.Flush()
	var entries []claim.Address
	for _, reader := range readers {
		entries = append(entries, reader.Node.Entries()[0])
	}
	for _, r := range m.Routers {
		if door := r.Node.Door().Address(); len(swallowing) < len(m.Routers)/4 && !slices.Contains(entries, door) {
			swallowing[door] = true
		}
	}
	for second := range 180 {
		for i, reader := range readers {
			if second%20 == 0 {
				reader.Fetch(dead, 1)
			}
			if reader.Node.Entries()[0] != entries[i] {
				t.Fatalf("after %d s, router %d has another entry", second, reader.Number)
			}
		}
		m.Run(time.Second)
	}
}

func TestAReaderGetsPastAnEntryThatPassesControlsAndDropsItsHellos(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 24, 1)
	var entry *nodemesh.Router
	var wanted leg.Name
	swallowed := map[[2]int]bool{} // by the entry's friend and its label
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Hiding.Learn = func(_ time.Duration, f door.Fact) {
				if r == entry && f.Kind == door.EntryVisit && f.Name == wanted {
					swallowed[[2]int{r.Friends[f.Friend], int(f.Label)}] = true
				}
			}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					return m.Routers[r.Friends[p]] == entry && swallowed[[2]int{r.Number, int(f.Label)}]
				}}
			}
		}
	}
	owner, reader := m.Start().Routers[0], m.Routers[11]
	block := owner.Claim(2)
	reader.Fetch(block, 1).From(owner, promised)
	entry, wanted = m.DoorOwner(reader.Node.Entries()[0]), leg.OpenName(&owner.Held[0].Claim)
	reader.Fetch(block, 1)
	m.Run(2 * time.Minute)
	reader.Fetch(block, 1).From(owner, promised)
}
