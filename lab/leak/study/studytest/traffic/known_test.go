package traffic_test

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
)

func TestVisitingNamesNoOwner(t *testing.T) {
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Owners, s.Each, s.Largest = 60, 1, 1 })
	var breach error
	if share := r.Naming["traffic-volume"].All; share.Leaks() {
		breach = fmt.Errorf("observers who visit name %v of owners, against %.2f%% blind", share, 100*share.Blind)
	}
	knownbug.Expect(t, "visitors-name-an-owner", breach)
}
