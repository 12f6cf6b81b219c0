package hide

import (
	"time"

	"lanternwick.org/wick/internal/core/route"
)

// turmoil tells from the table when the whole mesh is busy. Silence and lost
// tests then prove nothing, and answering them would make it busier. Every
// router sees the same turmoil, so they back off together without a message.
type turmoil struct{ records, renewals, repairs debt }

// toll is the calm that one event asks for. Turmoil begins when more than
// grace is owed, and goes on for at most memory after the events stop.
type toll struct{ each, grace, memory time.Duration }

var (
	// Our beacon may only be queued behind the others.
	recordToll = toll{each: 20 * time.Millisecond, grace: 4 * time.Second, memory: 10 * time.Second}
	// Every router checks and stores each new beacon. Owners wait in proportion
	// to the last burst, so bursts that they cause themselves cannot keep coming.
	renewalToll = toll{each: 250 * time.Millisecond, grace: 10 * time.Second, memory: 2 * time.Minute}
	repairToll  = toll{each: 5 * time.Millisecond, grace: 10 * time.Second, memory: time.Minute}
)

type debt struct {
	count  uint64        // of the events, at the last look
	calmAt time.Duration // when only the grace will be owed
}

func (d *debt) note(now time.Duration, count uint64, t toll) {
	owed := time.Duration(count-d.count) * t.each
	d.count, d.calmAt = count, min(max(d.calmAt, now-t.grace)+owed, now+t.memory)
}

func (t *turmoil) note(now time.Duration, stats route.Stats) {
	t.records.note(now, stats.Verified, recordToll)
	t.renewals.note(now, stats.Renewed, renewalToll)
	t.repairs.note(now, stats.Repairs, repairToll)
}

func (h *Hider) inTurmoil() bool { return h.survey.turmoil.lasts(h.now()) }

func (t *turmoil) lasts(now time.Duration) bool {
	return now < max(t.records.calmAt, t.renewals.calmAt, t.repairs.calmAt)
}
