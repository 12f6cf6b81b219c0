package home

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func TestTheLaterOfTwoHeirsWins(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(firstDay.AddDate(1, 0, 0)))
		for round := range 16 {
			o, b := holder(t, AsBefore)
			for range round % 3 {
				inTurn(t, o.Reclaim("essays", &claim.Claim{}, AsBefore))
			}
			earlier, later := heirOf(o, b, Mesh{}), heirOf(o, b, Mesh{})
			inTurn(t, earlier.Reclaim("essays", &b.Claim, AsBefore))
			inTurn(t, later.Reclaim("essays", &b.Claim, AsBefore))
			check(t, o.Reclaim("essays", &claim.Claim{}, AsBefore))
			if second := &later.State.Blocks[0].Claim; !second.Beats(&earlier.State.Blocks[0].Claim) || !b.Claim.Beats(second) {
				t.Fatal("a later rekey has lost in round", round)
			}
		}
	})
}

func TestRightClocksOrderTheClaimsAfterOneFromAClockThatWasAhead(t *testing.T) {
	key, today := BlockKey{Serial: 5}, firstDay.AddDate(1, 0, 0)
	ahead, _ := key.placeAfter(place{}, false, today.AddDate(1, 0, 0))
	unseen, _ := key.placeAfter(ahead, true, today.AddDate(0, 0, 1))
	for range 3 {
		unseen, _ = key.placeAfter(unseen, false, today.AddDate(0, 0, 1))
	}
	if later, _ := key.placeAfter(ahead, true, today.AddDate(0, 0, 1).Add(time.Minute)); !later.beats(unseen) {
		t.Error("the later rekey loses")
	}
}

func TestAClaimThatMustBeDatedAheadIsKnownAsSuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(firstDay.AddDate(1, 0, 0)))
		o, b := holder(t, AsBefore)
		key := must(o.Key("essays"))
		for _, step := range []struct{ clockAhead, lead time.Duration }{{0, 0}, {-time.Hour, time.Hour}, {0, time.Hour}} {
			o.ClockAhead = step.clockAhead
			check(t, o.Reclaim("essays", &claim.Claim{}, AsBefore))
			if lead := key.Lead(&b.Claim, time.Now()); lead.Round(time.Minute) != step.lead || (lead == 0) != (step.lead == 0) {
				t.Errorf("its lead is %v, and not %v", lead, step.lead)
			}
		}
	})
}

func TestTheClaimsOfOneRekeyDoNotShowItsTime(t *testing.T) {
	o, _ := holder(t, AsBefore)
	days := map[uint64]bool{}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		check(t, o.Mint(name, AsBefore))
		check(t, o.Reclaim(name, &claim.Claim{}, AsBefore))
		days[o.State.Block(name).Claim.Version()%(1<<generationBits)<<rankBits/ticksPerDay] = true
	}
	if len(days) < 6 { // among 16,384 days, two may well agree
		t.Error("they show the days", days)
	}
}

func TestRekeyBeatsClaimsThatNobodyNearHasSeen(t *testing.T) {
	key, today := BlockKey{Serial: 5}, firstDay.AddDate(1, 0, 0)
	first := place{version: firstVersion(key.Serial)}
	after := func(newest place, takeover bool, when time.Time) place {
		next, ok := key.placeAfter(newest, takeover, when)
		if !ok || !next.beats(newest) {
			t.Fatalf("at %v, %x is followed by %x", when, newest, next)
		}
		return next
	}
	unseen := func(rekeys int, when time.Time) (p place) {
		for p = first; rekeys > 0; rekeys-- {
			p = after(p, false, when)
		}
		return p
	}
	byOlderRelease := place{unlistedBit | key.Serial<<generationBits + 365<<8 + 200, math.MaxUint8}
	if !after(first, false, today).beats(unseen(200, today.Add(-5*time.Minute))) || !after(first, false, today.Add(TickLength)).beats(after(first, true, today)) ||
		!after(first, false, today).beats(byOlderRelease) {
		t.Error("an unseen claim wins")
	}
	for _, clock := range []time.Time{{}, time.Unix(0, 0), today, today.AddDate(5000, 0, 0)} {
		for _, newest := range []place{first, byOlderRelease, unseen(1, today), unseen(1, today.AddDate(5000, 0, 0))} {
			if p := after(newest, true, clock); p.version&unlistedBit == 0 || serialIn(p.version) != key.Serial {
				t.Errorf("at %v the version is %x", clock, p.version)
			}
		}
	}
	if after(place{version: math.MaxUint64 - 1}, true, today).version != math.MaxUint64 {
		t.Error("the version wraps round")
	}
}

// BenchmarkRekey is the cost of signing a block's next claim, once its links have been replaced.
func BenchmarkRekey(b *testing.B) {
	o := Owner{Network: network, State: &State{}, Ring: &Keyring{}, Claimed: func(claim.Address) bool { return false }}
	check(b, o.Mint("essays", AsBefore))
	check(b, o.Renew("essays", &claim.Claim{}, AsBefore))
	for b.Loop() {
		check(b, o.Reclaim("essays", &claim.Claim{}, AsBefore))
	}
}
