// These tests show what visits give away: a reader's, an owner's and a follower's.
package visits_test

import (
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
)

func reading(s *study.Study) { s.Pages, s.Lured, s.Probes = 30, 60, 0 }

func TestReadersWithoutAnEntryAreNamed(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { reading(s); s.Options.Hiding.NoEntry = true })
	studytest.Finds(t, r.Readers, "friend-flows", "friend-alone", "friend-pooled")
	if share := r.Readers["site-opens"]; share.Low < 0.4 {
		t.Errorf("a site named only %v of its readers", share)
	}
}

func TestEntriesLeaveTheFirstHopAndThePageSize(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { reading(s); s.PageSizes, s.NoFiller = true, true })
	studytest.Finds(t, r.Readers, "friend-size", "site-volume", "site-padded", "friend-pooled")
	if share := r.Readers["friend-flows"]; share.Leaks() {
		t.Errorf("a friend named %v of the blocks read, and popularity %.2f%%", share, 100*share.Blind)
	}
	for name, share := range r.Readers {
		if strings.HasPrefix(name, "site-") && share.Low > 0.2 {
			t.Errorf("%s named %v, more than the observers' share", name, share)
		}
	}
}

func TestFirstVisitsThatStayAtHomeNameNobody(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.ClaimLate, s.OwnVisit, s.Probes, s.Options.Hiding.NoPad = true, true, 0, true
	})
	if share := r.Naming["flows-first-visit"].All; share.Value > 0 {
		t.Errorf("first visits named %v", share)
	}
}

func TestHoldersArePairedOnlyWhereBothCanBeNamed(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Followed, s.Probes, s.Each, s.Largest, s.Length, s.Options.Warm = 24, 0, 1, 1, 2*time.Minute, true
	})
	studytest.Finds(t, r.Pairing, "holders-told-one")
	for name, share := range r.Pairing {
		if named := r.Naming["traffic-padded"].TwoHolders; share.Value > named.Value {
			t.Errorf("%s is right for %v, and either holder is named for %v", name, share, named)
		}
	}
}
