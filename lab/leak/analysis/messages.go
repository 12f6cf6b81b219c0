package analysis

import (
	"math/bits"
	"slices"
	"time"
)

// The features of a routing message, from those that promise to tell nothing to
// those that distance-vector routing cannot hide.
const (
	featureForm = iota
	featureSize
	featurePlace
	featureRhythm // how usual its moment within the tick is for that friend
	featureMetric
	featureOrder // among the observer's friends to offer the route
	featureCount
)

// FeatureSets names the classifiers. Each gives the features that it sees of a
// message, or none if it leaves the message out. Whoever is first to tell an
// observer sends more than those who come later, so form is compared among the first.
var FeatureSets = map[string]func(*Message) []int{
	"record-form":             func(m *Message) []int { return m.featuresIf(!m.Route && m.first(), featureMetric) },
	"record-form-order":       func(m *Message) []int { return m.featuresIf(!m.Route, featureCount) },
	"route-form":              func(m *Message) []int { return m.featuresIf(m.Route && m.first(), featureMetric) },
	"route-form-metric":       func(m *Message) []int { return m.featuresIf(m.Route && m.first(), featureOrder) },
	"route-form-metric-order": func(m *Message) []int { return m.featuresIf(m.Route, featureCount) },
}

func (m *Message) first() bool { return m.Features[featureOrder] == 0 }

func (m *Message) featuresIf(wanted bool, features int) []int {
	if !wanted {
		return nil
	}
	return m.Features[:features]
}

// Message is a friend's first news of a record, or its first offer of a route to a block's only herald.
type Message struct {
	Block, Friend int
	Route         bool
	Features      [featureCount]int
}

// Messages calls visit with every such message.
func (e *Evidence) Messages(visit func(Message)) {
	const slots = 5
	type link struct{ observer, friend int32 }
	slot := func(at time.Duration) int { return int((at%tick + tick) % tick * slots / tick) }
	rhythms := map[link]*[slots + 1]int{}
	for _, log := range e.logs {
		for _, u := range log.Updates {
			l := link{int32(log.Router), u.Friend}
			if rhythms[l] == nil {
				rhythms[l] = new([slots + 1]int)
			}
			rhythms[l][slot(u.At)]++
			rhythms[l][slots]++
		}
	}
	for block, s := range e.blocks {
		editions := slices.Clone(s.editions)
		if door := e.onlyHerald(s); door != nil {
			editions = append(editions, door.editions...)
		}
		for at, d := range editions {
			for i, h := range d.hearings {
				if h.first == nil || e.observer[h.friend] {
					continue
				}
				u, rhythm := h.first, rhythms[link{h.observer, h.friend}]
				visit(Message{block, int(h.friend), at >= len(s.editions), [featureCount]int{
					featureForm: int(u.Form), featureSize: int(u.Size), featurePlace: bits.Len16(u.Place),
					featureRhythm: 4 * rhythm[slot(u.At)] / rhythm[slots], featureMetric: int(u.Metric / 16), featureOrder: d.order(i),
				}})
			}
		}
	}
}

// order counts the friends that offered the route to the same observer earlier.
func (d *edition) order(i int) (earlier int) {
	h := d.hearings[i]
	for _, step := range []int{-1, 1} {
		for j := i + step; j >= 0 && j < len(d.hearings) && d.hearings[j].observer == h.observer; j += step {
			if other := d.hearings[j].first; other != nil && other.At < h.first.At {
				earlier++
			}
		}
	}
	return earlier
}
