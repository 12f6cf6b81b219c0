package sim

import (
	"cmp"
	"errors"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/web/takeover"
)

// A simulated reader carries out the steps of package takeover, as package fetch does for a member's.
// Each holder's answer names that holder, so no other can finish one that has begun.

// outage is what a reader keeps for that.
type outage struct {
	state   takeover.Outage
	heardAt time.Time
	had     []*session.Stream // those that the request has been written to
	alarm   time.Duration     // the earliest that is set, unless it has passed

	// These belong to the try under way. Other is nil while there is none.
	other         *session.Stream
	try           takeover.Try
	step          takeover.Step
	facts         takeover.Facts
	otherPatience takeover.Patience
}

// epoch turns the simulator's times into dates.
var epoch = time.Unix(0, 0)

// hear follows bytes from the reader's own holder.
func (rd *reader) hear(now time.Duration) {
	rd.state, rd.heardAt = takeover.Outage{}, epoch.Add(now)
	if rd.other != nil {
		rd.endTry()
	}
}

// outlast follows a read that has brought nothing, and has ended so. It takes all the steps that are due, which
// may move the reader to another stream, and returns the error with which the connection ends, if it does.
func (rd *reader) outlast(now time.Duration, ended error) error {
	for own, date := rd.stream, epoch.Add(now); ; {
		facts := takeover.Facts{HeardAt: rd.heardAt, Written: requestSize, Asks: true, Repeats: true, Begun: len(rd.header) > 0, Lost: ended}
		switch {
		case rd.other != nil:
			if !rd.tendTry(now) {
				return nil
			}
			facts = rd.facts
			facts.Tried = &rd.try
		case !takeover.IsLost(ended) && (ended != nil || !own.Missing()):
			rd.state = takeover.Outage{}
			return ended
		}
		rd.step, rd.state = takeover.Decide(rd.state, facts, date)
		switch rd.step.Action {
		case takeover.Fail:
			return facts.Lost
		case takeover.Repeat:
			rd.facts, rd.try, rd.otherPatience = facts, rd.state.Try(facts, date), takeover.Patience{}
			rd.other = rd.router.node.DialAnother(now, own, rd.had...)
			rd.other.Reopen(requestFor(rd.Fetch))
			rd.watch(rd.other)
		case takeover.Await:
			left, err := rd.step.Patience.Left(own, date, now)
			if err != nil {
				own.Abort()
				return err
			}
			rd.wakeAfter(now, left)
			fallthrough
		case takeover.Sleep:
			rd.wakeAt(now, rd.step.Until)
			return nil
		}
	}
}

// tendTry reports whether the try has ended without moving the reader.
func (rd *reader) tendTry(now time.Duration) bool {
	own, other, t, date := rd.stream, rd.other, &rd.try, epoch.Add(now)
	if left, err := (takeover.Patience{}).Left(own, date, now); left == 0 && err == nil && rd.facts.Lost == nil {
		t.Returned = true
	}
	if !other.Missing() {
		rd.otherPatience = takeover.Patience{}
	} else if rd.otherPatience.Found.IsZero() {
		rd.otherPatience.Found = date
	}
	var first [1]byte
	n, ended := other.Read(first[:])
	left, err := rd.otherPatience.Left(other, date, now)
	switch deadline := t.Deadline(); {
	case t.Returned && takeover.HasTaken(own, rd.step.Taken):
	case n > 0 && !rd.facts.Begun:
		own.Abort()
		rd.leave()
		rd.stream, rd.other, rd.had = other, nil, append(rd.had, other)
		rd.hear(now)
		rd.check(now, first[:])
		return false
	case n > 0:
		t.Heard(date)
		t.Err = takeover.ErrDiffers
	case ended != nil || err != nil:
		t.Err = cmp.Or(ended, err)
	default:
		if !deadline.IsZero() && !date.Before(deadline) {
			t.Err = t.Late(other.Established, epoch.Add(other.GreetedAt()), date)
		}
		if t.Err == nil {
			rd.wakeAt(now, t.Deadline())
			rd.wakeAfter(now, cmp.Or(left, sched.Never))
			return false
		}
	}
	rd.endTry()
	return true
}

func (rd *reader) endTry() {
	if !errors.Is(rd.try.Err, session.ErrRefused) {
		rd.had = append(rd.had, rd.other)
	}
	rd.other.Abort()
	rd.countAttempts(rd.other)
	rd.try.GreetedAt, rd.other = epoch.Add(rd.other.GreetedAt()), nil
}

// wakeAt has the reader look again at a date, unless that is the zero one.
func (rd *reader) wakeAt(now time.Duration, date time.Time) {
	if !date.IsZero() {
		rd.wakeAfter(now, date.Sub(epoch)-now)
	}
}

func (rd *reader) wakeAfter(now, wait time.Duration) {
	if wait == sched.Never || rd.alarm > now && rd.alarm <= now+wait {
		return
	}
	rd.alarm = now + wait
	rd.router.after(rd.alarm, rd.router.when(func(now time.Duration) {
		if rd.stream != nil {
			rd.read(now)
		}
	}))
}
