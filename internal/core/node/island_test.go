package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestANewMemberWhoseFriendsAreCutOffNamesNoHeralds(t *testing.T) {
	t.Parallel()
	const island = 8
	m := nodemesh.New(t, 30, 9)
	// The owner's only friends are 1, which is new too, and 2.
	owner, other := m.Routers[0], m.Routers[1]
	for _, r := range m.Routers[2:] {
		if r.Number != 2 {
			r.Friends = slices.DeleteFunc(r.Friends, func(f int) bool { return f == 0 })
		} else {
			r.Friends = append(r.Friends, 0)
		}
		if r.Number >= island {
			r.Friends = slices.DeleteFunc(r.Friends, func(f int) bool { return f == 1 })
		}
		r.Start()
	}
	owner.Friends, other.Friends = []int{1, 2}, []int{0, 2, 4}
	m.Run(24 * time.Second) // their friends wait 20 s for them, and then count the mesh
	m.Split(island, true)
	m.Run(time.Minute)
	owner.Start()
	other.Start()
	m.Run(10 * time.Second)
	block := owner.Claim(2)
	m.Routers[5].Fetch(block, 1).From(owner, promised)
	if m.Run(80 * time.Minute); len(owner.Node.Block(block).Heralds) > 0 {
		t.Fatalf("in the island it names %v", owner.Node.Block(block).Heralds)
	}
	m.Split(island, false)
	m.Routers[20].Fetch(block, 1).From(owner, promised)
	m.Must("it names heralds", 70*time.Minute, func() bool { return len(owner.Node.Block(block).Heralds) > 0 })
}

func TestADarkBlockStopsItsDownloadsInAnIslandAndResumesAfter(t *testing.T) {
	t.Parallel()
	const island = 14
	m := nodemesh.New(t, 30, 9).Start()
	inside := func(r *nodemesh.Router) bool {
		return m.DoorOwner(r.Node.Guards()[0]).Number < island && m.DoorOwner(r.Node.Entries()[0]).Number < island
	}
	ends := slices.DeleteFunc(slices.Clone(m.Routers[:island]), func(r *nodemesh.Router) bool { return !inside(r) })
	owner, reader := ends[0], ends[1]
	holding := m.Holding(m.Secret(), 1, 2)
	holding.StayDark = true
	download := reader.Fetch(owner.Hold(holding), 30<<10)
	m.Must("the download begins", promised, func() bool { return download.Body.Len() > 0 })
	m.Split(island, true)
	m.Run(6 * time.Second)
	before := download.Body.Len()
	if m.Run(10 * time.Second); download.Body.Len() > before || download.Done() {
		t.Errorf("in the island the download went from %d bytes to %d, with %v", before, download.Body.Len(), download.Err)
	}
	m.Split(island, false)
	download.From(owner, 2*promised)
}
