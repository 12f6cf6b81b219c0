package analysis

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"lanternwick.org/wick/lab/observe"
)

// Span is a stretch of the workload's time.
type Span struct{ From, To time.Duration }

const (
	// shortestLoss keeps repairs from counting as the loss of a route.
	shortestLoss = 1500 * time.Millisecond
	// noticing is how far the observers' time of a failure may be from the true one.
	noticing = 4 * time.Second
	// witnesses is how many logs are searched for lost routes, which all routers see.
	witnesses = 8
)

// findOutages notes when friends' tunnels were down, and when doors and blocks had no route.
func (e *Evidence) findOutages() {
	e.outages = make([][]Span, e.m.Routers())
	for _, log := range e.logs {
		downSince := map[int32]time.Duration{}
		for _, t := range log.Tunnels {
			if since, down := downSince[t.Friend]; t.Up && down {
				e.outages[t.Friend] = append(e.outages[t.Friend], Span{since, t.At})
				delete(downSince, t.Friend)
			} else if !t.Up {
				downSince[t.Friend] = t.At
			}
		}
		for friend, since := range downSince {
			e.outages[friend] = append(e.outages[friend], Span{since, e.endOf(log)})
		}
	}
	longest := slices.SortedStableFunc(slices.Values(e.logs), func(a, b *observe.Log) int { return len(b.Updates) - len(a.Updates) })
	for _, log := range longest[:min(len(longest), witnesses)] {
		e.findLosses(log)
	}
	for _, s := range e.subjects {
		if s.lost = merge(s.lost); s.router != Nobody {
			e.outages[s.router] = append(e.outages[s.router], s.lost...)
		}
	}
	for r := range e.outages {
		e.outages[r] = merge(e.outages[r])
	}
}

// endOf returns when a log stops. One that is merely quiet at the end of the run lasts until then.
func (e *Evidence) endOf(log *observe.Log) time.Duration {
	if e.until-log.Until < time.Minute {
		return e.until
	}
	return log.Until
}

func (e *Evidence) findLosses(log *observe.Log) {
	offers, lostAt := map[*subject][]int32{}, map[*subject]time.Duration{}
	found := func(s *subject, at time.Duration) {
		if since, lost := lostAt[s]; lost && at-since >= shortestLoss {
			s.lost = append(s.lost, Span{since, at})
		}
		delete(lostAt, s)
	}
	for _, u := range log.Updates {
		s := e.subjects[log.Names[u.Name].Address]
		if s == nil {
			continue
		}
		had := len(offers[s]) > 0
		offers[s] = slices.DeleteFunc(offers[s], func(friend int32) bool { return friend == u.Friend })
		if u.Form&observe.Routed != 0 {
			offers[s] = append(offers[s], u.Friend)
			found(s, u.At)
		} else if had && len(offers[s]) == 0 {
			lostAt[s] = u.At
		}
	}
	for s := range lostAt {
		found(s, e.endOf(log))
	}
}

func merge(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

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

// timeline is the events of many numbered things, in order.
type timeline struct {
	events []event
	counts []int
	length time.Duration
}

type event struct {
	at  time.Duration
	who int
}

func (e *Evidence) newTimeline(times [][]time.Duration) *timeline {
	t := &timeline{length: e.until}
	for who, list := range times {
		t.counts = append(t.counts, len(list))
		for _, at := range list {
			t.events = append(t.events, event{at, who})
		}
	}
	slices.SortStableFunc(t.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return t
}

// match scores each thing by how much more often than chance one of its events
// comes shortly before one of the given times.
func (t *timeline) match(times []time.Duration, before time.Duration, into tally) {
	hits, lastHit := map[int]float64{}, map[int]int{}
	for i, at := range times {
		first := sort.Search(len(t.events), func(i int) bool { return t.events[i].at >= at-before })
		for _, event := range t.events[first:] {
			if event.at > at+noticing {
				break
			}
			if lastHit[event.who] != i+1 {
				hits[event.who]++
				lastHit[event.who] = i + 1
			}
		}
	}
	for who, k := range hits {
		chance := -math.Expm1(-float64(t.counts[who]) * float64(before+noticing) / float64(t.length))
		if n := float64(len(times)); k/n > chance {
			into[who] = max(into[who], binomialEvidence(k, n, chance))
		}
	}
}

// binomialEvidence is the log of how much likelier k hits in n tries are at
// their own rate than by chance.
func binomialEvidence(k, n, chance float64) float64 {
	evidence := k * math.Log(k/n/chance)
	if k < n {
		evidence += (n - k) * math.Log((1-k/n)/(1-chance))
	}
	return evidence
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
		var answered, ignored []time.Duration
		for _, f := range s.sessions {
			if f.Reply != 0 {
				answered = append(answered, f.Start)
			} else if f.Lasted == 0 || f.Lasted > time.Second {
				ignored = append(ignored, f.Start)
			}
		}
		scores := tally{}
		for r, spans := range outages {
			// A poll that a router's absence explains counts for it, and one that it rules out, against.
			explained, refuted := countWithin(ignored, spans, noticing), countWithin(answered, spans, -noticing)
			if explained > refuted && !e.observer[r] {
				scores[r] = explained - 8*refuted - 1e-9*length(spans).Seconds()
			}
		}
		return scores.best()
	})
}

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
