package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
)

// A new stream stops asking for a site that is asleep, because its hello waits at the doors until a holder returns.
// Any door can forge their notice. So it must have come from two heralds, and again for a hello that was hidden from the entry.
const (
	// longAwayGap leaves the next hello time to arrive before the doors drop the last.
	longAwayGap = channel.LongWait - 5*time.Second
	// noticeWithin is how long a herald takes to give the notice.
	noticeWithin = 3 * time.Second
)

// longAway is what doors have said of a new stream's holders.
type longAway struct {
	herald channel.Notice // the first to say so
	twice  bool           // another has too
	hidden uint32         // the number of the first hello that was sent after that
}

// heardNotices takes in what the doors have said of one hello.
func (t *attempt) heardNotices(a *attachment) {
	for _, from := range a.channel.LongAway {
		switch l := &t.longAway; {
		case l.herald == 0:
			l.herald = from
		case from != l.herald && !l.twice && !t.pipe.established:
			l.twice, l.hidden = true, t.count+1
		}
	}
}

// waitsForSleeper reports whether doors hold a hello of the given number, or a later one, for holders that are long away.
func (t *attempt) waitsForSleeper(from uint32) bool {
	return t.longAway.twice && !t.pipe.established && t.misled == 0 && slices.ContainsFunc(t.pipe.attachments, func(a *attachment) bool {
		return !a.ready && a.attempt >= from && len(a.channel.LongAway) > 0
	})
}

// restUntil returns the time before which no hello is of use. If the newest brings no notice, the usual retries go on.
func (t *attempt) restUntil() time.Duration {
	switch {
	case t.hurried || t.count < t.longAway.hidden:
		return 0
	case t.waitsForSleeper(t.count):
		return t.last + longAwayGap
	case t.waitsForSleeper(t.count - 1):
		return t.last + noticeWithin + t.timeout()
	}
	return 0
}

// LongAway reports whether two heralds have said that every holder of a dialled stream's block has been away for a minute.
// That may be forged, and the stream goes on trying.
func (s *Stream) LongAway() bool { return s.dialer.attempt.waitsForSleeper(0) }
