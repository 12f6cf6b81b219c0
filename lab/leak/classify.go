package leak

import (
	"math"
	"slices"

	"lanternwick.org/wick/lab/leak/analysis"
)

// One relayed message in relaySample is kept, since they outnumber the others a thousandfold.
const relaySample = 16

type example struct {
	features []int
	sender   int
	holds    bool
}

// classify asks whether one routing message shows that its sender holds the block.
func (t *truth) classify(e *analysis.Evidence) map[string][]scored {
	examples, relayed := map[string][]example{}, 0
	e.Messages(func(m analysis.Message) {
		holds := slices.Contains(t.holders[m.Block], m.Friend)
		if relayed++; holds || relayed%relaySample == 0 {
			kept := m
			for name, see := range analysis.FeatureSets {
				if features := see(&kept); features != nil {
					examples[name] = append(examples[name], example{features, m.Friend, holds})
				}
			}
		}
	})
	return mapValues(examples, crossValidate)
}

// crossValidate scores each half of the senders with a classifier trained on
// the other half, as observers could train one in a mesh of their own.
func crossValidate(examples []example) (cases []scored) {
	halves := [2]bayes{newBayes(), newBayes()}
	for _, x := range examples {
		halves[x.sender%2].learn(x)
	}
	for _, x := range examples {
		cases = append(cases, scored{x.sender, halves[1-x.sender%2].logOdds(x.features), x.holds})
	}
	return cases
}

// bayes is a naive Bayes classifier. Its maps are indexed by whether the sender holds the block.
type bayes struct {
	counts map[bool]map[featureValue]float64
	totals map[bool]float64
}

type featureValue struct{ feature, value int }

func newBayes() bayes {
	return bayes{map[bool]map[featureValue]float64{true: {}, false: {}}, map[bool]float64{}}
}

func (b bayes) learn(x example) {
	b.totals[x.holds]++
	for feature, value := range x.features {
		b.counts[x.holds][featureValue{feature, value}]++
	}
}

func (b bayes) logOdds(features []int) (sum float64) {
	// Rare values lean on their rate among relays, so that they count for little.
	const prior = 10
	for feature, value := range features {
		v := featureValue{feature, value}
		amongRelays := (b.counts[false][v] + 1) / (b.totals[false] + 1)
		sum += math.Log((b.counts[true][v] + prior*amongRelays) / (b.totals[true] + prior) / amongRelays)
	}
	return sum
}
