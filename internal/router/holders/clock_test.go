package holders

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
)

func TestAMissedChangeIsSurelyDatedOnlyByAClockThatWasCompared(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			second.miss(first, "later")
			then := time.Now()
			time.Sleep(time.Minute)
			if restarted { // its clock may have been set meanwhile
				first.stop()
				first.start()
			}
			second.start().serves("later")
			recalled := must(mirror.Recall(first.alive, first.Sources(mainPort)[0], "", then, first.ClockOffset()))
			if past := mirror.PastAt([]mirror.Recollection{recalled}, then); len(past.Unsure) > 0 != restarted {
				t.Errorf("with a restart (%v), the past is %+v", restarted, past)
			}
		})
	}
}
