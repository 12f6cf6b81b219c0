package route

import (
	"runtime"
	"testing"
	"time"
	"unsafe"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
)

// star returns a mesh in which router 0 has friends that also form a chain.
// The last of them originates the doors.
func star(t testing.TB, friends, doors int) *mesh {
	m := newMesh(t, 1, 1+friends)
	for i := 1; i <= friends; i++ {
		m.join(0, i, time.Duration(10+5*i)*ms).ends[1].kbit = 10_000 / friends
		if i > 1 {
			m.join(i-1, i, 5*ms)
		}
	}
	m.start()
	last := m.routers[friends]
	for door := range doors {
		if err := last.table.Originate(m.now, fakeDoor(door)); err != nil {
			t.Fatal(err)
		}
	}
	last.flush()
	m.until(2*time.Minute, "all routes", func() bool { return m.total(routes) == uint64(doors*len(m.routers)) })
	m.run(2 * sweepPeriod)
	return m
}

func (r *router) restart() {
	r.kill()
	r.mesh.run(10 * time.Second)
	r.boot()
}

func TestARestartedRouterHasItsRoutesInSeconds(t *testing.T) {
	const doors = 900
	m := star(t, 5, doors)
	r := m.routers[0]
	r.restart()
	m.until(2*time.Second, "caught up", r.table.CaughtUp)
	if stats := r.table.Stats(); stats.Doors != doors || stats.Verified != doors {
		t.Errorf("caught up with %+v", stats)
	}
}

func TestAWholeMeshThatRestartsHasItsRoutesInSeconds(t *testing.T) {
	long.Test(t)
	const routers, doors = 100, 900
	m := randomMesh(t, 5, routers, 150)
	for _, r := range m.routers {
		r.boot()
		for _, e := range r.ends {
			e.kbit = 10_000 / len(r.ends)
		}
	}
	for door := range doors {
		m.routers[door%routers].mustOriginate(fakeDoor(door))
	}
	t.Log(m.until(5*time.Second, "all routes", func() bool { return m.total(routes) == routers*doors }))
}

func TestAResumedTunnelCarriesOnlyChangesAndIsNotUsedBefore(t *testing.T) {
	const doors = 1000
	m := star(t, 1, doors)
	r, friend := m.routers[0], m.routers[1]
	gone, kept := addressOf(fakeDoor(1)), addressOf(fakeDoor(2))
	m.setCut(m.wires[0], true)
	m.run(10 * time.Second)
	friend.withdraw(gone)
	m.run(time.Second)
	before := r.table.Stats().BytesReceived
	m.afterStep = func() {
		if len(r.route(gone).Hops) > 0 {
			t.Fatal("a route from before the outage is used")
		}
	}
	m.setCut(m.wires[0], false)
	m.until(300*ms, "the route", func() bool { return r.reaches(kept) != nil })
	m.until(time.Second, "caught up", r.table.CaughtUp)
	// Each door that we retracted is answered, and that is all.
	if got := r.table.Stats().BytesReceived - before; got > 6*doors {
		t.Errorf("%d bytes came for %d doors", got, doors)
	}
}

func TestRepairGoesAheadOfCatchUp(t *testing.T) {
	const doors = 1500
	m := star(t, 1, doors)
	r, friend := m.routers[0], m.routers[1]
	friend.ends[0].kbit = 1000
	r.restart()
	m.run(2 * time.Second)
	a := r.table.Doors(nil)[0].Address
	friend.withdraw(a)
	m.until(100*ms, "the retraction", func() bool { return len(r.route(a).Hops) == 0 })
	if r.table.CaughtUp() {
		t.Error("the catch-up was already over")
	}
}

func TestCaughtUpIsPassedOnAndNotMadeUp(t *testing.T) {
	const doors = 1500
	m := line(t, 4)
	for door := range doors {
		m.routers[0].mustOriginate(fakeDoor(door))
	}
	m.routers[0].ends[0].kbit = 1000
	for _, r := range m.routers[1:] {
		r.kill()
		r.boot()
	}
	last := m.routers[3].table
	m.until(30*time.Second, "caught up", last.CaughtUp)
	if got := last.Stats().Doors; got != doors {
		t.Errorf("caught up with %d of %d doors", got, doors)
	}
}

// tableBytes measures the heap that router r's table holds.
func (r *router) tableBytes() uint64 {
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	r.mesh.agenda = sched.Loop{}
	before := heap()
	r.table = nil
	defer runtime.KeepAlive(r)
	return before - heap()
}

func TestPerDoorStateStaysSmall(t *testing.T) {
	if d, c := unsafe.Sizeof(door{}), unsafe.Sizeof(cell{}); d > 72 || c > 12 {
		t.Errorf("a door takes %d bytes and a cell %d", d, c)
	}
}

// BenchmarkFullTable times lookups among 900 doors and 8 friends, and
// reports the table's memory.
func BenchmarkFullTable(b *testing.B) {
	const doors = 900
	r := star(b, 8, doors).routers[0]
	addresses, hops := r.table.Doors(nil), make([]Hop, MaxFriends)
	for i := 0; b.Loop(); i++ {
		r.table.Route(addresses[i*7919%doors].Address, hops)
	}
	b.ReportMetric(float64(r.tableBytes())/(1<<10), "KiB")
}

func TestARouterThatWakesHasItsDoorsListedByName(t *testing.T) {
	const doors, friends = 1000, 4
	m := star(t, friends, doors)
	r := m.routers[0]
	for _, e := range r.ends {
		m.setCut(e.wire, true)
	}
	m.run(time.Minute)
	unknown := m.routers[friends].mustOriginate(fakeDoor(doors))
	m.run(time.Minute)
	before := r.table.Stats()
	for _, e := range r.ends {
		e.wire.sequence++
		m.setCut(e.wire, false)
	}
	m.run(3 * time.Second)
	after := r.table.Stats()
	bytes := after.BytesReceived + after.BytesSent - before.BytesReceived - before.BytesSent
	// A few records leave before the Recall comes.
	if after.Doors != doors+1 || r.reaches(unknown) == nil || bytes > doors*friends*claim.RecordSize/2 {
		t.Errorf("it has %d doors, for %d bytes", after.Doors, bytes)
	}
}
