package leak

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/lab/leak/analysis"
)

// signposts scores the guesses at each block's follower, from the times at which its signpost is posted.
// The simulator has no folders, so those are modelled: the site changes once in each of the follower's absences.
func (t *truth) signposts(e *analysis.Evidence, outages [][]analysis.Span) (trials []trial) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, h := range t.holders {
		if len(h) != 2 || t.colludes[h[1]] {
			continue
		}
		var posted []time.Duration
		for _, away := range outages[h[1]] {
			missed := away.From - replica.PingEvery + replica.Overdue + replica.LeftAfter // its last message came a little before it left
			at := max(missed, away.From+time.Duration(random.Float64()*float64(away.To-away.From)))
			if at < away.To && !analysis.Covers(outages[h[0]], at) {
				posted = append(posted, at)
			}
		}
		trials = append(trials, trial{h[1], e.AwayAt(posted) == h[1], 1 / float64(t.friends+t.strangers)})
	}
	return trials
}
