package rate

import (
	"cmp"
	"math"
	"time"
)

const (
	// One cut leaves at least leastCut of the line's rate, unless the line carries far less.
	leastCut = 0.75
	// An overflow leaves overflowCut, which is about what TCP leaves, so that the two share the line.
	overflowCut = 0.85
	// After a cut no faster rate is tried for firstHold. That grows fourfold up to longestHold, while cuts find the same rate.
	firstHold, longestHold = 500 * time.Millisecond, 16 * time.Second
	// The rate rises by up to firstReach above what the line has carried, since the uplink may be far too low. After a cut,
	// it is laterReach, and no more than would add overshoot to the queue before the next trial ends.
	firstReach, laterReach, overshoot = 0.3, 0.1, 20 * time.Millisecond
	// Delay that lineCuts in a row have not shortened, each within lineStreak of the last, is jitter or somebody else's queue.
	lineCuts, lineStreak = 4, 5 * time.Second
)

// lineSearch is what a Line remembers of its search for the right rate. That falls when every packet of a trial
// meets a queue, or several tunnels lose packets. It rises when the line is full and some packet meets no queue.
type lineSearch struct {
	step, reach float64
	cutTo       float64
	cutAt       time.Duration
	hold        time.Duration
	heldUntil   time.Duration // no faster rate is tried before

	cuts      int           // in a row that have not shortened the queue
	cutFor    time.Duration // the queue at the last of them
	uncut     float64       // the rate before them
	tolerated time.Duration // it fades while the line is full without it, and ends tolerateFor after the last cut
}

func (s *lineSearch) restart(uplink float64) {
	s.step, s.reach, s.cutTo, s.hold = 4*firstStep, firstReach, uplink, longestHold
	s.endHold()
}

func (s *lineSearch) endHold() { s.heldUntil = longAgo }

// judge sets the rate that a trial calls for.
func (l *Line) judge(now time.Duration, t *lineTrial) {
	s, excess := &l.search, t.leastQueue-l.ownQueue()
	full := l.rate > 0 && t.offered > 0.95*l.rate
	if full {
		l.fullAt = now
	}
	if full && excess <= 0 {
		s.tolerated -= s.tolerated / 16
	}
	if swamped := excess > lowQueue && t.lostMoreThan(crowdedLoss, 2); swamped || now > s.cutAt+tolerateFor {
		s.tolerated, s.cuts, s.uncut = 0, 0, l.rate // so much loss shows that the queue is ours
	}
	// A queue that one tunnel alone has met is for its Controller, which knows that path's holdups.
	queued := excess > s.tolerated+lowQueue && t.several() && (full || t.pressed)
	calm := excess < s.tolerated+lowQueue*5/8
	if cutsHaveWorked := excess < lowQueue+s.tolerated/2 && full && now > s.cutAt+firstHold; cutsHaveWorked || now > s.cutAt+lineStreak {
		s.cuts, s.uncut = 0, l.rate
	}
	if caughtUpFaster := calm && t.carried > l.rate/leastCut; caughtUpFaster {
		s.endHold()
	}
	shrinking := !full && t.offered < leastCut*t.carried // so the queue says nothing against the rate
	overflowed := t.overflowed(excess > lowQueue)
	if overflowed || queued {
		s.reach = min(laterReach, overshoot.Seconds()/t.took.Seconds())
	}
	if overflowed && excess <= lowQueue {
		l.burstLimit.overflow(now, lineBurst)
	}
	switch {
	case overflowed:
		l.slowTo(now, min(t.offered, cmp.Or(l.rate, t.offered))*min(t.arrivedShare(), overflowCut), t.lossy)
		s.uncut = l.rate
	case queued && (t.heldUp || shrinking):
		l.drain(now, t)
	case queued && s.cuts >= lineCuts:
		l.tolerate(excess)
	case queued:
		l.cut(now, t, excess)
	case calm && full && now >= s.heldUntil:
		l.setRate(max(l.rate, min(l.rate*(1+s.step), t.carried*(1+s.reach))), 0)
		s.step = min(s.step*3/2, s.reach)
	}
}

// tolerate undoes the cuts that have not removed a delay.
func (l *Line) tolerate(excess time.Duration) {
	s := &l.search
	s.tolerated, s.cuts = min(excess+excess/2, MaxTolerated), 0
	s.endHold()
	if s.uncut == 0 {
		l.restart()
	} else {
		l.setRate(max(l.rate, s.uncut), 0)
	}
}

// cut slows down to what the line has carried, and further if that has not shortened its queue.
func (l *Line) cut(now time.Duration, t *lineTrial, excess time.Duration) {
	s, rate := &l.search, t.carried*lineShare
	if farLess := rate > 0 && rate <= roundedShare*l.rate; l.rate > 0 && !farLess {
		rate = max(min(rate, 0.99*l.rate), leastCut*l.rate)
	}
	if s.cuts == 0 || excess > s.cutFor*3/4 {
		if s.cuts++; s.cuts > lineCuts/2 {
			rate = min(rate, overflowCut*l.rate)
		}
	}
	s.cutFor = excess
	l.slowTo(now, rate, t.tunnels)
	l.drain(now, t)
}

// drain pauses until the modem has sent all that followed a trial's last packet.
func (l *Line) drain(now time.Duration, t *lineTrial) {
	if l.rate > 0 {
		empty := t.last.at - l.search.tolerated + SendingTime(int(l.total-t.last.total), max(l.rate, min(t.carried, l.rate/leastCut)))
		l.pacer.busyUntil = max(l.pacer.busyUntil, min(empty, now+maxDrain))
	}
}

// slowTo lowers the rate on the evidence of several tunnels.
func (l *Line) slowTo(now time.Duration, rate float64, tunnels uint32) {
	s := &l.search
	l.setRate(max(rate, l.least()), tunnels|l.paced&l.sightings.queuedSince(now-narrowedFor/2))
	s.hold = min(max(4*s.hold, firstHold), longestHold)
	// A line that is far below its uplink may recover at any moment, and only a faster rate can show that.
	if isFarBelowUplink := l.uplink > 0 && l.narrowed(); isFarBelowUplink || math.Abs(l.rate-s.cutTo) > 0.03*s.cutTo {
		s.hold = firstHold
	}
	l.fullAt, s.cutAt, s.cutTo, s.step, s.heldUntil = now, now, l.rate, firstStep, now+s.hold
}
