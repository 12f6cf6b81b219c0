// Package witness tells a router the time that the mesh agrees on, whatever its own clock and disk say.
//
// Its witnesses are a few doors, drawn evenly from the whole mesh. Each answers inside a fresh handshake, so no answer is a recording.
package witness

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Patience is how long anything that needs the date waits for a router's first witnesses. There may be none.
const Patience = 2 * firstWait

const (
	witnesses = 5
	// slack is how far two clocks may differ, and still agree.
	slack = 2 * time.Second
	// A round that finds no majority within firstWait is followed by another, which has twice as long.
	firstWait   = 4 * time.Second
	longestWait = 5 * time.Minute
	// askEvery is the mean time between rounds that succeed. It follows a clock's drift.
	askEvery = 12 * time.Hour
)

// A Question is under way to one witness.
type Question interface {
	// Answer returns the witness's Unix time, once that has come.
	Answer() (unix int64, ok bool)
	Close()
}

// Config connects a Clock to the rest of a router.
type Config struct {
	Loop *sched.Loop
	Rand *rand.Rand
	// Wall is the router's own clock, in Unix time.
	Wall func() int64
	// Doors returns the doors that can be asked now, and how many there are in all.
	Doors func() (reachable []claim.Address, known int)
	// Ask returns nil if there is no way just now. Otherwise it wakes the task when the answer comes.
	Ask func(door claim.Address, task *sched.Task) Question
	// Agreed, if it is set, is called when a majority has answered.
	Agreed func()
	// Friends yields the last Word of each friend who is up.
	Friends iter.Seq[Telling]
	// Secret lasts as long as the router.
	Secret [32]byte
}

// Clock is a router's agreed time.
type Clock struct {
	Config
	task     sched.Task
	disguise disguise

	began   time.Duration // the start, or the end of the last pause
	zero    span          // by the last majority's word; empty without any
	vouched bool          // that majority has answered since began

	// The round under way.
	open     []Question
	answers  []span
	majority int
	asked    time.Duration
	failures int
	dueAt    time.Duration // of the next round
}

// span holds the Unix time at which the loop's time was 0.
type span struct{ earliest, latest time.Duration }

func (s span) middle() time.Duration { return s.earliest + (s.latest-s.earliest)/2 }

func (s span) near(t time.Duration) bool { return t >= s.earliest-slack && t <= s.latest+slack }

// New returns a clock that has heard nobody yet.
func New(config Config) *Clock {
	c := &Clock{Config: config, disguise: newDisguise(config.Secret, config.Wall())}
	c.task.Run = c.run
	c.Restart()
	return c
}

// Restart says that the router may have been paused, or put back to an earlier moment. It has new witnesses asked.
func (c *Clock) Restart() {
	c.endRound()
	c.began, c.vouched, c.failures, c.dueAt = c.Loop.Now(), false, 0, 0
	c.Review()
}

// Review says that it may have become possible to ask.
func (c *Clock) Review() {
	if c.Loop.Now() >= c.dueAt {
		c.Loop.Wake(&c.task)
	}
}

// Own returns the router's own Unix time.
func (c *Clock) Own() int64 { return c.Wall() }

// Unix returns the agreed time: the router's own, unless its witnesses contradict that and its friends do not all bear it out.
func (c *Clock) Unix() int64 {
	own, now := c.Wall(), c.Loop.Now()
	if !c.vouched || c.zero.near(time.Duration(own)*time.Second+time.Second/2-now) {
		return own
	}
	witnessed := int64((c.zero.middle() + now) / time.Second)
	if !within(own, witnessed, farOff) && c.borneOut(own) {
		return own
	}
	return witnessed
}

// Started returns a Unix time that is no earlier than the last Restart, if witnesses have vouched for one.
func (c *Clock) Started() (unix int64, ok bool) {
	return int64((c.zero.latest + c.began) / time.Second), c.vouched
}

func (c *Clock) run() {
	now := c.Loop.Now()
	c.open = slices.DeleteFunc(c.open, func(q Question) bool {
		unix, ok := q.Answer()
		if ok {
			q.Close()
			said := time.Duration(min(max(unix, 0), 1<<32)) * time.Second
			c.answers = append(c.answers, span{said - now, said + time.Second - c.asked})
		}
		return ok
	})
	if zero, ok := agreed(c.answers, c.majority); ok {
		c.endRound()
		c.zero, c.vouched, c.failures, c.dueAt = zero, true, 0, now+sched.Between(c.Rand, askEvery/2, askEvery*3/2)
		if zero.latest-zero.earliest > 2*slack { // they were held up on the way, and bound the time too loosely
			c.dueAt = now + sched.Around(c.Rand, time.Minute)
		}
		if c.Agreed != nil {
			c.Agreed()
		}
	}
	if now >= c.dueAt {
		c.startRound()
	}
	if now < c.dueAt {
		c.Loop.At(&c.task, c.dueAt)
	}
}

// agreed returns the median of a majority of answers that agree. Its latest time is the latest of any of them, since one may be alone in its honesty.
func agreed(answers []span, majority int) (median span, ok bool) {
	slices.SortFunc(answers, func(a, b span) int { return cmp.Compare(a.middle(), b.middle()) })
	for i := 0; i < len(answers) && i+majority <= len(answers); i++ {
		group := answers[i : i+majority]
		median = group[majority/2]
		if !slices.ContainsFunc(group, func(s span) bool { return !s.near(median.middle()) }) {
			for _, s := range group {
				median.latest = max(median.latest, s.latest)
			}
			return median, true
		}
	}
	return span{}, false
}

func (c *Clock) startRound() {
	c.endRound()
	doors, known := c.Doors()
	c.majority, c.asked = min(known, witnesses)/2+1, c.Loop.Now()
	if len(doors) < c.majority {
		return
	}
	for _, i := range c.Rand.Perm(len(doors))[:min(len(doors), witnesses)] {
		if q := c.Ask(doors[i], &c.task); q != nil {
			c.open = append(c.open, q)
		}
	}
	if len(c.open) > 0 {
		c.dueAt = c.asked + sched.Doubled(firstWait, c.failures, longestWait)
		c.failures++
	}
}

func (c *Clock) endRound() {
	for _, q := range c.open {
		q.Close()
	}
	c.open, c.answers = nil, nil
}

// Time is what a Clock tells the other parts of a router.
type Time interface {
	Unix() int64
	Own() int64
	Started() (unix int64, ok bool)
}
