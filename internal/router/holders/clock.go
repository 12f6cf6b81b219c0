package holders

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
)

const greatestOffset = mirror.GreatestOffset

// ClockOffset is what a first holder adds to the times of its changes. How wrong its clock is would tell followers which machine it is.
func (s *Site) ClockOffset() time.Duration {
	drawn := claim.Derive(s.Secret, "wick clock offset 1")
	return (time.Duration(binary.BigEndian.Uint64(drawn[:])%uint64(2*greatestOffset)) - greatestOffset).Truncate(time.Millisecond)
}

// A reading is that of a first holder's clock, by which a follower judges the times of the changes that it has missed.
type reading struct {
	Now int64 `json:"now"` // Unix seconds, with the ClockOffset
	// Since are the changes from before the clock was last set, or the router started.
	Since edition.Vector `json:"since,omitempty"`
}

// readClock notes whether the clock has been set since it was last read.
func (v *view) readClock(now time.Time) {
	if v.clockRead.IsZero() || (now.Round(0).Sub(v.clockRead.Round(0))-now.Sub(v.clockRead)).Abs() > time.Second {
		v.clockSet = v.vector()
	}
	v.clockRead = now
}

func (s *Site) readingAt(v view) *reading {
	v.readClock(time.Now())
	return &reading{v.clockRead.Add(s.ClockOffset()).Round(time.Second).Unix(), v.clockSet}
}

// compareClocks is told a reading that has come with some changes.
func (v *view) compareClocks(theirs *reading, changes edition.Vector) {
	if theirs != nil && time.Since(time.Unix(theirs.Now, 0)).Abs() <= mirror.ClocksAgree {
		v.timedAfter, v.timed = theirs.Since, changes
	}
}

func (s *Site) onOwnClock(given time.Time) time.Time {
	if given.IsZero() {
		return given
	}
	return given.Add(-s.ClockOffset())
}
