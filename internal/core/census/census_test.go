package census

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/harness/long"
)

// doors returns n doors, sorted by address, with routes of all kinds.
func doors(first, n int, since time.Duration) (all []route.Door) {
	for i := first; i < first+n; i++ {
		all = append(all, route.Door{Address: claim.Address{byte(i >> 8), byte(i)}, Distance: 10 + i%60, Via: route.Friend(i % 7), Since: since})
	}
	return all
}

func TestMintedDoorsAreThinned(t *testing.T) {
	honest, minted := doors(0, 900, 0), doors(1000, 5000, 0)
	for i := range minted {
		minted[i].Distance, minted[i].Via = 3+i%claim.MaxHeight, 2
	}
	if kept := len(thinned(slices.Concat(honest, minted))); kept < len(honest) || kept > len(honest)+40 {
		t.Errorf("%d doors are kept beside %d honest ones", kept, len(honest))
	}
}

func TestAMatureMemoryGrowsSlowlyAndForgetsInADay(t *testing.T) {
	long.Test(t)
	var m Memory
	chance, honest, minted := rand.New(rand.NewPCG(1, 1)), doors(0, 900, 0), doors(1000, 5000, time.Hour)
	m.admit(slices.Clone(honest), 0, 0, chance)
	m.Rounds = matureAfter
	if m.admit(slices.Clone(minted), 50, time.Hour+round, chance); len(m.Known) != 900 {
		t.Errorf("%d young doors were taken in", len(m.Known)-900)
	}
	for range roundsADay {
		m.admit(slices.Clone(minted), 0, 2*time.Hour, chance)
	}
	if len(m.Known) <= 910 || len(m.Known) > 950 {
		t.Errorf("%d doors were taken in over a day", len(m.Known)-900)
	}
	for range forgetAfter - 1 {
		m.age(honest[:100])
	}
	remembered := m.Remembers(honest[500].Address)
	if m.age(honest[:100]); !remembered || len(m.Known) != 100 {
		t.Errorf("remembered for a day: %v; then %d are left", remembered, len(m.Known))
	}
}

func TestAnOlderMintDoesNotKeepHonestDoorsWaiting(t *testing.T) {
	chance, minted := rand.New(rand.NewPCG(1, 1)), doors(1000, 5000, 0)
	for i := range minted {
		minted[i].Via = 2
	}
	first := inTurns(slices.Concat(minted, doors(0, 70, time.Hour)), chance)[:70]
	if honest := slices.DeleteFunc(first, func(d route.Door) bool { return d.Since == 0 }); len(honest) < 60 {
		t.Errorf("%d of the first 70 are honest", len(honest))
	}
}

func TestClosestAgreesWithSorting(t *testing.T) {
	c, target := &Census{reachable: doors(0, 900, 0)}, claim.Address{1, 0x55}
	want := []claim.Address{{1, 0x55}, {1, 0x54}, {1, 0x57}}
	if got := c.Closest(target, 3); !slices.Equal(got, want) {
		t.Errorf("%v, not %v", got, want)
	}
}
