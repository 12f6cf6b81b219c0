package session

import "time"

// The size of an answer is not known when its request is admitted, and a slow program is given many before it answers one.
// So the backlog can overshoot by minutes of its leg's time. Fresh visitors then overtake it, a few at a time.
// See journal/bugs/site-stays-full-after-a-crowd.md.
const (
	overshotAbove = maxBacklog * 5 / 4
	// Those who overtake may take this much of the backlog, and overtakersGain times as much of a leg as those who wait.
	overtakersRoom, overtakersGain = maxBacklog / 4, 3
	// Each that stays to ask again slows all open connections, so none overtakes while those take this much.
	stayersRoom = 2 * maxBacklog
	// While more fresh visitors than this are queued, the crowd is still there, and the backlog is better worked off.
	mostFresh = 64
)

// overshoot shares the legs between a backlog that is far too long and the visitors who overtake it.
type overshoot struct {
	waiting, overtaking int // their parts of the backlog
	renewed             int // the part that answers further requests of open connections
	stayed              int // the part of that whose connections once overtook
	queued, fresh       int // visitors
	owed                int // bytes that those who wait are owed, times overtakersGain
}

func (o *overshoot) count(v *visitor, backlog int) {
	if v.overtakes {
		o.overtaking += backlog
	} else {
		o.waiting += backlog
	}
	if v.askedAgain {
		o.renewed += backlog
	}
	if v.overtook {
		o.stayed += backlog
	}
}

// lasts reports whether open connections alone keep the backlog too long for late visitors, who would then wait for ever.
func (o *overshoot) lasts() bool { return o.renewed > lateBacklog }

// hasRoom also holds for a few who have been kept waiting. Open connections ask again without being admitted, and can keep the backlog full for good.
func (o *overshoot) hasRoom(waited time.Duration) bool {
	needed := o.fresh <= mostFresh && o.waiting > overshotAbove || o.queued < crowd && waited >= quiet
	return needed && o.overtaking < overtakersRoom && o.owed < overtakersRoom && o.stayed < stayersRoom
}

func (o *overshoot) sent(v *visitor, bytes int) {
	if v.overtakes {
		o.owed = min(o.owed+bytes, maxBacklog)
	} else {
		o.owed = max(o.owed-overtakersGain*bytes, 0)
	}
}

// roomKeptFor is how long an answer that is not written yet counts in the backlog. That is brief, or long polls would take all of it.
// Overtakers can take only their own room.
func (v *visitor) roomKeptFor() time.Duration {
	if v.overtakes {
		return longestWait
	}
	return 2 * reviewGap
}
