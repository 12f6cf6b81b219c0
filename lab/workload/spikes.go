package workload

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"
)

// Spikes makes some links hold all their packets now and then, as Wi-Fi, a cable modem or a busy
// virtual machine does.
type Spikes struct {
	Percent  int    `json:"percent"` // of the links
	Every    Millis `json:"every_ms"`
	Shortest Millis `json:"shortest_ms"`
	Longest  Millis `json:"longest_ms"`
}

// spikeTail is the index of the Pareto distribution of a spike's length: most are short, and one in
// thirty is fifteen times the shortest.
const spikeTail = 1.3

// UnmarshalJSON refuses unknown and missing keys.
func (s *Spikes) UnmarshalJSON(data []byte) error {
	return unmarshalObject(data, map[string]any{"percent": &s.Percent, "every_ms": &s.Every, "shortest_ms": &s.Shortest, "longest_ms": &s.Longest})
}

func (w *Workload) validateSpikes() error {
	if s := w.Spikes; s != nil && (!within(s.Percent, 0, 100) || !within(s.Every, 1, maxMillis) || !within(s.Shortest, 1, s.Longest) || s.Longest > maxMillis) {
		return errors.New("spikes need a percentage of links from 0 to 100, and times from 1 ms to a week, with the shortest no longer than the longest")
	}
	return nil
}

// Holds is the series of one link's spikes. Both of its directions have the same.
type Holds struct {
	spikes       Spikes
	random       *rand.Rand
	begins, ends time.Duration
}

// Holds returns a link's spikes, or nil if it has none. They depend only on the arguments.
func (w *Workload) Holds(seed uint64, link int) *Holds {
	if w.Spikes == nil {
		return nil
	}
	random := rand.New(rand.NewPCG(^seed, uint64(link)))
	if random.IntN(100) >= w.Spikes.Percent {
		return nil
	}
	return &Holds{spikes: *w.Spikes, random: random}
}

// Release returns when a packet that is due at some time is let through. Times must not go back.
func (h *Holds) Release(due time.Duration) time.Duration {
	if h == nil {
		return due
	}
	for h.ends <= due {
		h.begins += time.Duration(h.random.ExpFloat64() * float64(h.spikes.Every.Duration()))
		length := float64(h.spikes.Shortest.Duration()) * math.Exp(h.random.ExpFloat64()/spikeTail)
		h.ends = h.begins + time.Duration(min(length, float64(h.spikes.Longest.Duration())))
	}
	if due < h.begins {
		return due
	}
	return h.ends
}
