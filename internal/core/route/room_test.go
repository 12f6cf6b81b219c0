package route

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// minter sends each of its friends fresh doors, 4 a second, from the highest
// address down so that each would win a place.
type minter struct {
	ends  []*end
	doors []claim.Origin
	sent  int
}

func (mi *minter) run(m *mesh, d time.Duration) {
	for until := m.now + d; m.now < until; m.run(250 * ms) {
		for _, e := range mi.ends {
			if err := e.inject(advertisement(mi.sent%len(mi.doors)%MaxID, mi.doors[mi.sent%len(mi.doors)], 0)); err != nil {
				m.Fatal(err)
			}
			mi.sent++
		}
	}
}

const usualDoors = 900

// flooded returns honest routers that remember usualDoors, and a minter with three friends among them.
func flooded(t *testing.T, honest int) (*mesh, *minter) {
	m := randomMesh(t, 2, honest, honest)
	m.routers = append(m.routers, &router{mesh: m, id: honest})
	mi, usual := &minter{}, map[claim.Address]bool{}
	for friend := range 3 {
		mi.ends = append(mi.ends, m.join(honest, friend, 20*ms).ends[0])
	}
	m.remembered = func(a claim.Address) bool { return usual[a] }
	m.start()
	for _, e := range mi.ends {
		e.silence()
	}
	for door := range usualDoors {
		usual[m.routers[door%honest].mustOriginate(fakeDoor(door))] = true
	}
	m.run(time.Minute)

	addresses := map[claim.Claim]claim.Address{}
	for door := range 43_200 {
		o := fakeDoor(1_000_000 + door)
		mi.doors, addresses[o.Claim] = append(mi.doors, o), addressOf(o)
	}
	slices.SortFunc(mi.doors, func(a, b claim.Origin) int { return addresses[b.Claim].Compare(addresses[a.Claim]) })
	return m, mi
}

func TestAnHourOfMintingPushesOutNoRememberedDoor(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const honest = 12
	m, mi := flooded(t, honest)
	away := addressOf(fakeDoor(5))
	m.routers[5].withdraw(away)
	before := m.total(updatesSent)
	mi.run(m, time.Hour)
	rate := float64(m.total(updatesSent)-before) / float64(2*len(m.wires)) / time.Hour.Seconds()
	t.Logf("%.2f updates a second in each direction", rate)
	if rate > 2 {
		t.Fail()
	}

	// A router that restarts in the flood, and a door that returns in it.
	m.routers[7].restart()
	for door := 7; door < usualDoors; door += honest {
		m.routers[7].mustOriginate(fakeDoor(door))
	}
	m.routers[5].mustOriginate(fakeDoor(5))
	mi.run(m, 2*time.Second)
	for door := range usualDoors {
		m.awaitHonest(0, addressOf(fakeDoor(door)), mi.ends[0])
	}
	for _, r := range m.routers[:honest] {
		if known := r.table.Stats().Known; known > 2*usualDoors || known <= usualDoors {
			t.Errorf("router %d holds %d doors", r.id, known)
		}
	}
}

func TestANewDoorGetsThroughAFlood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, mi := flooded(t, 12)
	mi.doors = mi.doors[len(mi.doors)-2000:] // the best that it has found
	mi.run(m, 10*time.Minute)
	const newDoors = 5
	door := usualDoors
	for _, r := range m.routers[12-newDoors : 12] {
		door++
		for Work(addressOf(fakeDoor(door))) < r.table.Price() {
			door++
		}
		m.awaitHonest(3*time.Minute, r.mustOriginate(fakeDoor(door)), mi.ends[0])
	}
	if door-usualDoors == newDoors {
		t.Error("every secret would do, so the tables are not full")
	}
}

func TestANewRouterTakesALargeMeshAsItFindsIt(t *testing.T) {
	const doors = 3 * leastRoom
	m := newMesh(t, 1, 2)
	m.join(0, 1, 20*ms)
	m.routers[0].boot()
	for door := range doors {
		m.routers[0].table.room = doors
		m.routers[0].mustOriginate(fakeDoor(door))
	}
	m.routers[1].boot()
	m.until(2*time.Second, "all doors", func() bool { return m.routers[1].table.Stats().Doors == doors })
}

func TestDoorsWithoutRoutesGiveWayToAnyNewOne(t *testing.T) {
	long.Test(t)
	m := line(t, 3)
	for door := range 2 * leastRoom {
		a := m.routers[0].mustOriginate(fakeDoor(door))
		m.awaitRoutes(100*ms, a)
		m.routers[0].withdraw(a)
		m.run((1 + evictionCost) * strangerGap)
	}
	if stats := m.routers[2].table.Stats(); stats.Known != leastRoom || stats.Doors != 0 {
		t.Errorf("%+v", stats)
	}
}

// A young router remembers what it has a route to, so its room follows the mesh.
func TestAYoungMeshMayGrowEightfold(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const routers, doors = 12, 8 * usualDoors
	m := randomMesh(t, 2, routers, routers/2).start()
	for _, r := range m.routers {
		known := map[claim.Address]bool{}
		r.table.config.Remembered = func(a claim.Address) bool { return known[a] }
		var remember func()
		remember = func() {
			for _, d := range r.table.Doors(nil) {
				known[d.Address] = true
			}
			m.after(3*time.Second, remember)
		}
		remember()
	}
	for door := range doors {
		m.routers[door%routers].mustOriginate(fakeDoor(door))
	}
	t.Log(m.until(2*time.Minute, "all routes", func() bool { return m.total(routes) == routers*doors }))
}
