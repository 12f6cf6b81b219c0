package directory

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// The minter's blocks stand for 44,000, and the young claim for one under 15 minutes old.
func TestRekeysInTurnDoNotDelayTheRekeyOfAYoungClaim(t *testing.T) {
	const blocks = 20_000
	m := newMesh(t, 1)
	line := m.line(2, filled(blocks))
	m.run(time.Minute)
	first, second := record(0, 2, 1, 0), record(0, 3, 1, 0)
	line[0].Offer(first)
	m.within(5*time.Second, "the first rekey arrives", func() bool { return line[1].holds(first) })
	for _, r := range line {
		for r.take(&r.rations.of[newClaim].budget, changeRate) {
			continue
		}
	}
	n := 0
	m.watch = func() {
		n++
		line[0].Offer(record(1+n%(blocks-1), uint64(2+n/blocks), 1, 0))
	}
	m.run(2 * time.Second)
	for range 30 {
		line[0].Offer(second)
		m.run(time.Second)
	}
	var breach error
	if !line[1].holds(second) {
		breach = errors.New("the second rekey has not arrived after 30 s")
	}
	knownbug.Expect(t, "minter-delays-rekeys", breach)
}

func TestAMinterThatKeepsRekeyingDoesNotDelayAYoungClaim(t *testing.T) {
	const blocks = 3000
	m := newMesh(t, 1)
	line := m.line(2, filled(blocks))
	m.run(time.Minute)
	for _, r := range line {
		for r.take(&r.rations.of[newClaim].budget, changeRate) {
			continue
		}
	}
	n := 0
	m.watch = func() {
		n++
		line[0].Offer(record(1+n%(blocks-1), uint64(2+n/blocks), 1, 0))
	}
	m.run(3 * time.Minute)
	for version := range uint64(2) {
		rekey := record(0, 2+version, 1, 0)
		began := m.now
		for !line[1].holds(rekey) && m.now-began < 2*time.Minute {
			line[0].Offer(rekey)
			m.run(time.Second)
		}
		if took := m.now - began; took > 10*time.Second {
			t.Errorf("rekey %d took %v", version+1, took)
		} else {
			t.Logf("rekey %d took %v", version+1, took)
		}
	}
}
