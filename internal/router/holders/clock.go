package holders

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// How wrong a holder's clock is would tell the others which machine it is, so each time that they see has a secret offset.

func offsetBy(secret home.Key, greatest time.Duration) time.Duration {
	drawn := claim.Derive(secret, "wick clock offset 1")
	return (time.Duration(binary.BigEndian.Uint64(drawn[:])%uint64(2*greatest)) - greatest).Truncate(time.Millisecond)
}

// ClockOffset is what a first holder adds to the times in its edition. Only it reads those.
func (s *Site) ClockOffset() time.Duration { return offsetBy(s.Secret, 10*time.Second) }

// agreedTime is that by which a follower dates its history. Other routers have set its seconds, so the offset hides only their fraction.
func (s *Site) agreedTime() (_ time.Time, vouched bool) {
	behind, unvouched := time.Duration(0), false
	if s.ClockBehind != nil {
		behind, unvouched = s.ClockBehind()
	}
	return time.Now().Add(behind + offsetBy(s.Following.Key, time.Second/2)), !unvouched
}
