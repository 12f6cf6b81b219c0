package leak

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// z is the normal quantile of a two-sided 95% interval.
const z = 1.96

// Share is how often a guess was right.
type Share struct {
	Of    int     `json:"of"` // blocks
	Value float64 `json:"value"`
	// Low and High are a 95% interval that allows for one holder's blocks being named together.
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
	Blind float64 `json:"blind"` // what a guess without evidence would get
}

// Leaks reports whether the guesses were surely better than blind ones.
func (s Share) Leaks() bool { return s.Low > s.Blind }

func (s Share) String() string {
	return fmt.Sprintf("%.2f%% (%.2f to %.2f)", 100*s.Value, 100*s.Low, 100*s.High)
}

// trial is one guess.
type trial struct {
	cluster int // trials on one holder go together
	hit     bool
	blind   float64
}

// shareOf returns a Wilson interval, with the sample shrunk by the measured
// effect of clustering by holder. It is nil without trials.
func shareOf(trials []trial) *Share {
	if len(trials) == 0 {
		return nil
	}
	n, hits, blind := float64(len(trials)), 0.0, 0.0
	clusters := make([][2]float64, slices.MaxFunc(trials, func(a, b trial) int { return a.cluster - b.cluster }).cluster+1)
	for _, t := range trials {
		blind += t.blind
		clusters[t.cluster][0]++
		if t.hit {
			hits++
			clusters[t.cluster][1]++
		}
	}
	p, effective := hits/n, n
	if 0 < p && p < 1 {
		variance := 0.0
		for _, c := range clusters {
			excess := (c[1] - p*c[0]) / n
			variance += excess * excess
		}
		effective = min(n, p*(1-p)/variance)
	}
	centre := (p + z*z/(2*effective)) / (1 + z*z/effective)
	half := z * math.Sqrt(p*(1-p)/effective+z*z/(4*effective*effective)) / (1 + z*z/effective)
	return &Share{Of: len(trials), Value: p, Low: max(0, centre-half), High: min(1, centre+half), Blind: blind / n}
}

// Separation is the chance that a score ranks a random positive case above a
// random negative one: the area under the ROC curve. Chance is 0.5.
type Separation struct {
	Positives int     `json:"positives"` // independent ones
	Value     float64 `json:"value"`
	Low       float64 `json:"low"`
	High      float64 `json:"high"`
}

// Leaks reports whether the score surely tells the cases apart.
func (s Separation) Leaks() bool { return s.Low > 0.5 }

func (s Separation) String() string {
	return fmt.Sprintf("%.2f (%.2f to %.2f)", s.Value, s.Low, s.High)
}

type scored struct {
	cluster  int
	score    float64
	positive bool
}

// separationOf counts the cases about one router as one, and uses Hanley and
// McNeil's standard error. It is nil unless there are cases of both kinds.
func separationOf(cases []scored) *Separation {
	slices.SortFunc(cases, func(a, b scored) int { return cmp.Compare(a.score, b.score) })
	var positives, negatives, wins float64
	routers := map[bool]map[int]bool{true: {}, false: {}}
	for len(cases) > 0 {
		var tiedPositives, tiedNegatives float64
		for score := cases[0].score; len(cases) > 0 && cases[0].score == score; cases = cases[1:] {
			if routers[cases[0].positive][cases[0].cluster] = true; cases[0].positive {
				tiedPositives++
			} else {
				tiedNegatives++
			}
		}
		wins += tiedPositives * (negatives + tiedNegatives/2)
		positives, negatives = positives+tiedPositives, negatives+tiedNegatives
	}
	if positives == 0 || negatives == 0 {
		return nil
	}
	a, p, n := wins/positives/negatives, float64(len(routers[true])), float64(len(routers[false]))
	half := z * math.Sqrt((a*(1-a)+(p-1)*(a/(2-a)-a*a)+(n-1)*(2*a*a/(1+a)-a*a))/(p*n))
	return &Separation{Positives: int(p), Value: a, Low: max(0, a-half), High: min(1, a+half)}
}
