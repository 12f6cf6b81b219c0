package holders

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
)

const greatestOffset = mirror.GreatestOffset

// ClockOffset is what a first holder adds to the times of its changes. How wrong its clock is would tell followers which machine it is.
func (s *Site) ClockOffset() time.Duration {
	drawn := claim.Derive(s.Secret, "wick clock offset 1")
	return (time.Duration(binary.BigEndian.Uint64(drawn[:])%uint64(2*greatestOffset)) - greatestOffset).Truncate(time.Millisecond)
}

func (s *Site) onOwnClock(given time.Time) time.Time {
	if given.IsZero() {
		return given
	}
	return given.Add(-s.ClockOffset())
}
