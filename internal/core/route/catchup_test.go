package route

import (
	"runtime"
	"testing"
	"time"
	"unsafe"
)

// star returns a mesh in which router 0 has friends that also form a chain.
// The last of them originates the blocks, and a door for every 25.
func star(t testing.TB, friends, blocks int) *mesh {
	m := newMesh(t, 1, 1+friends)
	for i := 1; i <= friends; i++ {
		m.join(0, i, time.Duration(10+5*i)*ms).ends[1].kbit = 10_000 / friends
		if i > 1 {
			m.join(i-1, i, 5*ms)
		}
	}
	m.start()
	last := m.routers[friends]
	for block := range blocks {
		if err := last.table.Originate(m.now, fakeBlock(block)); err != nil {
			t.Fatal(err)
		}
		if block%25 == 0 {
			last.mustOriginate(fakeDoor(block))
		}
	}
	last.flush()
	m.until(2*time.Minute, "all routes", func() bool { return m.total(routes) == uint64(blocks*len(m.routers)) })
	m.run(2 * sweepPeriod)
	return m
}

func routes(s Stats) uint64 { return uint64(s.Routes) }

func (r *router) restart(archive *MemoryArchive) {
	r.kill()
	r.mesh.run(10 * time.Second)
	r.archive = archive
	r.boot()
}

func TestANewRouterGetsEachRecordOnce(t *testing.T) {
	const friends, blocks, doors = 5, 5000, 200
	m := star(t, friends, blocks)
	r := m.routers[0]
	r.restart(NewMemoryArchive())
	records := 0
	for _, e := range r.ends {
		e.peer.listen(func(m Message) { records += when(m.Record != nil, 1) })
	}
	m.until(5*time.Second, "all doors", func() bool { return r.table.Stats().Doors == doors })
	if got := r.table.Stats().Routes; got > blocks/4 {
		t.Errorf("%d blocks came before the last door", got)
	}
	verified := r.table.Stats().Verified
	m.afterStep = func() {
		stats := r.table.Stats()
		if r.table.CaughtUp() && stats.Claims < blocks {
			t.Fatalf("caught up with %d claims", stats.Claims)
		}
		if stats.Verified-verified > 2*checksPerTick { // a step may end with a second flush
			t.Fatalf("%d records were verified in one step", stats.Verified-verified)
		}
		verified = stats.Verified
	}
	m.until(10*time.Second, "caught up", r.table.CaughtUp)
	if records > (blocks+doors)*101/100 || verified != blocks+doors {
		t.Errorf("%d records came and %d were verified, for %d blocks and doors", records, verified, blocks+doors)
	}
}

func TestARestartNeedsOnlyNames(t *testing.T) {
	const friends, blocks = 3, 5000
	m := star(t, friends, blocks)
	r := m.routers[0]
	r.restart(r.archive)
	m.run(10 * time.Second)
	stats := r.table.Stats()
	if each := stats.BytesReceived / friends / blocks; stats.Routes != blocks || each > 64 || stats.Verified != blocks/25 {
		t.Errorf("%d bytes per block and friend: %+v", each, stats)
	}
}

func TestAResumedTunnelCarriesOnlyChangesAndIsNotUsedBefore(t *testing.T) {
	const blocks = 2000
	m := star(t, 1, blocks)
	r, friend := m.routers[0], m.routers[1]
	gone, kept := addressOf(fakeBlock(1)), addressOf(fakeBlock(2))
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
	// Each block that we retracted is answered, and that is all.
	if got := r.table.Stats().BytesReceived - before; got > 6*blocks {
		t.Errorf("%d bytes came for %d blocks", got, blocks)
	}
}

func TestRepairGoesAheadOfCatchUp(t *testing.T) {
	const blocks = 5000
	m := star(t, 1, blocks)
	r, friend := m.routers[0], m.routers[1]
	friend.ends[0].kbit = 1000
	r.restart(NewMemoryArchive())
	m.run(2 * time.Second)
	a := r.table.Doors(nil)[0].Address
	friend.withdraw(a)
	m.until(100*ms, "the retraction", func() bool { return len(r.route(a).Hops) == 0 })
	if r.table.CaughtUp() {
		t.Error("the catch-up was already over")
	}
}

func TestCaughtUpIsPassedOnAndNotMadeUp(t *testing.T) {
	const blocks = 3000
	m := line(t, 4)
	for block := range blocks {
		m.routers[0].mustOriginate(fakeBlock(block))
	}
	m.routers[0].ends[0].kbit = 1000
	for _, r := range m.routers[1:] {
		r.kill()
		r.archive = NewMemoryArchive()
		r.boot()
	}
	last := m.routers[3].table
	m.until(30*time.Second, "caught up", last.CaughtUp)
	if got := last.Stats().Claims; got != blocks {
		t.Errorf("caught up with %d of %d claims", got, blocks)
	}
}

// tableBytes measures the heap that router r's table holds, without its archive.
func (r *router) tableBytes() uint64 {
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	r.mesh.agenda.events = nil
	before := heap()
	r.table = nil
	defer runtime.KeepAlive(r)
	return before - heap()
}

func TestPerBlockStateStaysSmall(t *testing.T) {
	if b, c := unsafe.Sizeof(block{}), unsafe.Sizeof(cell{}); b > 88 || c > 6 {
		t.Errorf("a block takes %d bytes and a cell %d", b, c)
	}
}

// BenchmarkCatchUp reports, in virtual time, how a router with five friends
// behind a 10 Mbit/s line catches up with 25,000 blocks and 1,000 doors.
func BenchmarkCatchUp(b *testing.B) {
	const friends, blocks = 5, 25_000
	for _, disk := range []string{"empty", "kept"} {
		b.Run(disk, func(b *testing.B) {
			m := star(b, friends, blocks)
			r := m.routers[0]
			for b.Loop() {
				r.restart(map[string]*MemoryArchive{"empty": NewMemoryArchive(), "kept": r.archive}[disk])
				began := m.now
				reach := func(unit string, done func() bool) {
					m.until(time.Minute, unit, done)
					b.ReportMetric((m.now - began).Seconds(), unit)
				}
				reach("s-doors", func() bool { return r.table.Stats().Doors == blocks/25 })
				reach("s-half", func() bool { return r.table.Stats().Routes >= blocks/2 })
				reach("s-all", func() bool { return r.table.Stats().Routes == blocks })
				reach("s-caught-up", r.table.CaughtUp)
				m.run(time.Minute)
				b.ReportMetric(float64(r.table.Stats().BytesReceived)/1e6, "MB")
			}
		})
	}
}

// BenchmarkFullTable times lookups among 25,000 blocks and 8 friends, and
// reports the table's memory.
func BenchmarkFullTable(b *testing.B) {
	const blocks = 25_000
	r := star(b, 8, blocks).routers[0]
	addresses, hops := r.table.Blocks(), make([]Hop, MaxFriends)
	for i := 0; b.Loop(); i++ {
		r.table.Route(addresses[i*7919%blocks], hops)
	}
	b.ReportMetric(float64(r.tableBytes())/(1<<20), "MiB")
}

func TestSlowFriendsDoNotCauseSecondPulls(t *testing.T) {
	const blocks = 1000
	m := star(t, 3, blocks)
	r := m.routers[0]
	r.ends[0].peer.kbit = 200 // its share of the records takes four seconds
	r.restart(NewMemoryArchive())
	records := 0
	for _, e := range r.ends {
		e.peer.listen(func(m Message) { records += when(m.Record != nil, 1) })
	}
	m.run(time.Minute)
	if stats := r.table.Stats(); stats.Routes != blocks || records != stats.Routes+stats.Doors {
		t.Errorf("%d records came for %+v", records, stats)
	}
}
