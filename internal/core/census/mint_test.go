package census

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/harness/long"
)

// mintedShare plays a mature router's rounds for a week, beside a member who keeps 1,000 doors open
// behind one of its seven friends. Each day so many honest doors close, and as many open.
func mintedShare(honest, replaced int) float64 {
	const firstMinted, days = 1 << 15, 7
	chance, live, minted := rand.New(rand.NewPCG(1, 1)), doors(0, honest, 0), doors(firstMinted, 1000, 0)
	for i := range minted {
		minted[i].Distance, minted[i].Via = 4+i%16, 2
	}
	var m Memory
	m.admit(slices.Clone(live), 0, 0, chance)
	m.Rounds = matureAfter
	for n, next := 1, honest; n <= days*roundsADay; n++ {
		now := time.Duration(n) * round
		for ; next < honest+n*replaced/roundsADay; next++ {
			gone := chance.IntN(len(live))
			live = append(slices.Delete(live, gone, gone+1), doors(next, 1, now)...)
		}
		reachable, known := slices.Concat(live, minted), len(m.Known)
		m.age(reachable)
		m.admit(thinned(reachable), known-len(m.Known), now, chance)
	}
	theirs := slices.DeleteFunc(minted, func(d route.Door) bool { return !m.Remembers(d.Address) })
	return float64(len(theirs)) / float64(len(m.Known))
}

// Heralds are drawn evenly from the memory, so this is the minter's share of those.
func TestAWeekOfMintingTakesNoMoreThanTheMemoryMayGrow(t *testing.T) {
	long.Test(t)
	for _, mesh := range []struct {
		honest, replaced int
		most             float64
	}{{130, 0, 0.42}, {880, 0, 0.2}, {880, 9, 0.25}} {
		share := mintedShare(mesh.honest, mesh.replaced)
		t.Logf("%d honest doors, of which %d are replaced each day: %.1f%% of the memory is the minter's", mesh.honest, mesh.replaced, 100*share)
		if share == 0 || share > mesh.most {
			t.Errorf("that is not within %.0f%%", 100*mesh.most)
		}
	}
}
