package analysis

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"lanternwick.org/wick/lab/observe"
)

const (
	// volumeSlack allows for acknowledgements that a close overtakes.
	volumeSlack = 96
	// maxSessions bounds the work on a popular block.
	maxSessions = 4096
	// baseWindow is how far around a session the usual traffic of a crossing is measured.
	baseWindow = time.Minute
)

// expectation is the share of a block's sessions that one of its legs carries,
// and the log odds at which a crossing is taken for that leg.
type expectation struct{ share, enough float64 }

// Few legs lead to a block's heralds, but thousands to some door.
var ofHerald, ofGuard = expectation{0.4, 6}, expectation{0.75, 12}

func (s *subject) expectationAt(door int) expectation {
	if s.heraldedBy(door) {
		return ofHerald
	}
	return ofGuard
}

// The default padding, which observers know as well as anyone.
const (
	guardPool    = 0.05
	minGuardPool = 16
	secretWait   = 64 * time.Millisecond
	metricUnit   = 8 * time.Millisecond
	maxRadius    = 400 * time.Millisecond
)

// branch is a session that an observer passed towards a leg's opener.
type branch struct {
	leg leg
	*observe.Flow
}

// Traffic is the result of matching sessions with branches, by time and volume.
type Traffic struct {
	e       *Evidence
	samples [][]sample // by block
}

// MatchTraffic finds the legs that carry each block's sessions. It uses every
// session that an observer made or relayed.
func (e *Evidence) MatchTraffic() *Traffic {
	var all []branch
	for _, log := range e.logs {
		for i := range log.Flows {
			if f := &log.Flows[i]; f.Parent != observe.NoParent && !f.Inbound && f.Reply != 0 {
				if l, ok := e.legOf(log, f.Parent); ok {
					all = append(all, branch{l, f})
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b branch) int { return cmp.Compare(a.Start, b.Start) })
	byCrossing := map[crossing][]branch{}
	for _, b := range all {
		byCrossing[b.leg.crossing] = append(byCrossing[b.leg.crossing], b)
	}
	return &Traffic{e, each(e.blocks, func(s *subject) []sample { return matchBlock(s, all, byCrossing) })}
}

// alike returns the branches that began within a span and carried as much as a session.
func alike(sorted []branch, session *observe.Flow, span Span) (found []branch) {
	for _, b := range sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].Start >= span.From }):] {
		if b.Start > span.To {
			break
		}
		if difference := b.Back - session.Back; max(difference, -difference) <= volumeSlack+session.Back/1000 {
			found = append(found, b)
		}
	}
	return found
}

// telling returns a block's answered sessions, each once, preferring small ones: probes vary in size.
func (s *subject) telling() (sessions []*observe.Flow) {
	for _, f := range s.sessions {
		last := len(sessions) - 1
		switch {
		case f.Reply == 0:
		case last >= 0 && f.Start+f.Reply <= sessions[last].Start+sessions[last].Reply && f.Back == sessions[last].Back:
			sessions[last] = f // the same session, seen nearer to the block
		default:
			sessions = append(sessions, f)
		}
	}
	slices.SortStableFunc(sessions, func(a, b *observe.Flow) int { return cmp.Compare(a.Back, b.Back) })
	sessions = sessions[:min(len(sessions), maxSessions)]
	slices.SortStableFunc(sessions, func(a, b *observe.Flow) int { return cmp.Compare(a.Start, b.Start) })
	return sessions
}

// run is the evidence that one crossing carries a block: a sum of log odds that
// starts afresh at 0, since a leg may serve for only a while.
type run struct {
	last      int // the latest session that it matched
	sum, peak float64
}

// add counts a session that matched with this chance, after those that did not.
func (r *run) add(session int, share, chance float64) {
	r.sum = max(0, r.sum+float64(session-r.last-1)*math.Log(1-share)) + math.Log(share/chance)
	r.last, r.peak = session, max(r.peak, r.sum)
}

func matchBlock(s *subject, all []branch, byCrossing map[crossing][]branch) []sample {
	sessions, runs := s.telling(), map[crossing]*run{}
	matches := make([][]branch, len(sessions))
	for i, session := range sessions {
		answered := session.Start + session.Reply
		for _, b := range alike(all, session, Span{session.Start, answered}) {
			r := runs[b.leg.crossing]
			if b.Start+b.Reply > answered || r != nil && r.last == i {
				continue
			}
			if r == nil {
				r = &run{last: -1}
				runs[b.leg.crossing] = r
			}
			usual := len(alike(byCrossing[b.leg.crossing], session, Span{b.Start - baseWindow, b.Start + baseWindow}))
			r.add(i, s.expectationAt(b.leg.door).share, -math.Expm1(-float64(usual)*float64(session.Reply)/float64(2*baseWindow)))
			matches[i] = append(matches[i], b)
		}
	}

	// The last observer to pass a session on is nearest to the owner. A leg to a
	// herald is the owner's own only if there is no guard, so others come first.
	var toGuards, toHeralds []sample
	for _, branches := range matches {
		for _, b := range slices.Backward(branches) {
			expected := s.expectationAt(b.leg.door)
			if runs[b.leg.crossing].peak < expected.enough {
				continue
			}
			if found := (sample{crossing: b.leg.crossing, reply: b.Reply, turn: b.leg.Turn}); expected == ofHerald {
				toHeralds = addSample(toHeralds, found)
			} else {
				toGuards = addSample(toGuards, found)
			}
			break
		}
	}
	if len(toGuards) == 0 {
		return toHeralds
	}
	return toGuards
}

// Guesses names owners from the legs found: by place alone, and by three ways of reading the clock.
func (t *Traffic) Guesses() map[string]Guesses {
	radii := t.e.radii()
	clocks := map[string]clock{
		"traffic-volume": untimed,
		// The owner answers at once.
		"traffic-reply": func(s sample, who suspect) float64 { return within(s.reply, who.rtt, who.rtt) },
		// The owner answers its guard at once when it opens a leg.
		"traffic-handshake": func(s sample, who suspect) float64 { return within(s.turn, who.rtt, who.rtt) },
		// The owner pads to its guard's radius, and then waits.
		"traffic-padded": func(s sample, who suspect) float64 {
			beyond := t.e.tree(s.door).RTT[s.observer]
			soonest := max(who.rtt, radii[s.door]-beyond)
			return within(s.reply, max(who.rtt, soonest-2*metricUnit), soonest+secretWait+2*metricUnit)
		},
	}
	guesses := map[string]Guesses{}
	for name, fits := range clocks {
		guesses[name] = each(t.samples, func(samples []sample) int { return t.e.intersect(samples, fits).best() })
	}
	guesses["traffic-behind"] = each(t.samples, func(samples []sample) int { return t.e.behind(samples).best() })
	return guesses
}

// radii returns the round trip that each door has its guests pad to.
func (e *Evidence) radii() map[int]time.Duration {
	placed := slices.DeleteFunc(slices.Clone(e.doors), func(s *subject) bool { return s.router == Nobody })
	pool := min(len(placed), max(minGuardPool, int(guardPool*float64(len(placed)))))
	radii := map[int]time.Duration{}
	for i, radius := range each(placed, func(door *subject) time.Duration {
		var metrics []int32
		for _, other := range placed {
			metrics = append(metrics, e.tree(door.router).Metric[other.router])
		}
		slices.Sort(metrics)
		return min(time.Duration(metrics[pool*6/10])*metricUnit, maxRadius)
	}) {
		radii[placed[i].router] = radius
	}
	return radii
}
