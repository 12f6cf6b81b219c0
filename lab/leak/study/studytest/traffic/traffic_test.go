// These tests show that the analyses of traffic find leaks.
package traffic_test

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
)

func TestHeraldsNameOwnersWithOneLeg(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 1, func(s *study.Study) { s.OpenDoors = true })
	studytest.NamesAtLeast(t, r, 0.1, "flows-herald")
	studytest.Finds(t, r.Owning, "traffic-volume")
}

func TestGuardsNameOwnersWhenObserversRunMostDoors(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.OpenDoors, s.Probes, s.Largest = true, 0, 2
		s.Options.Hiding = node.Policy{DoorShare: 0.01, MinDoors: 1, SelfTest: -1}
	})
	studytest.NamesAtLeast(t, r, 0.05, "flows-guard")
}

func TestHeraldsFindOwnersThatHaveAGuardToThemselves(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Shares, s.Owners, s.Probes, s.Options.Hiding.DoorShare = []float64{0.3}, studytest.Routers, 0, 1
	})
	studytest.NamesAtLeast(t, r, 0, "flows-chain")
}

func TestClocksNameOwnersThatDoNotPad(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Owners, s.Options.Hiding.NoPad, s.Options.Hiding.Wait = studytest.Routers, true, -1
		s.Options.Hiding.DoorShare, s.Options.Hiding.MinDoors = 0.1, 1 // with more doors, guards are too near for a clock to add much
	})
	studytest.NamesAtLeast(t, r, r.Naming["traffic-volume"].All.High, "traffic-reply", "traffic-handshake")
}

func TestOwnersThatDoNotPadShowWhatTheyRead(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Pages, s.Probes, s.OpenDoors = 30, 0, true
		s.Options.Hiding = node.Policy{DoorShare: 0.01, MinDoors: 1, SelfTest: -1, NoPad: true}
	})
	if share := r.Readers["owner-reads"]; share.Low < 0.01 {
		t.Errorf("observers that run most doors told what only %v of owners read", share)
	}
}

func TestFirstVisitsNameOwnersThatDoNotPad(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.OwnVisit, s.Probes, s.Options.Hiding.NoPad = true, true, 0, true
		s.Options.Hiding.NoHome = true
	})
	studytest.NamesAtLeast(t, r, 0.03, "flows-first-visit")
}

func TestTwoSitesRecogniseAReader(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Owners, s.Probes, s.Paired = 2, 0, 110 })
	if entry, timed := r.Readers["pair-entry"], r.Readers["pair-timed"]; entry.Value < 0.25 || timed.Value <= entry.Value {
		t.Errorf("the entry picks %v, and with the round trip %v", entry, timed)
	}
	var breach error
	if timed := r.Readers["pair-timed"]; timed.Leaks() {
		breach = fmt.Errorf("two sites pick the same reader for %v", timed)
	}
	knownbug.Expect(t, "sites-recognise-a-reader", breach)
}

func TestCrowdedOwnersAreScoredAsBusyAndTheirGuardsAreFound(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Owners, s.Each, s.Largest, s.Flood = 24, 1, 1, 32 })
	busy, all := r.Naming["traffic-guards"].Busy, r.Naming["traffic-guards"].All
	if busy == nil || busy.Of == all.Of || r.NamedBusy()["traffic-guards"] != busy.Value {
		t.Errorf("of %d owners with all kinds of line, the busy ones are %+v", all.Of, busy)
	}
	studytest.NamesAtLeast(t, r, 0.1, "traffic-guards")
}

func TestTheWidthOfALegNamesMoreOwners(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Owners, s.Coalitions, s.Probes, s.ClaimLate = studytest.Routers, 4, 4, true
		s.Options.Hiding.DoorShare, s.Options.Hiding.MinDoors = 0.1, 1
	})
	studytest.NamesAtLeast(t, r, 1.05*r.Naming["traffic-padded"].All.Value, "traffic-width")
	studytest.NamesAtLeast(t, r, 1.1*r.Naming["traffic-width"].All.Value, "traffic-full-line")
}
