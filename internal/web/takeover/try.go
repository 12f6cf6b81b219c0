package takeover

import (
	"errors"
	"os"
	"time"

	"lanternwick.org/wick/internal/core/session"
)

// errStillSearching ends a try whose hellos have waited for their turn. That shows nothing of another holder.
var errStillSearching = errors.New("no holder has been found yet")

// A Try is one further stream to the connection's service. Its user sets the exported fields once it has ended.
type Try struct {
	Err       error     // why it cannot finish the answer; nil if FindTaker has found one
	GreetedAt time.Time // when the hello left that attached its stream
	Returned  bool      // the connection's own holder has been back meanwhile

	began    time.Time // when its answer did, or else when it was dialled
	heard    bool
	greeted  time.Time // GreetedAt, once that is known to have waited for its turn
	deadline time.Time // its outage's
	timed    bool      // the program has part of an answer. One of which it has nothing may take any time to begin
}

// Try starts the one that a step calls for.
func (o Outage) Try(f Facts, now time.Time) Try {
	return Try{began: now, deadline: o.deadline, timed: f.Begun}
}

// Heard notes that the other holder has sent bytes, or has taken the stream of FindTaker.
func (t *Try) Heard(now time.Time) {
	if !t.heard {
		t.began, t.heard = now, true
	}
}

// Gained notes that an answer of a stated length has come closer. Only that shows that it will catch up in the end, since any other may be a live feed.
func (t *Try) Gained(now time.Time) { t.deadline = now.Add(session.LongSilence) }

// Deadline returns when to call Late, or the zero time for never.
func (t *Try) Deadline() time.Time {
	if !t.timed {
		return time.Time{}
	}
	return later(t.deadline, later(t.began, t.greeted).Add(leastTry))
}

// Late returns the error with which a try ends at its deadline, or nil if that has moved.
func (t *Try) Late(hasHolder func() bool, greetedAt, now time.Time) error {
	switch {
	case t.heard:
	case !hasHolder():
		return errStillSearching
	case t.greeted.IsZero() && now.Sub(greetedAt) < leastTry:
		t.greeted = greetedAt
		return nil
	}
	return os.ErrDeadlineExceeded
}
