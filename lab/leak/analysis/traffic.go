package analysis

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	legs "lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/observe"
)

const (
	// volumeSlack allows for acknowledgements that a close overtakes, and for what a holder tells its guard.
	volumeSlack = 80
	// maxSessions bounds the work on a popular block.
	maxSessions = 4096
	// margin is the log odds by which a leg must beat the luckiest of all crossings.
	margin = 3
	// maxAtOnce bounds the search among a block's overlapping sessions.
	maxAtOnce = 32
	// raceLead is how much sooner the other copy of a session may have reached the guard.
	raceLead = 100 * time.Millisecond
	// baseWindow is how far around a session the usual traffic of a crossing is measured.
	baseWindow = 10 * time.Second
)

// expectation is the share of a block's sessions that one of its legs carries,
// and the share of all crossings among which that leg must be found.
type expectation struct{ share, among float64 }

var ofHerald, ofGuard = expectation{0.3, 0.02}, expectation{0.75, 1}

func (s *subject) expectationAt(door int) expectation {
	if s.heraldedBy(door) {
		return ofHerald
	}
	return ofGuard
}

// The default padding, which observers know as well as anyone.
const (
	secretWait = 64 * time.Millisecond
	metricUnit = 8 * time.Millisecond
)

// branch is a session that an observer passed towards a leg's opener.
type branch struct {
	leg leg
	*observe.Flow
}

// Traffic is the result of matching sessions with branches, by time and volume.
type Traffic struct {
	e        *Evidence
	branches *branchIndex
	samples  [][]sample // by block
	guards   [][]int    // likewise, the routers that seem to guard it
}

// MatchTraffic finds the legs that carry each block's sessions. It uses every
// session that an observer made, or took as an entry, herald or guard.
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
	index := &branchIndex{all: all, starts: map[crossing][]time.Duration{}}
	for _, b := range all {
		index.starts[b.leg.crossing], index.volumes = append(index.starts[b.leg.crossing], b.Start), append(index.volumes, b.Back)
	}
	slices.Sort(index.volumes)
	noGuards := len(e.heralded) > 0 && !slices.ContainsFunc(e.logs, func(log *observe.Log) bool {
		return slices.ContainsFunc(log.Duties, func(d observe.Duty) bool { return d.Kind == door.Guarded })
	})
	t := &Traffic{e: e, branches: index}
	for _, m := range each(e.blocks, func(s *subject) match {
		sessions := s.telling()
		m := index.match(s, sessions)
		if len(m.toGuards) == 0 {
			m.pastGuard = e.pastGuard(append(e.replies(sessions), m.toHeralds...))
		}
		return m
	}) {
		var guard []int
		for _, s := range m.toGuards {
			guard = append(guard, s.door)
		}
		samples := m.toGuards
		if noGuards {
			samples = m.toHeralds
		} else if len(samples) == 0 && len(m.pastGuard) > 0 {
			samples, guard = m.pastGuard, []int{m.pastGuard[0].door}
		}
		t.samples, t.guards = append(t.samples, samples), append(t.guards, guard)
	}
	return t
}

// replies finds the flows on which a guard answered sessions straight to their entries.
func (e *Evidence) replies(sessions []*observe.Flow) (samples []sample) {
	for _, session := range sessions {
		if p, seen := e.straightReply(session, func(crossing) bool { return true }); seen {
			samples = addSample(samples, sample{crossing: p.crossing})
		}
	}
	return samples
}

// straightReply returns the first view of the flow that brought the reply to a branch of an entry's leg.
func (e *Evidence) straightReply(session *observe.Flow, inView func(crossing) bool) (passage, bool) {
	for _, p := range e.passagesBetween(session.Start, session.Start+session.Reply) {
		if p.leg == nil && p.Address == session.Address && alike(p.Onward, session.Back) && inView(p.crossing) {
			return p, true
		}
	}
	return passage{}, false
}

// branchIndex is all the branches that observers passed on. Every list is sorted.
type branchIndex struct {
	all     []branch
	starts  map[crossing][]time.Duration
	volumes []int64
}

func between[T cmp.Ordered](sorted []T, low, high T) float64 {
	from, _ := slices.BinarySearch(sorted, low)
	to, _ := slices.BinarySearch(sorted, high)
	return float64(to - from)
}

func slackOf(session *observe.Flow) int64 { return volumeSlack + session.Back/1000 }

// fitting returns the branches that began and were answered while a session waited, and carried as much.
func (x *branchIndex) fitting(session *observe.Flow) (found []branch) {
	answered := session.Start + session.Reply
	for _, b := range x.all[sort.Search(len(x.all), func(i int) bool { return x.all[i].Start >= session.Start-raceLead }):] {
		if b.Start > answered {
			break
		}
		if b.Start+b.Reply <= answered && alike(session.Back, b.Back) {
			found = append(found, b)
		}
	}
	return found
}

// chance returns how likely a crossing was to have a fitting branch if it does not carry the session.
func (x *branchIndex) chance(c crossing, session *observe.Flow) float64 {
	perWindow := between(x.starts[c], session.Start-baseWindow, session.Start+session.Reply+baseWindow)
	alike := between(x.volumes, session.Back-slackOf(session), session.Back+slackOf(session)) / float64(len(x.volumes))
	return -math.Expm1(-perWindow * alike * float64(session.Reply+raceLead) / float64(2*baseWindow))
}

// match is the legs that carry a block's sessions.
type match struct{ toGuards, toHeralds, pastGuard []sample }

// pastGuard traces a guard's flows to it, for an owner whose own leg no observer sees.
func (e *Evidence) pastGuard(toHeralds []sample) []sample {
	const enough = 24
	scores := e.intersect(toHeralds[:min(len(toHeralds), enough)], untimed)
	maps.DeleteFunc(scores, func(router int, _ float64) bool { _, isDoor := e.radii[router]; return !isDoor })
	guard := scores.best()
	if guard == Nobody {
		return nil
	}
	unseen := sample{crossing: crossing{guard, guard, guard}}
	for _, s := range toHeralds {
		for _, who := range e.suspects(s.crossing) {
			if who.router == guard && s.reply > who.rtt {
				unseen.reply = least(unseen.reply, s.reply-who.rtt)
			}
		}
	}
	return []sample{unseen}
}

// telling returns a block's answered sessions, each once, preferring small ones: probes vary in size.
func (s *subject) telling() (sessions []*observe.Flow) {
	for _, known := range s.sessions {
		f := known.Flow
		if f.Reply == 0 {
			continue
		}
		// A session that passes several observers would count as several. The first spans the others.
		recent := sessions[max(0, len(sessions)-maxAtOnce):]
		if i := slices.IndexFunc(recent, func(earlier *observe.Flow) bool {
			return f.Start <= earlier.Start+earlier.Reply && f.Start+f.Reply <= earlier.Start+earlier.Reply+raceLead && alike(f.Back, earlier.Back)
		}); i < 0 {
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

func (x *branchIndex) match(s *subject, sessions []*observe.Flow) (m match) {
	runs := map[crossing]*run{}
	matches := make([][]branch, len(sessions))
	for i, session := range sessions {
		for _, b := range x.fitting(session) {
			r := runs[b.leg.crossing]
			if r != nil && r.last == i {
				continue
			}
			if r == nil {
				r = &run{last: -1}
				runs[b.leg.crossing] = r
			}
			r.add(i, s.expectationAt(b.leg.door).share, x.chance(b.leg.crossing, session))
			matches[i] = append(matches[i], b)
		}
	}

	// The last observer to pass a session on is nearest to the owner.
	carried := map[crossing]int{}
	for _, branches := range matches {
		for _, b := range slices.Backward(branches) {
			expected := s.expectationAt(b.leg.door)
			if runs[b.leg.crossing].peak < margin+math.Log(expected.among*float64(len(x.starts)*len(sessions))) {
				continue
			}
			if found := (sample{crossing: b.leg.crossing, reply: b.Reply, turn: b.leg.Turn}); expected == ofHerald {
				m.toHeralds = addSample(m.toHeralds, found)
			} else {
				m.toGuards = addSample(m.toGuards, found)
				carried[found.crossing]++
			}
			break
		}
	}
	for i, found := range m.toGuards {
		m.toGuards[i].brief = 3*carried[found.crossing] < len(sessions)
	}
	return m
}

// Guesses names owners from the legs found.
func (t *Traffic) Guesses() map[string]Guesses { return t.e.openers("traffic-", t.samples) }

// openers names the opener of each set of legs: by place alone, and by three ways of reading the clock.
func (e *Evidence) openers(prefix string, legs [][]sample) map[string]Guesses {
	clocks := map[string]clock{
		"volume": untimed,
		// The opener answers at once.
		"reply": func(s sample, who suspect) float64 { return within(s.reply, who.rtt, who.rtt) },
		// The opener answers the door at once when it opens a leg.
		"handshake": func(s sample, who suspect) float64 { return within(s.turn, who.rtt, who.rtt) },
		"padded":    e.byPadding,
	}
	guesses := map[string]Guesses{}
	for name, fits := range clocks {
		guesses[prefix+name] = each(legs, func(samples []sample) int { return e.intersect(samples, e.ifGuest(fits)).best() })
	}
	guesses[prefix+"behind"] = each(legs, func(samples []sample) int { return e.behind(samples).best() })
	return guesses
}

// byPadding expects the opener to pad to the door's radius, and then to wait.
func (e *Evidence) byPadding(s sample, who suspect) float64 {
	fit := func(radius time.Duration) float64 {
		soonest := max(who.rtt, radius-e.tree(s.door).RTT[s.observer])
		return within(s.reply, max(who.rtt, soonest-2*metricUnit), soonest+secretWait+2*metricUnit)
	}
	if s.brief {
		return max(fit(e.radii[s.door]), fit(legs.OutageRadius(e.radii[s.door])))
	}
	return fit(e.radii[s.door])
}

// ifGuest also doubts a suspect for which the door is too far off to have been drawn.
func (e *Evidence) ifGuest(fits clock) clock {
	const beyondPool = 0.2
	return func(s sample, who suspect) float64 {
		if e.tree(s.door).Metric[who.router] > e.reach[who.router]+claim.MaxHeight {
			return beyondPool * fits(s, who)
		}
		return fits(s, who)
	}
}

// findRadii works out the round trip that each door's guests pad to, and how far off they can be.
func (e *Evidence) findRadii() {
	placed := slices.DeleteFunc(slices.Clone(e.doors), func(s *subject) bool { return s.router == Nobody })
	e.radii, e.reach = map[int]time.Duration{}, make([]int32, e.m.Routers())
	each(placed, func(s *subject) *friendmap.Tree { return e.tree(s.router) })
	metrics := func(router int) []int32 {
		metrics := make([]int32, len(placed))
		for i, s := range placed {
			metrics[i] = e.tree(s.router).Metric[router]
		}
		slices.Sort(metrics)
		return metrics
	}
	for _, s := range placed {
		e.radii[s.router] = door.Radius(len(placed), e.m.AmidTolls(s.router), func(nth int) int { return int(metrics(s.router)[nth]) + claim.MaxHeight/2 })
	}
	for router := 0; router < len(e.reach) && len(placed) > 0; router++ {
		e.reach[router] = metrics(router)[min(census.NearAmong(len(placed)), len(placed)-1)]
	}
}
