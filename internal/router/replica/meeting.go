package replica

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A Peer is the other holder of a meeting, as its greeting or welcome has shown it.
type Peer struct {
	Key       home.Key
	Period    uint64      // the name of its period
	Under     claim.Claim // the block's, when it was recognised
	Visiting  bool        // this holder has begun the meeting
	WithFirst bool
	Older     bool // it is a follower of a release that does not ask its arbiters
}

// A Meeting is a connection on which two holders tell each other of every change, for as long as it lasts.
type Meeting struct {
	Peer
	// Line is the caller's connection. It tells one meeting from another, since each event replaces the Meeting.
	Line    any
	Told    *Position // nil until the other holder's first message has been taken in
	HeardAt time.Time
	Merged  bool // this holder has had all that the other has told of

	foreign  bool // what the follower has may be another router's, or of a folder that is no longer published
	unjudged bool // as in the Intake that has yet to be Taken
	waived   bool // as in the Position
	diverged bool // a follower owes its whole edition
	// hearsFirst is the other follower's HearsFirst, from the last message that was heard. Told has that only once the message is taken.
	hearsFirst bool

	// A message may have been long on its way, and the way back may be stalled. Only the answer to a ping shows that the other holder
	// has heard this one, and so when it may at the earliest take it to be away.
	ping, pong uint64        // the last that this holder has sent, and heard
	pingedAt   time.Time     // when it first sent that, until the answer has come
	sureAt     time.Time     // when it sent the last that was answered, or else began the meeting
	trip       time.Duration // that the answer took
}

// isLate reports whether the answer to a ping is.
func (s *State) isLate(m *Meeting) bool {
	return !m.pingedAt.IsZero() && s.Since(m.pingedAt) > m.trip*3/2+500*time.Millisecond
}

// Ping returns the number for a visitor's message.
func (s *State) Ping(line any) uint64 {
	m := s.own(line)
	if m == nil {
		return 0
	} else if m.pingedAt.IsZero() {
		m.ping, m.pingedAt = m.ping+1, s.Now
	}
	return m.ping
}

var untold = &Position{}

// Theirs returns the other holder's position, which is zero before it has told one, or if there is no meeting.
func (m *Meeting) Theirs() *Position {
	if m == nil || m.Told == nil {
		return untold
	}
	return m.Told
}

// Fresh reports whether there is a meeting, and the other holder's next message is not yet overdue.
func (s *State) Fresh(m *Meeting) bool {
	return m != nil && (m.HeardAt.IsZero() || s.Since(m.HeardAt) < Overdue)
}

func (s *State) find(pass func(*Meeting) bool) *Meeting {
	if at := slices.IndexFunc(s.Meetings, pass); at >= 0 {
		return s.Meetings[at]
	}
	return nil
}

// Meets reports whether some meeting passes a test.
func (s *State) Meets(pass func(*Meeting) bool) bool { return s.find(pass) != nil }

// On returns the meeting on a line, or nil once that has ended.
func (s *State) On(line any) *Meeting { return s.find(func(m *Meeting) bool { return m.Line == line }) }

// WithFirst returns a follower's meeting with its first holder, or nil.
func (s *State) WithFirst() *Meeting { return s.find(func(m *Meeting) bool { return m.WithFirst }) }

// With returns a meeting in which this holder has merged with another, or nil.
func (s *State) With(key home.Key) *Meeting {
	return s.find(func(m *Meeting) bool { return m.Key == key && m.Merged })
}

// Missing returns those of some holders that it is not With.
func (s *State) Missing(keys []home.Key) []home.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key home.Key) bool { return s.With(key) != nil })
}

// Met returns one meeting for each holder with which this one has merged, the first holder's first.
func (s *State) Met() []*Meeting { return s.oneEach(func(m *Meeting) bool { return m.Merged }) }

// Heard is Met, but has each holder before the edition has its news. So there is always somebody to ask for their bytes.
func (s *State) Heard() []*Meeting {
	return s.oneEach(func(m *Meeting) bool { return !m.HeardAt.IsZero() })
}

func (s *State) oneEach(pass func(*Meeting) bool) (met []*Meeting) {
	for _, m := range s.Meetings {
		if pass(m) && m.WithFirst {
			met = slices.Insert(met, 0, m)
		} else if pass(m) && !slices.ContainsFunc(met, func(other *Meeting) bool { return other.Key == m.Key }) {
			met = append(met, m)
		}
	}
	return met
}

// hasMerged reports whether nothing is still to come from a holder that has just been found.
func (s *State) hasMerged() bool { return !s.Meets(func(m *Meeting) bool { return !m.Merged }) }

// Meet adds a meeting, unless it is a visit that is not needed. A holder that visits again has given up its last visit.
func (s *State) Meet(line any, p Peer) (begun bool) {
	s.End(func(old *Meeting) bool {
		return old.Key == p.Key && (old.Period != p.Period || !p.Visiting && !old.Visiting) || old.WithFirst && p.WithFirst && old.Key != p.Key
	})
	if begun = !p.Visiting || !s.Meets(func(old *Meeting) bool { return old.Key == p.Key }); begun {
		s.Meetings = append(s.Meetings, &Meeting{Peer: p, Line: line, sureAt: s.Now})
	}
	return begun
}

// End drops the meetings that pass a test. The caller closes the line of each meeting that an event has dropped.
func (s *State) End(pass func(*Meeting) bool) {
	s.Meetings = slices.DeleteFunc(slices.Clone(s.Meetings), pass)
}

// own returns the meeting on a line for an event to change, or nil.
func (s *State) own(line any) *Meeting {
	at := slices.Index(s.Meetings, s.On(line))
	if at < 0 {
		return nil
	}
	s.Meetings = slices.Clone(s.Meetings)
	s.Meetings[at] = new(*s.Meetings[at])
	return s.Meetings[at]
}

// Joined returns the keys of the followers that a block's state knows.
func Joined(b *home.Block) (keys []home.Key) {
	for _, h := range b.Holders {
		if h.Joined() {
			keys = append(keys, h.Key)
		}
	}
	return keys
}

// Followers returns the site's, present or not.
func (s *State) Followers() []home.Key {
	if b := s.World.Block(); b != nil {
		return append(Joined(b), s.Unlisted...)
	}
	return nil
}

func nameOf(key home.Key) string { return string(key[:]) }

func namesOf(keys []home.Key) (names []string) {
	for _, key := range keys {
		names = append(names, nameOf(key))
	}
	return names
}

func without(keys, others []home.Key) []home.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key home.Key) bool { return slices.Contains(others, key) })
}
