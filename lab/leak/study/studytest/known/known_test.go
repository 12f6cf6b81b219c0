// These studies show leaks that are still open.
package known_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
)

// aboveBlind returns an error if an analysis is clearly right more often than a guess without evidence.
func aboveBlind(share *leak.Share) error {
	if share.Leaks() {
		return fmt.Errorf("the observers were right for %v, against %.2f%% blind", share, 100*share.Blind)
	}
	return nil
}

func TestAFriendCannotTellAPageByItsSize(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Pages, s.PageSizes, s.Probes, s.Owners = 300, true, 0, 125 })
	knownbug.Expect(t, "friend-knows-a-page-by-its-size", aboveBlind(r.Readers["friend-size"]))
}

func TestAFollowersVisitsNameNoHolderOfAnUnlistedBlock(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Followed, s.Probes, s.Each, s.Largest, s.Length = 24, 0, 1, 1, time.Minute
		s.Options.Warm, s.Options.Public = true, false
	})
	best := &leak.Share{}
	for _, n := range r.Naming {
		if n.TwoHolders != nil && n.TwoHolders.Low > best.Low {
			best = n.TwoHolders
		}
	}
	knownbug.Expect(t, "followers-visits-name-a-holder", aboveBlind(best))
}

func TestSignpostsNameNoFollower(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) {
		s.Followed, s.Unmet, s.Probes, s.Each, s.Largest = 1, true, 0, 1, 1
		s.Length, s.Uptime, s.Downtime = 20*time.Minute, 20*time.Minute, 40*time.Second
		s.Options.Hiding.Keepalive = time.Hour
		s.Options.Warm, s.Options.Public = true, false
	})
	knownbug.Expect(t, "floors-show-a-followers-absences", aboveBlind(r.Signposts))
}
