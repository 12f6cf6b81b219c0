package route

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func fakeDoorOfKind(wide bool) claim.Origin {
	door := 0
	for Wide(addressOf(fakeDoor(door))) != wide {
		door++
	}
	return fakeDoor(door)
}

func TestOnlyRoutesToWideDoorsGoRoundANarrowRouter(t *testing.T) {
	m := newMesh(t, 1, 4)
	const short, detour = Friend(0), Friend(1)
	m.join(0, 1, 10*ms)
	m.join(0, 2, 30*ms)
	m.join(1, 3, 10*ms)
	m.join(2, 3, 30*ms)
	m.start()
	wide, plain := m.routers[3].mustOriginate(fakeDoorOfKind(true)), m.routers[3].mustOriginate(fakeDoorOfKind(false))
	for _, step := range []struct {
		kbit int
		want Friend
	}{{0, short}, {19_999, detour}, {20_000, short}} {
		m.routers[1].table.SetUplink(m.now, step.kbit)
		m.routers[1].flush()
		m.run(5 * time.Second)
		toWide, toPlain := m.routers[0].route(wide).Hops[0].Friend, m.routers[0].route(plain).Hops[0].Friend
		if toWide != step.want || toPlain != short {
			t.Errorf("beside an uplink of %d kbit/s, the next hops are %d and %d", step.kbit, toWide, toPlain)
		}
	}
}

// A router that is never told its uplink routes as those of 0.7.0 do.
func TestNarrowRoutersAmongOthersFormNoLoopAndLoseNoRoute(t *testing.T) {
	long.Test(t)
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			for range 30 {
				for _, r := range c.routers {
					if r.table != nil && c.rand.IntN(4) == 0 {
						r.table.SetUplink(c.now, []int{0, 4000, 4000, 50_000}[c.rand.IntN(4)])
						r.flush()
					}
				}
				c.strike()
				c.run(c.upTo(time.Second))
			}
			c.run(8*time.Second + 30*time.Second)
			if err := c.checkRest(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
