// Package engine runs events in virtual time on many cores, with one result
// whatever their number.
//
// Every event belongs to an actor and may touch only that actor's state. An
// actor sees its events ordered by time, then by who posted them and in what
// order, none of which depends on scheduling. Actors joined by short links
// share a shard. No event can cross between shards in less than one window, so
// all shards run a window at once and then meet.
package engine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An Event is something that happens to one actor.
type Event interface{ Happen(now time.Duration) }

// Func makes a function an Event.
type Func func(now time.Duration)

// Happen calls f.
func (f Func) Happen(now time.Duration) { f(now) }

// A Link says that actors A and B post to each other, never less than Delay ahead.
type Link struct {
	A, B  int
	Delay time.Duration
}

// Outside stands for code that runs between windows, as the poster of an event.
const Outside = -1

const (
	never       = time.Duration(math.MaxInt64)
	shardActors = 24 // small enough to balance, large enough to amortise a visit
	maxWindow   = 50 * time.Millisecond
	// A window with fewer events than this is not worth waking other cores for.
	eventsPerWorker = 48
)

type shard struct {
	queue  queue
	events int // run in the last window

	mu    sync.Mutex
	inbox []entry
	_     [64]byte // keeps neighbours off this cache line
}

type actor struct {
	shard  int
	posted uint64
	_      [48]byte
}

// An Engine holds the events that have yet to happen.
type Engine struct {
	actors  []actor // Outside comes first
	shards  []shard
	next    []atomic.Int64 // per shard, the time of its first event
	window  time.Duration
	workers int

	now, horizon time.Duration
	due          []int
	lastEvents   int
	events       uint64
}

// New returns an engine at time 0 that uses up to workers cores.
func New(actors int, links []Link, workers int) *Engine {
	e := &Engine{actors: make([]actor, actors+1), workers: max(workers, 1)}
	var shardOf []int
	shardOf, e.window = partition(actors, links)
	for i, s := range shardOf {
		e.actors[i+1].shard = s
	}
	e.actors[0].shard = -1
	e.shards = make([]shard, slices.Max(shardOf)+1)
	e.next = make([]atomic.Int64, len(e.shards))
	for i := range e.next {
		e.next[i].Store(int64(never))
	}
	return e
}

// partition merges actors along the shortest links until a group would outgrow
// its share. The first link left uncontracted bounds the window.
func partition(actors int, links []Link) (shardOf []int, window time.Duration) {
	links = slices.Clone(links)
	slices.SortStableFunc(links, func(a, b Link) int { return cmp.Compare(a.Delay, b.Delay) })
	parent, size := make([]int, actors), make([]int, actors)
	for i := range parent {
		parent[i], size[i] = i, 1
	}
	root := func(i int) int {
		for parent[i] != i {
			parent[i] = parent[parent[i]]
			i = parent[i]
		}
		return i
	}
	window = maxWindow
	for _, l := range links {
		a, b := root(l.A), root(l.B)
		if a == b {
			continue
		}
		if l.Delay >= maxWindow || (l.Delay > 0 && size[a]+size[b] > max(shardActors, actors/128)) {
			window = min(window, l.Delay)
			break
		}
		parent[b] = a
		size[a] += size[b]
	}
	shardOf = make([]int, actors)
	shard, filled := 0, 0
	for i := range actors {
		if root(i) != i {
			continue
		}
		if filled >= shardActors {
			shard, filled = shard+1, 0
		}
		shardOf[i] = shard
		filled += size[i]
	}
	for i := range actors {
		shardOf[i] = shardOf[root(i)]
	}
	return shardOf, window
}

// Now returns the time up to which every event has happened.
func (e *Engine) Now() time.Duration { return e.now }

// Events returns how many events have happened.
func (e *Engine) Events() uint64 { return e.events }

// Post schedules an event for actor to. The poster, from, is the actor whose
// event is running, or Outside. An event for another actor must lie strictly
// ahead, by at least the delay of their link.
func (e *Engine) Post(from, to int, at time.Duration, event Event) {
	poster, index := &e.actors[from+1], e.actors[to+1].shard
	poster.posted++
	item := entry{at: at, order: uint64(from+1)<<40 | poster.posted, event: event}
	s := &e.shards[index]
	if poster.shard == index {
		s.queue.push(item)
		return
	}
	if at < e.horizon {
		panic(fmt.Sprintf("engine: actor %d posted to %d for %v, inside the window that ends at %v", from, to, at, e.horizon))
	}
	s.mu.Lock()
	s.inbox = append(s.inbox, item)
	if int64(at) < e.next[index].Load() {
		e.next[index].Store(int64(at))
	}
	s.mu.Unlock()
}

// RunUntil runs every event before end, skipping idle time.
func (e *Engine) RunUntil(end time.Duration) {
	for {
		first := never
		for i := range e.next {
			first = min(first, time.Duration(e.next[i].Load()))
		}
		if first >= end {
			break
		}
		e.horizon = min(first+e.window, end)
		e.runWindow()
	}
	e.now = max(e.now, end)
	e.horizon = e.now
}

func (e *Engine) runWindow() {
	e.due = e.due[:0]
	for i := range e.next {
		if time.Duration(e.next[i].Load()) < e.horizon {
			e.due = append(e.due, i)
		}
	}
	workers := min(e.workers, 1+e.lastEvents/eventsPerWorker)
	if workers > 1 {
		// The busiest go first, so that the others fill in around them.
		slices.SortFunc(e.due, func(a, b int) int { return e.shards[b].events - e.shards[a].events })
	}
	Each(workers, len(e.due), func(i int) { e.runShard(e.due[i]) })
	e.lastEvents = 0
	for _, i := range e.due {
		e.lastEvents += e.shards[i].events
	}
	e.events += uint64(e.lastEvents)
}

func (e *Engine) runShard(index int) {
	s := &e.shards[index]
	s.mu.Lock()
	for _, item := range s.inbox {
		s.queue.push(item)
	}
	clear(s.inbox)
	s.inbox = s.inbox[:0]
	e.next[index].Store(int64(never))
	s.mu.Unlock()

	for s.events = 0; len(s.queue) > 0 && s.queue[0].at < e.horizon; s.events++ {
		item := s.queue.pop()
		item.event.Happen(item.at)
	}

	s.mu.Lock()
	if len(s.queue) > 0 && int64(s.queue[0].at) < e.next[index].Load() {
		e.next[index].Store(int64(s.queue[0].at))
	}
	s.mu.Unlock()
}

// Each calls f for 0 to n-1, on up to workers goroutines, and waits.
func Each(workers, n int, f func(i int)) {
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < n; i = int(taken.Add(1)) - 1 {
			f(i)
		}
	}
	var group sync.WaitGroup
	for range min(workers, n) - 1 {
		group.Go(work)
	}
	work()
	group.Wait()
}
