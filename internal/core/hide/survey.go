package hide

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// surveyEvery is how often decisions are reviewed while anything changes.
	surveyEvery = 250 * time.Millisecond
	// settleTime is how long the number of doors must hold before any is drawn.
	// A table that is still filling holds the nearest doors, which would show
	// where the owner is.
	settleTime = 1500 * time.Millisecond
	// maxUnsettled bounds that wait: anyone can keep doors coming and going.
	maxUnsettled = 2 * time.Minute
	// maturity is the age at which doors are preferred to newer ones.
	maturity = 30 * time.Minute
	// minPool is the fewest doors that a preference may narrow a draw to.
	minPool = 16
	// maxHandOverTime bounds what a new beacon waits for its farthest herald.
	maxHandOverTime = 1500 * time.Millisecond
	// metricUnit is the round trip that one unit of metric stands for.
	metricUnit = 8 * time.Millisecond
)

// survey watches the table, and has the other parts review their choices.
type survey struct {
	h *Hider

	online      bool // a friend is up and the table has caught up
	onlineSince time.Duration
	doors       int
	quietDoors  int // doors at quietSince
	quietSince  time.Duration
	busySince   time.Duration // when the number of doors last held for settleTime, or we came online

	turmoil turmoil

	cached   []route.Door
	cachedAt time.Duration
	radiusIs time.Duration
	radiusAt time.Duration

	due  bool
	task sched.Task
}

func (s *survey) init(h *Hider) {
	s.h = h
	s.task.Run = s.run
}

func (s *survey) poke() {
	if !s.due {
		s.due = true
		s.h.Loop.By(&s.task, s.h.now().Truncate(surveyEvery)+surveyEvery)
	}
}

func (s *survey) run() {
	h := s.h
	s.due, s.cached = false, nil
	if online := h.Table.CaughtUp(); online != s.online {
		s.online, s.onlineSince, s.busySince = online, h.now(), h.now()
	}
	s.doors = h.Table.Stats().Doors
	if drift := s.doors - s.quietDoors; max(drift, -drift) > s.quietDoors/20 {
		if s.quiet() {
			s.busySince = h.now()
		}
		s.quietDoors, s.quietSince, s.radiusAt = s.doors, h.now(), 0
	}
	s.turmoil.note(h.now(), h.Table.Stats())
	if !s.online {
		return // with no live tunnel, nothing may change
	}
	doorAgain, guardsAgain, ownerAgain := h.door.review(), h.guards.review(), h.owner.review()
	if doorAgain || guardsAgain || ownerAgain || !s.settled() {
		s.poke()
	}
}

func (s *survey) onlineFor(d time.Duration) bool { return s.online && s.h.now()-s.onlineSince >= d }

// settled is false before any door is counted: the first may be our own, just opened.
func (s *survey) settled() bool {
	return s.online && s.doors > 0 && (s.quiet() || s.h.now()-s.busySince >= maxUnsettled)
}

func (s *survey) quiet() bool { return s.h.now()-s.quietSince >= settleTime }

// pool returns the doors to draw from, nearest first. Doors cost nothing to
// mint, so new ones are left out when there are enough old ones, and a crowd
// that shares one route counts for little more than an ordinary group.
func (s *survey) pool() []route.Door {
	now := s.h.now()
	if s.cached != nil && now-s.cachedAt < surveyEvery {
		return s.cached
	}
	doors := s.h.Table.Doors(nil)
	mature := slices.DeleteFunc(slices.Clone(doors), func(d route.Door) bool { return now-d.Since < maturity })
	// The margin keeps the order in which doors were first heard out of the draw.
	if len(mature) >= minPool && slices.ContainsFunc(mature, func(d route.Door) bool { return now-d.Since >= 2*maturity }) {
		doors = mature
	}
	slices.SortStableFunc(doors, func(a, b route.Door) int {
		return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.Via, b.Via))
	})
	s.cached, s.cachedAt = thin(doors, 2*fifthLargestGroup(doors)+2), now
	s.poke() // which frees the cache
	return s.cached
}

func sameRoute(a, b route.Door) bool { return a.Distance == b.Distance && a.Via == b.Via }

func fifthLargestGroup(sorted []route.Door) int {
	var sizes []int
	for i, d := range sorted {
		if i == 0 || !sameRoute(d, sorted[i-1]) {
			sizes = append(sizes, 0)
		}
		sizes[len(sizes)-1]++
	}
	if len(sizes) < 5 {
		return len(sorted)
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-5]
}

// thin keeps at most limit doors of each group that shares a route.
func thin(sorted []route.Door, limit int) []route.Door {
	var kept []route.Door
	for i, d := range sorted {
		if i < limit || !sameRoute(d, sorted[i-limit]) {
			kept = append(kept, d)
		}
	}
	return kept
}

// near returns the doors that a router draws its guards from.
func (s *survey) near() []route.Door {
	pool := s.pool()
	count := max(minPool, int(s.h.Policy.GuardPool*float64(len(pool))))
	return pool[:min(len(pool), count)]
}

// radius returns the round trip within which most of this door's guests should
// be. It depends on the door alone, so padding to it tells nothing of a guest.
func (s *survey) radius() time.Duration {
	if now := s.h.now(); s.radiusAt == 0 || now-s.radiusAt > 10*time.Minute {
		s.radiusIs, s.radiusAt = 0, max(now, 1)
		if near := s.near(); len(near) > 0 {
			s.radiusIs = min(time.Duration(near[len(near)*6/10].Distance)*metricUnit, maxRadius)
		}
	}
	return s.radiusIs
}

// handOverTime returns how long a hand-over takes from here to all but the
// farthest doors: a hello, its answer, and the hand-over. If heralds began as
// each was reached, the order of their first messages would locate the guard.
func (s *survey) handOverTime() time.Duration {
	pool := s.pool()
	if len(pool) == 0 || s.h.Policy.NoPad {
		return 0
	}
	return min(time.Duration(pool[len(pool)*9/10].Distance)*metricUnit*3/2, maxHandOverTime)
}
