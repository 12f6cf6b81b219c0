package analysis

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/lab/observe"
)

// passage is a session on its way from a reader, as an observer that it enters saw it.
type passage struct {
	crossing
	*observe.Flow
	leg   *observe.Flow // the reader's leg that it branches from, or nil if it was opened along the routes
	block *subject      // nil unless the observer can tell
}

// findSessions gathers each block's flows that observers knew to be for it.
func (e *Evidence) findSessions() {
	for _, log := range e.logs {
		for _, d := range log.Duties {
			if s := e.blockOf(d); s != nil && d.Kind != door.Guarded && d.Kind != door.Heralded {
				s.sessions = append(s.sessions, session{&log.Flows[d.Flow], d.Kind})
			}
		}
	}
}

// blockOf returns the block that a duty is about, or nil.
func (e *Evidence) blockOf(d observe.Duty) *subject {
	return cmp.Or(e.subjects[d.Block], e.byName[d.Name])
}

// findPassages lists, in order of time, the flows that may be sessions coming from their readers.
func (e *Evidence) findPassages() {
	type opening struct {
		door   claim.Address
		second time.Duration
	}
	e.straight = map[claim.Address][]passage{}
	for _, log := range e.logs {
		blocks := map[int32]*subject{}
		for _, d := range log.Duties {
			if d.Kind == door.EntryVisit || d.Kind == door.HeraldVisit {
				blocks[d.Flow] = e.blockOf(d)
			}
		}
		relayed := map[opening]bool{}
		for _, f := range log.Flows {
			if f.Inbound && f.Parent == observe.NoParent && f.Onward >= smallestPage {
				relayed[opening{f.Address, f.Start / time.Second}] = true
			}
		}
		for i := range log.Flows {
			f := &log.Flows[i]
			p := passage{crossing: crossing{int(f.Friend), log.Router, e.doorAt(f.Address)}, Flow: f, block: blocks[f.ID]}
			if f.Parent != observe.NoParent {
				p.leg = &log.Flows[f.Parent]
			}
			if !f.Inbound && p.leg == nil && f.Onward >= smallestPage && !relayed[opening{f.Address, f.Start / time.Second}] {
				e.straight[f.Address] = append(e.straight[f.Address], p)
			}
			if f.Inbound && (p.leg == nil || p.leg.Inbound) && p.door != Nobody {
				e.passages = append(e.passages, p)
			}
		}
	}
	slices.SortStableFunc(e.passages, func(a, b passage) int { return cmp.Compare(a.Start, b.Start) })
}

func (e *Evidence) passagesBetween(from, to time.Duration) []passage {
	first := sort.Search(len(e.passages), func(i int) bool { return e.passages[i].Start >= from })
	rest := e.passages[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Start > to })]
}

// nearestHeralds returns the routers that heralded a block at some time, those nearest to a router first.
func (e *Evidence) nearestHeralds(s *subject, router int, at time.Duration) []int {
	var heralds []int
	for _, d := range s.editions {
		if d.appeared <= at || heralds == nil {
			heralds = d.heralds
		}
	}
	return slices.SortedStableFunc(slices.Values(heralds), func(a, b int) int { return int(e.tree(a).Metric[router] - e.tree(b).Metric[router]) })
}

// oneWay is how long a flow takes from a router to a door, with empty queues.
func (e *Evidence) oneWay(router, door int) time.Duration { return e.tree(door).RTT[router] / 2 }

// sample is what a passage tells of whoever opened it, or its leg.
func (p passage) sample() sample {
	s := sample{crossing: p.crossing, reply: p.Turn, turn: p.Turn}
	if p.leg != nil {
		s.turn = p.leg.Turn
	}
	return s
}

// longestApproach bounds the time from a reader's leg to a herald.
const longestApproach = 800 * time.Millisecond

// firstVisitors blames whoever first visits each block, since an owner looks at a new site before anyone else can.
func (e *Evidence) firstVisitors() Guesses {
	first := map[*subject]passage{}
	for _, p := range e.passages {
		if _, seen := first[p.block]; !seen && p.Back >= smallestPage {
			first[p.block] = p
		}
	}
	return each(e.blocks, func(s *subject) int {
		p, seen := first[s]
		if !seen {
			return Nobody
		}
		return e.intersect([]sample{e.earliestView(p).sample()}, byTurnIfPrompt).best()
	})
}

// smallestPage tells a visit from an owner's test.
const smallestPage = 4 << 10

// earliestView returns the first observer's view of a session, on its reader's leg if any saw it there.
func (e *Evidence) earliestView(p passage) passage {
	for _, q := range e.passagesBetween(p.Start-longestApproach, p.Start) {
		onward := e.oneWay(q.observer, q.door) + e.oneWay(p.observer, q.door)
		if q.door == p.door {
			onward = e.oneWay(q.observer, q.door) - e.oneWay(p.observer, q.door)
		}
		if (q.leg != nil || q.door == p.door) && (p.Start-q.Start-onward).Abs() < 2*pathBlur && q.Reply != 0 && alike(p.Back, q.Back) {
			return q
		}
	}
	return p
}

// alike reports whether two flows carried so nearly the same that they may be one session.
func alike(a, b int64) bool { return max(a-b, b-a) < volumeSlack+a/1000 }
