package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
)

// The owner's links carry 256 kbit/s each way, so the smallest answers' hellos alone are more than they carry.
func TestAnOverloadedSiteKeepsItsGuardAndFillsItsLegWithFinishedAnswers(t *testing.T) {
	t.Parallel()
	const rate, length = 32_000, 40 * time.Second
	for _, c := range []struct{ kib, times int }{{4, 10}, {16, 2}, {50, 10}} {
		t.Run(fmt.Sprintf("%d times in %d KiB", c.times, c.kib), func(t *testing.T) {
			t.Parallel()
			m, guards := newMesh(t, 12, 1), map[int]bool{}
			for _, r := range m.routers {
				r.adjust = func(config *node.Config) {
					if r.number == 0 {
						config.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1}
					}
					config.Hiding.Learn = func(_ time.Duration, f door.Fact) {
						if f.Kind == door.GuardVisit {
							guards[r.number] = true
						}
					}
				}
			}
			m.routers[0].delay = 30 * time.Millisecond // with no door either, it carries nothing for others
			owner := m.start().routers[0]
			block := owner.claim(2)
			owner.byteTime = time.Second / rate
			pagesArrive(m.routers[6], owner, block, 3)
			gap, from := time.Duration(c.kib<<10)*owner.byteTime/time.Duration(c.times), m.loop.Now()
			var crowd []*fetch
			for i := 0; m.loop.Now() < from+length; i++ {
				crowd = append(crowd, m.routers[2+i%9].fetch(block, c.kib))
				m.run(gap)
			}
			finished := 0
			for _, f := range crowd {
				if f.body.Len() == c.kib<<10 {
					finished += f.body.Len()
				}
			}
			share := 100 * finished / rate / int(length/time.Second)
			t.Logf("%d%% of the leg is finished answers, by %d guards", share, len(guards))
			if share < 70 || len(guards) != 1 {
				t.Fail()
			}
		})
	}
}

// After a first burst, the reader sends three times what the owner's links carry.
func TestOneReadersHellosMoveNoGuard(t *testing.T) {
	const size = 3500
	for name, c := range map[string]struct {
		seed   uint64
		burst  int
		leaves bool
	}{
		"it leaves each at once":              {seed: 0, leaves: true},
		"its burst is the leg's first visits": {seed: 6, burst: 65},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 16, c.seed)
			owner, reader := m.routers[0], m.routers[8]
			owner.adjust = func(c *node.Config) { c.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1} }
			owner.delay, owner.byteTime = 30*time.Millisecond, 8*time.Millisecond/256
			m.start().run(20 * time.Second)
			record, guard := reader.record(owner.claim(2)), owner.node.Guards()[0]
			call := &leg.Call{Wish: leg.Wish{Name: leg.OpenName(&record.Claim), Turn: 2}}
			call.Heralds[0] = record.Beacon.Heralds()[0]
			for i, from := 0, m.loop.Now(); m.loop.Now() < from+time.Minute; i++ {
				nonce := m.secret()
				end := reader.node.DoorSets().Entries.Usable()[0].Call(call, append(make([]byte, size), nonce[:]...))
				reader.flush()
				if i >= c.burst {
					m.run(size * owner.byteTime / 3)
				}
				if c.leaves {
					end.Close()
				}
				if owner.node.Guards()[0] != guard {
					t.Fatalf("the guard is left after %v", m.loop.Now()-from)
				}
			}
		})
	}
}
