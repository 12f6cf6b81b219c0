package session

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// A stream never changes holders. But it tells its user when its holder is missing, and can dial another, so
// that the user may ask again. A reader cannot tell a dead holder from one that is cut off, so only the user,
// who knows whether another holder would serve it, gives up on a holder before maxSilence.
const (
	// resumeWait is how long a stream waits for its holder once another is there. It covers one change of path.
	resumeWait = longestWait + quiet
	// LongSilence is how long a patient user waits for a silent holder. It leaves time to ask another within half a minute.
	LongSilence = 25 * time.Second
	// searchTimeouts is how long DialAnother looks for a holder. There may be none.
	searchTimeouts = 3
)

// Missing reports whether other holders answer a reader's hellos, while its own is silent.
func (s *Stream) Missing() bool {
	d := s.dialer
	switch {
	case s.err != nil || !s.established || d.misled == 0:
		return false
	case d.misled == 1 && s.received >= pageSize: // once may be a mere wrong turn
		return false
	}
	return !s.attached() || s.m.Loop.Now() >= s.heard+freshFor // or its own holder is only slow
}

// Patience returns until when a stream should wait for its missing holder, if another was found at the given time.
// A patient one also waits until its holder has been silent for LongSilence. The result changes as hellos are answered.
func (s *Stream) Patience(found time.Duration, patient bool) time.Duration {
	until := found + resumeWait
	switch {
	case s.attached(): // a flow to a holder that is out of reach is closed, so this one is only slow
		return sched.Never
	case s.carryUntil != 0: // its holder may yet be given the newer claim
		return sched.Never
	case found >= s.heard+LongSilence: // no holder was in reach, and they do not all return at once
		until = found + LongSilence
	case patient:
		until = max(until, s.heard+LongSilence)
	}
	// A hello that is passed on to another holder returns at once. One that later ones have overtaken may be on a slow way to its own.
	for _, a := range s.attachments {
		if a.attempt < s.dialer.passed && !a.channel.Notified {
			until = max(until, a.began+LongSilence)
		}
	}
	return until
}

// Repetition returns what a dialled stream's holder has said of its service.
func (s *Stream) Repetition() Repetition { return s.dialer.repetition }

// GreetedAt returns when the hello left that a dialled stream was last attached by, or the present if there is none.
func (s *Stream) GreetedAt() time.Duration { return cmp.Or(s.dialer.greetedAt, s.m.Loop.Now()) }

// search is the state of a stream from DialAnother.
type search struct {
	avoid   [][8]byte     // holders' marks
	beside  [8]byte       // that of the stream from which it was dialled
	repeats uint16        // see hello
	since   time.Duration // when it last had a reason to hope
	avoided int           // replies from those holders
	putOff  bool          // a holder has said Elsewhere
}

// DialAnother starts a new stream to the same service, which none of the holders of the given streams gets a byte of.
// Those must be s, or related to it by DialAnother. It looks only for a few round trips, and then fails with
// ErrUnreachable, which also matches ErrNoOther and ErrNotYet where those apply.
func (s *Stream) DialAnother(avoid ...*Stream) *Stream {
	id := s.id
	_, _ = s.m.Source.Read(id[len(id.family()):])
	id[len(id)-1] |= 1 // see streamID.first
	other := s.m.dial(id, s.link, s.service, nil)
	other.wantsReceipt = s.wantsReceipt
	d := other.dialer
	d.seed = s.dialer.seed
	d.pick, d.search = s.dialer.pick+1, &search{beside: s.ticket.Holder, since: s.m.Loop.Now()}
	if s.dialer.misled > 0 && s.err == nil {
		d.pick = s.dialer.other
	}
	for _, earlier := range avoid {
		if earlier.established {
			d.search.avoid = append(d.search.avoid, earlier.ticket.Holder)
		}
	}
	return other
}

func (d *dialer) avoids(holder [8]byte) bool {
	return d.search != nil && slices.Contains(d.search.avoid, holder)
}

// tendSearch ends a search that has found no holder, and otherwise sets the alarm for that.
func (s *Stream) tendSearch() {
	d := s.dialer
	if d.search == nil || s.established || d.queued {
		return
	}
	until := max(d.search.since, s.heard) + searchTimeouts*s.m.timeout()
	if s.m.Loop.Now() < until && d.search.avoided <= picksEach {
		s.m.Loop.By(&s.task, until)
		return
	}
	causes := []error{ErrUnreachable}
	if d.search.avoided > 0 {
		causes = append(causes, ErrNoOther)
	}
	if d.search.putOff || d.sentAway {
		causes = append(causes, ErrNotYet)
	}
	s.leave(recordReset, errors.Join(causes...))
}
