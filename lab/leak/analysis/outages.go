package analysis

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/lab/observe"
)

// Span is a stretch of the workload's time.
type Span struct{ From, To time.Duration }

// Covers reports whether a time lies in one of the spans.
func Covers(spans []Span, at time.Duration) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.From <= at && at < s.To })
}

const (
	// shortestLoss keeps repairs from counting as the loss of a route.
	shortestLoss = 1500 * time.Millisecond
	// noticing is how far the observers' time of a failure may be from the true one.
	noticing = 4 * time.Second
	// witnesses is how many logs are searched for lost routes, which all routers see.
	witnesses = 8
)

// findOutages notes when friends' tunnels were down, and when doors had no route. A block
// had none while its only herald had none.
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
	for _, s := range e.blocks {
		if door := e.onlyHerald(s); door != nil {
			s.lost = door.lost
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
		if s == nil || !s.door {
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
