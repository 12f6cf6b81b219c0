package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// The owner's links carry 256 kbit/s each way, so the smallest answers' hellos alone are more than they carry.
func TestAnOverloadedSiteKeepsItsGuardAndFillsItsLegWithFinishedAnswers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const rate, length = 32_000, 40 * time.Second
	for _, c := range []struct{ kib, times int }{{4, 10}, {16, 2}, {50, 10}} {
		t.Run(fmt.Sprintf("%d times in %d KiB", c.times, c.kib), func(t *testing.T) {
			t.Parallel()
			m, guards := nodemesh.New(t, 12, 1), map[int]bool{}
			for _, r := range m.Routers {
				r.Adjust = func(config *node.Config) {
					if r.Number == 0 {
						config.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1}
					}
					config.Hiding.Learn = func(_ time.Duration, f door.Fact) {
						if f.Kind == door.GuardVisit {
							guards[r.Number] = true
						}
					}
				}
			}
			m.Routers[0].Delay = 30 * time.Millisecond // with no door either, it carries nothing for others
			owner := m.Start().Routers[0]
			block := owner.Claim(2)
			owner.ByteTime = time.Second / rate
			nodemesh.PagesArrive(m.Routers[6], owner, block, 3)
			gap, from := time.Duration(c.kib<<10)*owner.ByteTime/time.Duration(c.times), m.Loop.Now()
			var crowd []*nodemesh.Fetch
			for i := 0; m.Loop.Now() < from+length; i++ {
				crowd = append(crowd, m.Routers[2+i%9].Fetch(block, c.kib))
				m.Run(gap)
			}
			finished := 0
			for _, f := range crowd {
				if f.Body.Len() == c.kib<<10 {
					finished += f.Body.Len()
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
	long.Test(t)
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
			m := nodemesh.New(t, 16, c.seed)
			owner, reader := m.Routers[0], m.Routers[8]
			owner.Adjust = func(c *node.Config) { c.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1} }
			owner.Delay, owner.ByteTime = 30*time.Millisecond, 8*time.Millisecond/256
			m.Start().Run(20 * time.Second)
			record, guard := reader.Record(owner.Claim(2)), owner.Node.Guards()[0]
			call := &leg.Call{Wish: leg.Wish{Name: leg.OpenName(&record.Claim), Turn: 2}}
			call.Heralds[0] = record.Beacon.Heralds()[0]
			for i, from := 0, m.Loop.Now(); m.Loop.Now() < from+time.Minute; i++ {
				nonce := m.Secret()
				end := reader.Node.DoorSets().Entries.Usable()[0].Call(call, append(make([]byte, size), nonce[:]...))
				reader.Flush()
				if i >= c.burst {
					m.Run(size * owner.ByteTime / 3)
				}
				if c.leaves {
					end.Close()
				}
				if owner.Node.Guards()[0] != guard {
					t.Fatalf("the guard is left after %v", m.Loop.Now()-from)
				}
			}
		})
	}
}
