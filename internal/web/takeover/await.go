package takeover

import (
	"errors"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

// ErrMissing says that other holders of a block answer, while a stream's own is silent. It may yet return.
var ErrMissing = errors.New("the holder is missing")

// Patience limits the wait for a missing holder; see session.Stream.Patience. The zero value sets no limit.
type Patience struct {
	Found time.Time // when another holder was, which would serve a new connection
	Long  bool
}

// Left returns how much longer to wait for a stream's holder, which may be sched.Never. It returns 0 and nil if the holder is
// there, and an error if the stream has ended or the patience has. Now and uptime are the present by our clock and by the stream's.
func (p Patience) Left(s *session.Stream, now time.Time, uptime time.Duration) (time.Duration, error) {
	switch {
	case s.Readable(), s.Err() == nil && !s.Missing():
		return 0, nil
	case s.Err() != nil:
		return 0, s.Err()
	case p.Found.IsZero():
		return sched.Never, nil
	}
	switch until := s.Patience(uptime-now.Sub(p.Found), p.Long); {
	case until == sched.Never:
		return until, nil
	case until > uptime:
		return until - uptime, nil
	}
	return 0, ErrMissing
}

// HasTaken reports whether a stream's holder is known to have read n bytes, or has begun to answer. See Step.Taken.
func HasTaken(s *session.Stream, n uint64) bool {
	return s.Readable() || s.Err() == nil && s.Taken() >= n
}
