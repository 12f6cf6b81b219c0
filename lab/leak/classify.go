package leak

import (
	"math"
	"slices"

	"lanternwick.org/wick/lab/leak/analysis"
)

// relaySample is the share of relayed messages kept, since they outnumber the others a thousandfold.
const relaySample = 16

// classify asks whether one routing message shows that its sender holds the
// block. A naive Bayes classifier learns from half of the holders, as observers
// could in a mesh of their own, and is tested on the rest.
func (t *truth) classify(e *analysis.Evidence) map[string][]scored {
	type example struct {
		analysis.Message
		holds bool
	}
	var train, test []example
	relayed := 0
	e.Messages(func(m analysis.Message) {
		x := example{m, slices.Contains(t.holders[m.Block], m.Friend)}
		if relayed++; !x.holds && relayed%relaySample != 0 {
			return
		}
		if m.Friend%2 == 0 {
			train = append(train, x)
		} else {
			test = append(test, x)
		}
	})

	type value struct{ feature, value int }
	counts, totals := map[bool]map[value]float64{true: {}, false: {}}, map[bool]float64{}
	for _, x := range train {
		totals[x.holds]++
		for feature, v := range x.Features {
			counts[x.holds][value{feature, v}]++
		}
	}
	// Rare values lean on their overall rate, so that they count for little.
	logOdds := func(v value) float64 {
		const prior = 10
		overall := (counts[false][v] + 1) / (totals[false] + 1)
		return math.Log((counts[true][v] + prior*overall) / (totals[true] + prior) / overall)
	}

	results := map[string][]scored{}
	for name, features := range analysis.FeatureSets {
		cases := make([]scored, len(test))
		for i, x := range test {
			cases[i] = scored{cluster: t.firstCluster + x.Friend, positive: x.holds}
			for feature, v := range x.Features[:features] {
				cases[i].score += logOdds(value{feature, v})
			}
		}
		results[name] = cases
	}
	return results
}
