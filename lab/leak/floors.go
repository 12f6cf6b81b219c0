package leak

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/lab/leak/analysis"
)

// floorAfter is how long a follower must be silent before its first holder tells the mesh that it has missed a change.
const floorAfter = 10 * time.Second

// floors scores the guesses at each block's follower, from the times at which its folder's floor is raised.
// The simulator has no folders, so those are modelled: the site changes once in each of the follower's absences.
func (t *truth) floors(e *analysis.Evidence, outages [][]analysis.Span) (trials []trial) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, h := range t.holders {
		if len(h) != 2 || t.colludes[h[1]] {
			continue
		}
		var raised []time.Duration
		for _, away := range outages[h[1]] {
			at := max(away.From+floorAfter, away.From+time.Duration(random.Float64()*float64(away.To-away.From)))
			if at < away.To && !analysis.Covers(outages[h[0]], at) {
				raised = append(raised, at)
			}
		}
		trials = append(trials, trial{h[1], e.AwayAt(raised) == h[1], 1 / float64(t.friends+t.strangers)})
	}
	return trials
}
