package slowlines

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/virtual"
)

// stutter has a router run for 50 ms in every 2 s.
func stutter(r *nodemesh.Router) {
	loop := &r.Mesh.Loop
	r.Paused = true
	virtual.At(loop, loop.Now()+1950*time.Millisecond, r.Resume)
	virtual.At(loop, loop.Now()+2*time.Second, func() { stutter(r) })
}

func narrow(r *nodemesh.Router) { r.ByteTime = 27 * time.Microsecond } // 0.3 Mbit/s

func TestPagesLeaveAnAilingRouterWithinHalfAMinute(t *testing.T) {
	long.Test(t)
	for ailment, ail := range map[string]func(*nodemesh.Router){"stutter": stutter, "narrow": narrow} {
		for _, role := range []string{"first hop", "guard", "entry"} {
			t.Run(ailment+" "+role, func(t *testing.T) {
				t.Parallel()
				played := 0
				for seed := uint64(1); played < 2; seed++ {
					m := nodemesh.New(t, 16, seed).Start()
					owner, reader := m.Routers[0], m.Routers[8]
					block := owner.Claim(2)
					nodemesh.PagesArrive(reader, owner, block, 2)
					victim := map[string]*nodemesh.Router{
						"first hop": m.Routers[owner.Busiest()], "guard": m.DoorOwner(owner.Node.Guards()[0]), "entry": m.DoorOwner(reader.Node.Entries()[0]),
					}[role]
					if victim == owner || victim == reader {
						continue
					}
					played++
					ail(victim)
					m.Run(30 * time.Second) // with no visitor, who must have no part in it
					for range 10 {
						if took := reader.Fetch(block, 50).From(owner, nodemesh.Promised); took > 1300*time.Millisecond {
							t.Fatalf("seed %d: a page took %v", seed, took)
						}
					}
				}
			})
		}
	}
}

func TestAGuardAndAnEntryAreTakenBackOnceTheyAreWell(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 16, 1).Start()
	r := m.Routers[0]
	guard, entry := r.Node.Guards()[0], r.Node.Entries()[0]
	narrow(m.DoorOwner(guard))
	narrow(m.DoorOwner(entry))
	m.Must("both are left", 30*time.Second, func() bool { return r.Node.Guards()[0] != guard && r.Node.Entries()[0] != entry })
	m.DoorOwner(guard).ByteTime, m.DoorOwner(entry).ByteTime = nodemesh.ByteTime, nodemesh.ByteTime
	m.Must("both serve again", 30*time.Second, func() bool { return r.Node.Guards()[0] == guard && r.Node.Entries()[0] == entry })
}

func TestAnAilingEntryIsLeftThoughTheOthersAreOff(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 16, 7).Start()
	reader := m.Routers[8]
	entries := slices.Clone(reader.Node.Entries())
	for _, spare := range entries[1:] {
		m.DoorOwner(spare).Kill()
	}
	owner := m.Routers[slices.IndexFunc(m.Routers, func(r *nodemesh.Router) bool { return r.Node != nil && r != m.DoorOwner(entries[0]) })]
	block := owner.Claim(2)
	nodemesh.PagesArrive(reader, owner, block, 2)
	narrow(m.DoorOwner(entries[0]))
	m.Run(30 * time.Second)
	if took := reader.Fetch(block, 50).From(owner, nodemesh.Promised); took > 1300*time.Millisecond {
		t.Errorf("a page took %v, and its reader has kept its entry: %v", took, reader.Node.Entries()[0] == entries[0])
	}
}
