package session

import (
	"cmp"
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
)

// Missing reports whether other holders answer a reader's hellos, while its own is silent.
func (s *Stream) Missing() bool {
	t := &s.dialer.attempt
	switch {
	case s.err != nil || !s.established || t.misled == 0:
		return false
	case t.misled == 1 && s.received >= pageSize: // once may be a mere wrong turn
		return false
	}
	return !s.attached() || s.loop.Now() >= s.heard+freshFor // or its own holder is only slow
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
		if a.attempt < s.dialer.attempt.passed && !a.channel.Notified {
			until = max(until, a.began+LongSilence)
		}
	}
	return until
}

// GreetedAt returns when the hello left that a dialled stream was last attached by, or the present if there is none.
func (s *Stream) GreetedAt() time.Duration { return cmp.Or(s.dialer.attempt.greetedAt, s.loop.Now()) }

// DialAnother starts a new stream to the same service, which none of the holders of the given streams gets a byte of.
// Those must be s, or related to it by DialAnother. It looks only for a few round trips, and then fails with
// ErrUnreachable, which also matches ErrNoOther and ErrNotYet where those apply.
func (s *Stream) DialAnother(avoid ...*Stream) *Stream {
	d, id, e := s.dialer, s.id, &search{}
	_, _ = d.m.Source.Read(id[len(id.family()):])
	id[len(id)-1] |= 1 // see streamID.first
	for _, earlier := range avoid {
		if earlier.established {
			e.avoid = append(e.avoid, earlier.dialer.avoidedMark())
		}
	}
	other := d.m.dial(terms{id: id, link: s.link, service: s.service}, e, opening{seed: d.opening.seed, beside: s.ticket.Holder})
	if d.wantsReceipt {
		other.wantReceipt()
	}
	if t := &d.attempt; t.misled > 0 && s.err == nil {
		other.attempt.picks.choose(t.picks.other)
	} else {
		other.attempt.picks.choose(t.picks.pick + 1)
	}
	return other.stream
}
