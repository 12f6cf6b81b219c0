package directory

import (
	"bytes"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// halvesOf returns settled routers with 4.6 friends each, in two halves that share the links which it returns.
func halvesOf(m *mesh, routers int) (across []*link) {
	store := filled(2000)
	for range routers {
		m.add(store.Clone())
	}
	joined := map[[2]int]bool{}
	for i := 0; len(m.links) < routers*23/10; i++ {
		a, half := i%routers, routers/2
		b := a/half*half + (a+1+i/routers*m.rand.IntN(8))%half
		if i >= routers && i%40 == 0 {
			b = (a + half) % routers
		}
		if pair := [2]int{min(a, b), max(a, b)}; a != b && !joined[pair] {
			joined[pair] = true
			if l := m.join(m.routers[a], m.routers[b], time.Duration(1+m.rand.IntN(5))*step); a/half != b/half {
				across = append(across, l)
			}
		}
	}
	m.settle()
	return across
}

// A spread is what some new claims cost, as a multiple of one record for each router and one name on each link.
type spread struct {
	cost float64
	took time.Duration // from the last claim, or from the heal
}

// spreadClaims has 130 claims reach each router one by one, 400 ms apart, and then as many at once by a heal.
func spreadClaims(t testing.TB, routers int) (trickle, heal spread) {
	const claims = 130
	m := newMesh(t, 1)
	across := halvesOf(m, routers)
	fresh := func() *claim.Record {
		r := record(m.rand.Int(), 1, 1, 0)
		r.Masters = claim.Masters(bytes.Repeat([]byte{1}, claim.MastersSize))
		return r
	}
	offer := func(claims int, gap time.Duration) {
		for range claims {
			m.run(gap)
			m.routers[m.rand.IntN(routers)].Offer(fresh())
		}
		m.run(2 * step)
	}
	least := claims * (routers*len((&Message{Kind: KindPush, Record: fresh()}).Append(nil)) + len(m.links)*(headerSize+NameSize))
	measure := func(begin func()) (s spread) {
		for _, r := range m.routers {
			s.cost -= float64(r.Stats().SentBytes) / float64(least)
		}
		begin()
		s.took = m.settle()
		m.run(time.Second)
		for _, r := range m.routers {
			s.cost += float64(r.Stats().SentBytes) / float64(least)
		}
		return s
	}
	trickle = measure(func() { offer(claims, 400*time.Millisecond) })
	for _, l := range across {
		m.cut(l)
	}
	offer(2*claims, 20*time.Millisecond)
	m.run(20 * time.Second)
	return trickle, measure(func() {
		for _, l := range across {
			m.connect(l)
		}
	})
}

func TestARecordIsNotSentToAFriendWhoHasJustSentIt(t *testing.T) {
	m := newMesh(t, 1)
	r := m.add(filled(100))
	first, second := m.played(r), m.played(r)
	m.run(time.Second)
	copies := 0
	second.hear = func(message *Message) {
		if message.Kind == KindPush {
			copies++
		}
	}
	// Of four claims, each at another time in the tick, only one can leave before the second friend's copy comes.
	for i := range 4 {
		news := record(200+i, 1, 1, 0)
		m.say(first, Message{Kind: KindPush, Record: news})
		m.run(step)
		m.say(second, Message{Kind: KindPush, Record: news})
		m.run(time.Second)
	}
	if copies > 1 {
		t.Errorf("it has had %d of its own records back", copies)
	}
}

func BenchmarkSpreading(b *testing.B) {
	for b.Loop() {
		trickle, heal := spreadClaims(b, 200)
		b.ReportMetric(trickle.cost, "trickle/least")
		b.ReportMetric(trickle.took.Seconds(), "s-trickle")
		b.ReportMetric(heal.cost, "heal/least")
		b.ReportMetric(heal.took.Seconds(), "s-heal")
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkAnOldDisk reports how long a router that lacks 7% of 25,000 beacons needs to catch up beside an informed friend:
// alone, and if it also has a friend on an empty disk, which runs always or a tenth of the time.
func BenchmarkAnOldDisk(b *testing.B) {
	const blocks = 25_000
	for name, runsOneIn := range map[string]int{"alone": 0, "empty-friend": 1, "starved-empty-friend": 10} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m, present := newMesh(b, 1), filled(blocks)
				old := present.Clone()
				for i := range blocks * 7 / 100 {
					present.Preload(network, record(i, 1, 2, 0))
				}
				informed := m.line(2, present)
				r := m.add(old)
				m.join(r, informed[0], 2*step)
				if runsOneIn > 0 {
					empty := m.add(NewMemoryStore())
					m.join(empty, r, 2*step)
					m.join(empty, informed[1], 2*step)
					m.watch = func() { empty.paused = int(m.now/(10*step))%runsOneIn != 0 }
				}
				b.ReportMetric(m.within(time.Minute, "it catches up", r.CaughtUp).Seconds(), "s")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
