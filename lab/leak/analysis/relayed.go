package analysis

import (
	"time"

	"lanternwick.org/wick/internal/core/door"
)

const (
	// relayWindow is how long after a fetch began its holder may ask another for the file.
	relayWindow = 3 * time.Second
	// overheadStep is how closely the observers learn what a relayed file carries besides.
	overheadStep = 32
	// leastRelayed is how many of a block's files a leg must carry.
	leastRelayed = 2
)

// Relayed names a holder that lacks what the observers fetch from it. It asks the other holder for as many bytes, through its entry.
// Where that does not show, or they have seen a leg to a guard, the guess is that of traffic-padded.
func (t *Traffic) Relayed() Guesses {
	e := t.e
	type follows struct {
		passage
		overhead int // in steps
	}
	after := each(e.blocks, func(s *subject) (found []follows) {
		for _, own := range s.sessions {
			if own.kind != door.OwnVisit || own.Reply == 0 {
				continue
			}
			for _, p := range e.passagesBetween(own.Start+own.Reply/2, own.Start+relayWindow) {
				if more := p.Back - own.Back; p.leg != nil && volumeSlack < more && more < maxOverhead {
					found = append(found, follows{p, int(more / overheadStep)})
				}
			}
		}
		return found
	})
	overheads := tally{}
	for _, found := range after {
		for _, f := range found {
			overheads[f.overhead]++
		}
	}
	usual, legs := overheads.best(), make([][]sample, len(after))
	for block, found := range after {
		legs[block] = t.samples[block]
		if len(legs[block]) > 0 && legs[block][0].friend != legs[block][0].observer {
			continue
		}
		counts, most := map[crossing]int{}, leastRelayed-1
		for _, f := range found {
			if max(f.overhead-usual, usual-f.overhead) > 1 {
				continue
			}
			counts[f.crossing]++
			if counts[f.crossing] > most {
				legs[block], most = []sample{f.sample()}, counts[f.crossing]
			}
		}
	}
	return each(legs, func(samples []sample) int { return e.intersect(samples, e.ifGuest(e.byPadding)).best() })
}
