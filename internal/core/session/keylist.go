package session

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// expectKeyList lets a herald answer a hello with the key list of an inner gate, which ends that flow.
func (s *Stream) expectKeyList(a *attachment, current claim.Claim) {
	if s.link.Bare() || s.m.TakeKeyList == nil {
		return
	}
	a.channel.NoReply = func(record []byte) {
		d := s.dialer
		isList, listed := s.m.TakeKeyList(s.link, &current, record)
		if listed {
			d.keyLists, d.unlisted = d.keyLists+1, unlisted{}
		} else if isList {
			s.noteUnlisted()
		}
		if listed && d.keyLists <= mostHolders {
			// The way is sound, so the next hello is no retry. But a hostile herald could send lists for ever.
			d.hellos, d.hurried = max(d.hellos-1, 0), true
		}
		// Another holder may know of the link. And after a second list, the picked one has had a hello and failed.
		if isList && a.pick == d.pick && (!listed || d.keyLists%2 == 0) {
			d.pick++
		}
	}
}

// unlisted is when the first and the last of a run of key lists came that lack a stream's link.
type unlisted struct{ first, last time.Duration }

func (s *Stream) noteUnlisted() {
	u := &s.dialer.unlisted
	if u.last = s.m.Loop.Now(); u.first <= s.heard {
		u.first = u.last
	}
}

// shutOut reports whether heralds keep stopping the hellos of a silent stream, so that no holder
// can repeat a reset that was lost. One list proves nothing, since it may be an old one.
func (s *Stream) shutOut() bool {
	d := s.dialer
	return s.established && d != nil && d.unlisted.first > s.heard && d.unlisted.last >= d.unlisted.first+resumeWait
}

// GotKey reports whether a herald has answered a hello with a list that has a key for the stream's link.
func (s *Stream) GotKey() bool { return s.dialer.keyLists > 0 }
