package analysis

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/door"
)

// changes lists when, after the start of the run, a block appeared, moved or vanished.
func (e *Evidence) changes(s *subject) []time.Duration {
	times := e.edges(s.lost)
	for _, d := range s.editions {
		if d.appeared >= 0 {
			times = append(times, d.appeared)
		}
	}
	slices.Sort(times)
	return times
}

func (e *Evidence) edges(spans []Span) (times []time.Duration) {
	for _, s := range spans {
		times = append(times, s.From, s.To)
	}
	return slices.DeleteFunc(times, func(at time.Duration) bool { return at < 0 || at >= e.until })
}

// coincidences blames the router whose comings and goings a block's changes
// follow, at once or within the hour. Its heralds' own are no news.
func (e *Evidence) coincidences() Guesses {
	routers := e.newTimeline(each(e.outages, e.edges))
	return each(e.blocks, func(s *subject) int {
		scores := tally{}
		for _, before := range []time.Duration{noticing, time.Minute, time.Hour} {
			routers.match(e.changes(s), before, scores)
		}
		for r := range scores {
			if e.observer[r] || s.heraldedBy(r) && len(s.editions) > 1 {
				delete(scores, r)
			}
		}
		return scores.best()
	})
}

// forgiven blames the herald that was away longest without being replaced. An
// owner that heralded itself would never see its own door go.
func (e *Evidence) forgiven(s *subject) int {
	type absence struct {
		router int
		Span
	}
	unreplaced, scores := map[absence]time.Duration{}, tally{}
	for i, d := range s.editions {
		until := e.until
		if i+1 < len(s.editions) {
			until = s.editions[i+1].appeared
		}
		for _, herald := range d.heralds {
			for _, outage := range e.outages[herald] {
				if overlap := min(until, outage.To) - max(d.appeared, outage.From); overlap > 0 && !e.observer[herald] {
					unreplaced[absence{herald, outage}] += overlap
					scores[herald] = max(scores[herald], unreplaced[absence{herald, outage}].Seconds())
				}
			}
		}
	}
	return scores.best()
}

// Uptime blames the router that was away whenever a block did not answer, and
// never when it did. With nil outages it uses those that the observers saw.
func (e *Evidence) Uptime(outages [][]Span) Guesses {
	if outages == nil {
		outages = e.outages
	}
	return each(e.blocks, func(s *subject) int {
		answered, ignored := s.polls()
		return e.absentees(outages, answered, ignored).best()
	})
}

// polls returns when the observers' own hellos to a block brought a document, and when no retry did either.
func (s *subject) polls() (answered, ignored []time.Duration) {
	const retrying = 15 * time.Second
	for _, f := range s.sessions {
		if f.kind == door.OwnVisit && f.Back >= smallestProbe {
			answered = append(answered, f.Start)
		} else if f.kind == door.OwnVisit && (len(ignored) == 0 || f.Start-ignored[len(ignored)-1] > noticing) {
			ignored = append(ignored, f.Start)
		}
	}
	return answered, slices.DeleteFunc(ignored, func(at time.Duration) bool { return between(answered, at, at+retrying) > 0 })
}

// WithUptime weighs the suspects of each block's legs by its polls too.
func (t *Traffic) WithUptime() Guesses {
	e, guesses := t.e, make(Guesses, len(t.samples))
	for block, s := range e.blocks {
		answered, ignored := s.polls()
		scores := e.intersect(t.samples[block], e.ifGuest(untimed))
		for router := range scores {
			scores[router] -= 8 * countWithin(answered, e.outages[router], -noticing)
		}
		for router, score := range e.absentees(e.outages, answered, ignored) {
			scores[router] += min(score, 4)
		}
		guesses[block] = scores.best()
	}
	return guesses
}

// absentees scores the routers that were away at the ignored times, and never at the answered ones.
func (e *Evidence) absentees(outages [][]Span, answered, ignored []time.Duration) tally {
	scores := tally{}
	for r, spans := range outages {
		// A poll that a router's absence explains counts for it, and one that it rules out, against.
		explained, refuted := countWithin(ignored, spans, noticing), countWithin(answered, spans, -noticing)
		if explained > refuted && !e.observer[r] {
			scores[r] = explained - 8*refuted - 1e-9*length(spans).Seconds()
		}
	}
	return scores
}

// AwayAt blames the router that the observers saw away at most of the given times, which must be in order.
func (e *Evidence) AwayAt(times []time.Duration) int {
	return e.absentees(e.outages, nil, times).best()
}

// awayFromDoors is Uptime without a fetch: a guard sees its guest's leg come
// and go, and a herald sees the owner's tests of its block stop.
func (e *Evidence) awayFromDoors(s *subject) int {
	const every, leastTests = 10 * time.Second, 8
	var present []Span
	for _, l := range e.guarded[s] {
		if present = append(present, Span{l.Start, l.Start + l.Lasted}); l.Lasted == 0 {
			present[len(present)-1].To = e.until
		}
	}
	var tests, gaps []time.Duration
	for _, f := range s.sessions {
		if f.kind == door.HeraldVisit && f.Reply != 0 && f.Back < smallestProbe {
			if tests = append(tests, f.Start); len(tests) > 1 {
				gaps = append(gaps, f.Start-tests[len(tests)-2])
			}
		}
	}
	if slices.Sort(gaps); len(present) == 0 && len(gaps) >= leastTests {
		for i, at := range tests[1:] {
			if at-tests[i] < gaps[len(gaps)/2]*3/2 {
				present = append(present, Span{tests[i], at})
			}
		}
	}
	if present = merge(present); len(present) == 0 {
		return Nobody
	}
	var answered, ignored []time.Duration
	for at := present[0].From; at < e.until; at += every {
		for len(present) > 0 && present[0].To < at {
			present = present[1:]
		}
		if len(present) > 0 && present[0].From <= at {
			answered = append(answered, at)
		} else {
			ignored = append(ignored, at)
		}
	}
	return e.absentees(e.outages, answered, ignored).best()
}

// smallestProbe tells any document from the answer to an owner's test.
const smallestProbe = 200

func countWithin(sorted []time.Duration, spans []Span, margin time.Duration) (count float64) {
	for _, s := range spans {
		count += max(0, between(sorted, s.From-margin, s.To+margin))
	}
	return count
}

func length(spans []Span) (total time.Duration) {
	for _, s := range spans {
		total += s.To - s.From
	}
	return total
}
