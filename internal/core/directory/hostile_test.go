package directory

import (
	"runtime"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func withWork(r *claim.Record, bits int) *claim.Record {
	salt := r.Beacon.Salt()
	salt.Grind(blockOf(r), bits, 1<<40)
	copy(r.Beacon[4:], salt[:])
	return r
}

func TestALiarHoldsUpARecordOnlyBriefly(t *testing.T) {
	rekey := record(1, 2, 1, 0)
	for name, answer := range map[string][]Message{
		"withheld": nil,
		"forged":   {{Kind: KindAnswer, Record: forged(record(1, 9, 1, 0))}},
		"older":    {{Kind: KindAnswer, Record: record(1, 0, 1, 0)}},
		"another":  {{Kind: KindAnswer, Record: record(2, 1, 1, 0)}},
	} {
		m := newMesh(t, 1)
		r := m.add(filled(100))
		liar, honest := m.played(r), m.played(r)
		m.run(time.Second)
		liar.hear = func(message *Message) {
			if message.Kind == KindPull {
				m.say(liar, answer...)
			}
		}
		honest.hear = func(message *Message) {
			if message.Kind == KindPull {
				m.say(honest, Message{Kind: KindAnswer, Record: rekey})
			}
		}
		m.say(liar, Message{Kind: KindNews, Name: NameOf(network, record(1, 9, 1, 0))})
		m.say(honest, Message{Kind: KindNews, Name: NameOf(network, rekey)})
		m.within(pullPatience+100*time.Millisecond, name, func() bool { return r.holds(rekey) })
	}
}

// flood has a friend of line[0] and a guest at each other door bring in made records as fast as they are taken.
func flood(m *mesh, line []*router, perStep int, made func(n int) *claim.Record) {
	e, n := m.played(line[0]), 0
	m.watch = func() {
		for range perStep {
			m.say(e, Message{Kind: KindPush, Record: made(n)})
			line[n/2%(len(line)-1)].Offer(made(n + 1))
			n += 2
		}
	}
}

// honestChangesGetThrough times a new block, a rekey and a new beacon from the flooded end of a line to the other.
func honestChangesGetThrough(m *mesh, line []*router) (slowest time.Duration) {
	m.Helper()
	first, last := line[0], line[len(line)-1]
	for _, w := range []*claim.Record{withWork(record(-1, 1, 1, 0), last.Price()), record(1, 2, 1, 0), record(2, 1, 2, 0)} {
		slowest = max(slowest, m.within(5*time.Second, "an honest change is saved", func() bool {
			if m.now%(250*time.Millisecond) == 0 {
				first.Offer(w)
			}
			return last.holds(w) && last.Saved(blockOf(w), &w.Claim)
		}))
	}
	return slowest
}

func mint(n int) *claim.Record { return record(1_000_000+n, 1, 1, 0) }

func TestMintingIsRationedAndRoutersAgreeAfterwards(t *testing.T) {
	long.Test(t)
	m := newMesh(t, 1)
	line := m.line(4, filled(25_000))
	if line[0].Price() != 0 {
		t.Error("blocks have a price at 25,000")
	}
	flood(m, line, 4, mint)
	m.run(time.Minute)
	t.Log("the slowest honest change took", honestChangesGetThrough(m, line))
	for _, r := range line {
		if s := r.Stats(); s.Blocks > freeBlocks+blockRate.burst+700 || s.Waiting > maxWaiting {
			t.Errorf("%+v", s)
		}
	}
	m.watch = nil
	m.within(20*time.Minute, "routers agree", func() bool { return m.settled() && line[0].Stats().Waiting == 0 })
	late := m.add(NewMemoryStore())
	m.join(late, line[3], step)
	if m.within(time.Minute, "an empty disk catches up", late.CaughtUp); late.Len() < line[3].Len()-100 {
		t.Error("it caught up with", late.Len(), "blocks of", line[3].Len())
	}
}

func TestThePriceOutbidsAMinterWhoWorks(t *testing.T) {
	long.Test(t)
	m := newMesh(t, 1)
	line := m.line(3, filled(freeBlocks))
	for _, r := range line {
		for r.take(&r.rations.of[newBlock].budget, blockRate) {
			continue
		}
	}
	n := 0
	m.watch = func() {
		if n++; n%10 == 0 { // twice the ration
			line[0].Offer(withWork(mint(n), leastPrice))
		}
	}
	m.run(8 * time.Second)
	if price := line[2].Price(); price <= leastPrice || price > leastPrice+3 {
		t.Error("the price is", price)
	}
	honestChangesGetThrough(m, line)
	m.watch = nil
	if m.run(time.Minute); line[2].Price() != leastPrice {
		t.Error("the price stays at", line[2].Price())
	}
}

func TestRestlessBlocksDelayNoOthers(t *testing.T) {
	long.Test(t)
	for name, made := range map[string]func(int) *claim.Record{
		"claims":    func(n int) *claim.Record { return record(1_000_000+n%5000, uint64(n), 1, 0) },
		"beacons":   func(n int) *claim.Record { return record(1_000_000+n%5000, 1, uint32(n), 0) },
		"forgeries": func(n int) *claim.Record { return forged(record(n%100, uint64(n), 1, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1)
			line := m.line(3, filled(100))
			flood(m, line, 4, made)
			m.run(50 * time.Second)
			before := line[2].Stats().Verified
			m.run(10 * time.Second)
			if perSecond := (line[2].Stats().Verified - before) / 10; perSecond > 100 {
				t.Error("a bystander verifies", perSecond, "records a second")
			}
			t.Log("the slowest honest change took", honestChangesGetThrough(m, line))
		})
	}
}

// slowly is a verifier on a host where each check takes 2 ms.
type slowly struct {
	trusting
	m *mesh
}

func (s slowly) Signed(claim.Network, *claim.Record) bool {
	s.m.now += 2 * time.Millisecond
	return true
}

func TestASlowHostGivesAFloodOnlyPartOfItsTime(t *testing.T) {
	m := newMesh(t, 1)
	line := m.line(2, filled(100))
	line[0].config.Verifier = slowly{m: m}
	flood(m, line, 10, mint)
	m.run(10 * time.Second)
	if busy := time.Duration(line[0].Stats().Verified) * 2 * time.Millisecond; busy < time.Second || busy > 4*time.Second {
		t.Error("of 10 s, verifying took", busy)
	}
}

func TestAddressesGroundIntoOneRangeCostNoMore(t *testing.T) {
	long.Test(t)
	m := newMesh(t, 1)
	store := NewMemoryStore()
	var crowd []*claim.Record
	for i := 0; len(crowd) < 2000; i++ {
		if r := record(i, 1, 1, 0); blockOf(r)[0] == 0 {
			crowd = append(crowd, r)
		}
	}
	store.Preload(network, crowd[1:]...)
	r := m.add(store.Clone())
	store.Preload(network, crowd[0])
	m.join(r, m.add(store), step)
	if m.settle(); r.Stats().ReceivedBytes > 8000 {
		t.Errorf("%+v", r.Stats())
	}
}

// FuzzReceive checks that nothing a friend says takes a block from us, or keeps us from the others' news.
func FuzzReceive(f *testing.F) {
	news := record(1, 3, 1, 0)
	var all []byte
	for kind := range KindMissing + 2 {
		m := Message{Kind: kind, Level: 3, Block: blockOf(news), Name: NameOf(network, news), Record: news, Range: Range{}.Part(3)}
		all = m.Append(all)
		f.Add(m.Append(nil), all)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		m := newMesh(t, 1)
		r := m.add(filled(40))
		m.join(r, m.add(filled(40)), step)
		e := m.played(r)
		e.hear = nil
		for _, batch := range [][]byte{first, second} {
			m.run(20 * time.Millisecond)
			e.other.incoming = append(e.other.incoming, payload{m.now, batch})
		}
		rekey := record(1, 2, 1, 0)
		m.routers[1].Offer(rekey)
		m.run(pullPatience + time.Second)
		if r.Len() < 40 || !r.Outranks(blockOf(rekey), &record(1, 1, 1, 0).Claim) || r.Digest() != m.routers[1].Digest() {
			t.Errorf("%+v", r.Stats())
		}
	})
}

func heapMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

func indexMiB(r *router) float64 {
	before := heapMiB()
	var x Index
	for name := range r.index.root.names {
		x.put(entry{name: *name})
	}
	defer runtime.KeepAlive([]any{&x, r})
	return heapMiB() - before
}

// BenchmarkAnHourOfMinting floods 1,600 new blocks a second into a line of four routers that hold 25,000.
func BenchmarkAnHourOfMinting(b *testing.B) {
	for b.Loop() {
		m := newMesh(b, 1)
		line := m.line(4, filled(25_000))
		b.ReportMetric(indexMiB(line[3]), "index-MiB-before")
		flood(m, line, 4, mint)
		m.run(time.Hour)
		b.ReportMetric(honestChangesGetThrough(m, line).Seconds(), "s-to-save")
		b.ReportMetric(float64(line[3].Len()), "blocks")
		b.ReportMetric(float64(line[3].Stats().ReceivedBytes)/3600, "B/s")
		b.ReportMetric(indexMiB(line[3]), "index-MiB-after")
	}
}
