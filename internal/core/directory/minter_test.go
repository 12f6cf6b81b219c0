package directory

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func paidFor(r *claim.Record, bits int) *claim.Record {
	salt := r.Beacon.Salt()
	salt.Dedicate(&r.Claim)
	copy(r.Beacon[4:], salt[:])
	return withWork(r, bits)
}

// The minter's blocks stand for 44,000, and the young claim for one under 15 minutes old.
func TestRekeysInTurnDoNotDelayTheRekeyOfAYoungClaim(t *testing.T) {
	long.Test(t)
	for name, pay := range map[string]func(*claim.Record) *claim.Record{
		"free": func(r *claim.Record) *claim.Record { return r },
		"paid": func(r *claim.Record) *claim.Record { return paidFor(r, leastClaimPrice) },
	} {
		t.Run(name, func(t *testing.T) {
			const blocks = 20_000
			m := newMesh(t, 1)
			line := m.line(2, filled(blocks))
			m.run(time.Minute)
			first := record(0, 2, 1, 0)
			line[0].Offer(first)
			m.within(5*time.Second, "the first rekey arrives", func() bool { return line[1].holds(first) })
			if price := line[1].ClaimPrice(); price != 0 {
				t.Error("before the flood the price is", price)
			}
			for _, r := range line {
				for r.take(&r.rations.of[newClaim].budget, changeRate) || r.take(&r.rations.of[paidClaim].budget, paidRate) {
					continue
				}
			}
			n := 0
			m.watch = func() {
				n++
				line[0].Offer(pay(record(1+n%(blocks-1), uint64(2+n/blocks), 1, 0)))
			}
			m.run(2 * time.Second)
			for version := range uint64(2) { // the second meets full rations
				rekey := paidFor(record(0, 3+version, 1, 0), line[1].ClaimPrice())
				line[0].Offer(rekey)
				t.Log(line[1].ClaimPrice(), "bits:", m.within(5*time.Second, "a later rekey arrives", func() bool { return line[1].holds(rekey) }))
				m.run(5 * time.Second)
			}
		})
	}
}

func TestWorkForOneClaimDoesNotCountForTheNext(t *testing.T) {
	paid, next := paidFor(record(0, 2, 1, 0), 8), record(0, 3, 1, 0)
	next.Beacon = paid.Beacon
	if one, other := NameOf(network, paid), NameOf(network, next); !one.dedicated() || one.work() < 8 || other.dedicated() {
		t.Errorf("their flags are %x and %x", one[nameFlags], other[nameFlags])
	}
}

func TestAMinterThatKeepsRekeyingDoesNotDelayAYoungClaim(t *testing.T) {
	long.Test(t)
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

func TestAMinterCannotGrowTheTableForGood(t *testing.T) {
	long.Test(t)
	m := newMesh(t, 1)
	line, n := m.line(2, filled(freeBlocks)), 0
	m.watch = func() {
		n++
		line[0].Offer(mint(n))
	}
	m.run(time.Minute)
	before := line[1].Len()
	m.run(time.Minute)
	var breach error
	if more := line[1].Len() - before; more > 0 {
		breach = fmt.Errorf("its second minute has added %d blocks", more)
	}
	knownbug.Expect(t, "minter-outspends-members", breach)
}
