package census

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

// A watcher is a census whose table is told directly which doors have a route.
type watcher struct {
	*Census
	loop    sched.Loop
	origins []claim.Origin
	asleep  bool // its table is still told, so that it can stand for another router's
}

func newWatcher(doors int, seed byte) *watcher {
	w := &watcher{}
	for i := range doors {
		var secret [32]byte
		binary.BigEndian.PutUint32(secret[:], uint32(i))
		origin, _ := claim.NewDoor(claim.Network{}, secret)
		w.origins = append(w.origins, origin)
	}
	w.Census = New(&w.loop, route.New(route.Config{Rand: rand.NewChaCha8([32]byte{seed})}), rand.NewChaCha8([32]byte{seed, 1}), func() {})
	return w
}

func (w *watcher) address(door int) claim.Address {
	return w.origins[door].Claim.Address(claim.Network{})
}

// pass lets a round go by in which some doors have a route.
func (w *watcher) pass(t *testing.T, routed func(door int) bool) {
	for door, origin := range w.origins {
		if at, wanted := w.address(door), routed(door); !wanted && w.table.Originating(at) {
			w.table.Withdraw(w.loop.Now(), at)
		} else if wanted && !w.table.Originating(at) {
			if err := w.table.Originate(w.loop.Now(), origin); err != nil {
				t.Fatal(err)
			}
		}
	}
	for range 2 {
		virtual.Pass(&w.loop, round/2)
		w.table.Tick(w.loop.Now())
		w.Review(!w.asleep)
	}
}

// days says which doors are open in each round. Every third is always on, but for an hour in a hundred.
// The others are on for eight hours that begin within the day's first three, and one in twenty is then left on overnight.
func days(doors, days int, chance *rand.Rand) (open [][]bool) {
	const hour = roundsADay / 24
	open = make([][]bool, days*roundsADay)
	for r := range open {
		open[r] = make([]bool, doors)
	}
	set := func(door, from, rounds int) {
		for r := from; r < min(from+rounds, len(open)); r++ {
			open[r][door] = true
		}
	}
	for door := range doors {
		for r := 0; r < len(open); r += hour {
			switch {
			case door%3 == 0 && chance.IntN(100) > 0:
				set(door, r, hour)
			case door%3 == 0 || r%roundsADay != 0:
			case chance.IntN(20) > 0:
				set(door, r+chance.IntN(3*hour), 8*hour)
			default:
				set(door, r+chance.IntN(3*hour), roundsADay)
			}
		}
	}
	return open
}

// loneNights returns an error unless a follower that is always on serves for 98% of three nights that follow a week.
// Its first holder is on from the day's third hour to its eighth, when all laptops are, and learns of other arbiters only then.
// If mints is set, it says in which rounds one member has 100 more doors open.
func loneNights(t *testing.T, routers int, mints func(round int) bool) error {
	const nights, seeds = 3, 5
	doors := routers
	if mints != nil {
		doors += 100
	}
	var served, byMajority, rounds float64
	for seed := range byte(seeds) {
		w := newWatcher(doors, seed)
		var arbiters []claim.Address
		for r, open := range days(routers, 7+nights, rand.New(rand.NewPCG(uint64(seed), 1))) {
			w.pass(t, func(door int) bool { return door < routers && open[door] || door >= routers && mints(r) })
			if hour := r % roundsADay * 24 / roundsADay; hour >= 3 && hour < 8 {
				arbiters = w.Arbiters(arbiters)
			} else if r >= 7*roundsADay && (hour < 3 || hour >= 11) {
				rounds++
				if w.ReachesMost(arbiters) {
					served++
				}
				if !w.InIsland() {
					byMajority++
				}
			}
		}
	}
	found := fmt.Errorf("among %d routers it serves for %.1f%% of the nights, and most of the mesh is there for %.1f%%", routers, 100*served/rounds, 100*byMajority/rounds)
	if t.Log(found); served < 0.98*rounds {
		return found
	}
	return nil
}

func TestWithAWeeksHistoryALoneFollowerServesAtNight(t *testing.T) {
	long.Test(t)
	byDay := func(r int) bool { return r%roundsADay < roundsADay/2 }
	if err := errors.Join(loneNights(t, 18, nil), loneNights(t, 36, nil), loneNights(t, 150, nil), loneNights(t, 36, byDay)); err != nil {
		t.Error(err)
	}
}

func TestALaptopNamesArbitersThatItsFirstHolderReachesAtNight(t *testing.T) {
	long.Test(t)
	const routers, laptop = 36, 1
	var reached, rounds float64
	for seed := range byte(5) {
		w := newWatcher(routers, seed)
		var arbiters []claim.Address
		for r, open := range days(routers, 10, rand.New(rand.NewPCG(uint64(seed), 1))) {
			w.asleep = !open[laptop]
			if w.pass(t, func(door int) bool { return open[door] }); !w.asleep {
				arbiters = w.Arbiters(arbiters)
			} else if r >= 7*roundsADay {
				if rounds++; w.ReachesMost(arbiters) {
					reached++
				}
			}
		}
	}
	if t.Logf("it reaches most for %.1f%% of the nights", 100*reached/rounds); reached < 0.98*rounds {
		t.Fail()
	}
}

// Each change costs a notice, which every router keeps for good.
func TestArbitersSeldomChangeInAMeshWithSteadyRouters(t *testing.T) {
	long.Test(t)
	const routers, weeks = 60, 4
	w, changes := newWatcher(routers, 1), 0
	var arbiters []claim.Address
	for r, open := range days(routers, 7*(1+weeks), rand.New(rand.NewPCG(1, 1))) {
		w.pass(t, func(door int) bool { return open[door] })
		next := w.Arbiters(arbiters)
		if r >= 7*roundsADay && !slices.Equal(next, arbiters) {
			changes++
		}
		arbiters = next
	}
	if t.Log(changes); changes > weeks {
		t.Errorf("they change %d times in %d weeks", changes, weeks)
	}
}

func TestDoorsThatWereMintedForDaysHoldNoFollowerBack(t *testing.T) {
	long.Test(t)
	forSixDays := func(r int) bool { return r > roundsADay && r < 7*roundsADay+roundsADay/2 }
	knownbug.Expect(t, "patient-minter-becomes-the-arbiters", loneNights(t, 36, forSixDays))
}

func TestTwoMissingDoorsMayBeMostOfSomeList(t *testing.T) {
	w := newWatcher(9, 1)
	for missing, want := range []bool{true, true, false} {
		if w.pass(t, func(door int) bool { return door >= missing }); w.ReachesMostOfAny() != want {
			t.Errorf("with %d doors missing, the answer is not %v", missing, want)
		}
	}
}

func TestNoTwoSidesReachMostArbiters(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 1))
	for _, doors := range []int{2, 3, 4, 5, 6, 16, 40} {
		sides := []*watcher{newWatcher(doors, 1), newWatcher(doors, 2)}
		for _, w := range sides {
			w.pass(t, func(int) bool { return true })
		}
		arbiters := sides[0].Arbiters(nil)
		if doors >= leastArbiters && (len(arbiters)%2 == 0 || len(arbiters) > MaxArbiters) || !slices.Equal(sides[0].Arbiters(arbiters), arbiters) {
			t.Errorf("%d doors give the arbiters %v, or others when nothing has changed", doors, arbiters)
		}
		for range 10 {
			order := chance.Perm(doors)
			for side, w := range sides {
				w.pass(t, func(door int) bool { return order[door]%2 == side })
			}
			if one, other := sides[0].ReachesMost(arbiters), sides[1].ReachesMost(arbiters); one && other || len(arbiters) > 0 && !one && !other {
				t.Fatalf("the halves of %d doors reach most arbiters: %v and %v", doors, one, other)
			}
			if sides[0].ReachesMost(nil) && sides[1].ReachesMost(nil) {
				t.Fatalf("both halves of %d doors reach most of the mesh", doors)
			}
		}
	}
}

// Of five routers, only the follower's stays on. The first holder and two more laptops are off, and the last one reads.
func TestAFollowerThatIsTheOnlySteadyRouterServesAtNight(t *testing.T) {
	const routers, follower, first = 5, 0, 1
	w := newWatcher(routers, 1)
	var arbiters []claim.Address
	for r := range 7*roundsADay + roundsADay/3 {
		byDay := r%roundsADay < roundsADay/3
		if w.pass(t, func(door int) bool { return door == follower || byDay }); byDay {
			arbiters = w.Arbiters(arbiters)
		}
	}
	var unserved error
	for reader := first + 1; reader < routers; reader++ {
		if w.pass(t, func(door int) bool { return door == follower || door == reader }); !w.ReachesMost(arbiters) {
			unserved = errors.Join(unserved, fmt.Errorf("it does not serve router %d, since it has %d arbiters", reader, len(arbiters)))
		}
	}
	knownbug.Expect(t, "one-steady-router-cannot-serve-alone", unserved)
}
