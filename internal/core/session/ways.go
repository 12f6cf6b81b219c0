package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A block with a depot sends its answers straight from its guard, or by one of its heralds. Each of those is a way, and its load is
// the weight of the answers that readers have yet to acknowledge there. A page weighs 1 after 0.7 s. See journal/depot.md.
const (
	// Below crowdLoad in all, every answer goes straight. That is about 35 pages a second if none is late, and more than one reader's page ever weighs.
	crowdLoad = 16
	// The straight way is the shortest, and the next is by the herald that the hello came through. Each may have this much more load than the others.
	shortLead = 3
	// That herald is near the reader, so its answers cross the fewest lines. It may also have so many times the others' load,
	// or a mesh that is full in its middle would be sent each answer from a far herald, and grow fuller.
	nearGain = 4
	// An answer that has not moved for goneAge has probably lost its reader.
	goneAge = 2 * longestWait
)

// way is the one that was chosen for a hello. The herald is zero for the straight way.
type way struct {
	herald claim.Address
	since  time.Duration
}

func (v *visitor) goBy(herald claim.Address) {
	if v.holder.Stock != nil {
		v.ways = append(v.ways[max(0, len(v.ways)+1-maxAttachments):], way{herald, v.m.Loop.Now()})
	}
}

// chooseWay returns the herald that is to pass on the answers to a hello, or zeros. It knows nothing of what will be asked.
// The reader's entry is never chosen, since with a link it could tell which page its guest reads.
func (p *pool) chooseWay(holder *Holder, came, entry claim.Address) (by claim.Address) {
	if holder.Stock == nil {
		return by
	}
	var loads [1 + claim.MaxHeralds]float64
	total := 0.0
	for _, v := range p.visitors {
		if v.holder != holder || v.pipe.err != nil {
			continue
		}
		for i, w := range v.ways {
			// A way that was tried in vain counts until the answer has come, or one that fails at once would draw them all.
			if i == len(v.ways)-1 || p.loop.Now() < w.since+goneAge {
				load := v.weight(w)
				loads[1+slices.Index(holder.Heralds, w.herald)] += load
				total += load
			}
		}
	}
	if total < crowdLoad {
		return by
	}
	least := loads[0] - shortLead
	for i, herald := range holder.Heralds {
		load := loads[1+i]
		if herald == came {
			load = load/nearGain - shortLead
		}
		if load < least && herald != entry {
			by, least = herald, load
		}
	}
	return by
}

// weight grows with the square of an answer's wait, so that a few pages behind a narrow router outweigh many that are quick.
func (v *visitor) weight(w way) float64 {
	const usualPage = 50 << 10
	p, age := v.pipe, min(v.m.Loop.Now()-max(w.since, v.askedAt), v.lag())
	switch {
	case age >= goneAge, p.written() == 0 && age >= quiet: // its reader has left, or its program is silent
		return 0
	case p.written() == 0:
		return 0.5
	}
	seconds := min(age, freshFor).Seconds()
	return float64(min(p.written()-p.acked, pageSize)) / usualPage * (0.5 + seconds*seconds)
}
