package directory

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// storm plays random offers, kills, cuts, pauses and disks that stall, go back or
// empty. It returns what broke, judged by a map of each router's best records.
func storm(t *testing.T, seed uint64, plant func(*router)) (broken []string) {
	m := newMesh(t, seed)
	blocks := []int{3, 40, 600}[seed%3]
	start := filled(m.rand.IntN(blocks))
	for i := range 2 + m.rand.IntN(6) {
		r := m.add(start.Clone())
		for range min(i, 1+m.rand.IntN(2)) {
			m.join(r, m.routers[m.rand.IntN(i)], time.Duration(1+m.rand.IntN(80))*time.Millisecond)
		}
	}
	fail := func(format string, args ...any) { broken = append(broken, fmt.Sprintf(format, args...)) }

	var offered []*claim.Record
	// Claims that were ever on a router's disk, which only the test takes back.
	stored := map[*router]map[claim.Claim]bool{}
	for _, r := range m.routers {
		stored[r] = map[claim.Claim]bool{}
	}
	m.watch = func() {
		for _, r := range m.routers {
			for _, w := range offered[max(0, len(offered)-3):] {
				if e, _ := r.store.durable.find(blockOf(w)); e.name.compareClaim(new(NameOf(network, w))) >= 0 {
					stored[r][w.Claim] = true
				}
			}
		}
	}
	checkSaved := func(r *router, w *claim.Record) {
		for _, e := range r.ends {
			if stored[e.other.router][w.Claim] {
				return
			}
		}
		if r.Saved(blockOf(w), &w.Claim) {
			fail("a claim is called saved that no friend has stored")
		}
	}

	for range 60 {
		r, l := m.routers[m.rand.IntN(len(m.routers))], m.links[m.rand.IntN(len(m.links))]
		switch action := m.rand.IntN(12); {
		case r.Directory == nil:
			r.store = []*MemoryStore{r.store, r.store, start.Clone(), NewMemoryStore()}[m.rand.IntN(4)]
			m.start(r)
			plant(r)
		case action < 4:
			for range 1 + m.rand.IntN(2)*m.rand.IntN(150) {
				w := record(m.rand.IntN(blocks), 2+m.rand.Uint64N(3), m.rand.Uint32N(3), byte(m.rand.IntN(16)))
				offered = append(offered, w)
				r.Offer(w)
			}
		case action == 4:
			m.kill(r)
		case action == 5:
			m.cut(l)
		case action == 6:
			r.store.Stalled = !r.store.Stalled
		case action == 7:
			r.paused = !r.paused
		default:
			for _, e := range r.ends {
				m.connect(e.link)
			}
		}
		m.run(time.Duration(m.rand.IntN(600)) * time.Millisecond)
		for _, r := range m.routers {
			if last := len(offered) - 1; r.Directory != nil && last >= 0 && !duplicated(offered, last) {
				checkSaved(r, offered[last])
			}
		}
	}

	m.watch = nil
	best := map[claim.Address]*claim.Record{}
	for _, r := range m.routers {
		if r.store.Stalled, r.paused = false, false; r.Directory == nil {
			m.start(r)
		}
		for _, block := range r.Blocks() {
			e, _ := r.index.find(block)
			held := r.unwritten[block]
			if held == nil {
				held = r.store.durable.pool.Record(e.place)
			}
			if best[block] == nil || held.Beats(best[block]) {
				best[block] = held
			}
		}
	}
	for _, l := range m.links {
		m.connect(l)
	}
	if m.until(time.Minute, m.settled); !m.settled() {
		return append(broken, "routers do not agree")
	}
	m.run(3 * time.Second)
	for block := range best {
		for _, r := range m.routers {
			r.Get(block)
		}
		m.run(step)
		for _, r := range m.routers {
			if got, ok := r.Get(block); !ok || best[block].Beats(got) || !r.Saved(block, &got.Claim) {
				return append(broken, fmt.Sprint("a record is lost or unsaved; known: ", ok))
			}
		}
	}
	for _, r := range m.routers {
		if s := r.Stats(); s.Pending+s.Waiting+len(r.offers)+len(r.news.queue)+len(r.saving.unsaved) > 0 {
			fail("work is left over: %+v", s)
		}
	}
	return broken
}

func duplicated(offered []*claim.Record, i int) bool {
	for _, earlier := range offered[:i] {
		if earlier.Claim == offered[i].Claim {
			return true
		}
	}
	return false
}

func TestRoutersAgreeOnTheBestRecordsAfterAnyStorm(t *testing.T) {
	long.Test(t)
	for seed := range uint64(60) {
		if broken := storm(t, seed, func(*router) {}); broken != nil {
			t.Errorf("seed %d: %v", seed, broken)
		}
	}
}

func TestTheStormCatchesAFalseSaved(t *testing.T) {
	long.Test(t)
	for seed := range uint64(60) {
		if storm(t, seed, func(r *router) { r.saving.vetted = true }) != nil {
			return
		}
	}
	t.Error("a router that takes all it loads for saved went unnoticed")
}
