package session

import "lanternwick.org/wick/internal/core/claim"

// expectKeyList lets a herald answer a hello with the key list of an inner gate, which ends that flow.
func (s *Stream) expectKeyList(a *attachment, current claim.Claim) {
	if s.link.Bare() || s.m.TakeKeyList == nil {
		return
	}
	a.channel.NoReply = func(record []byte) {
		d := s.dialer
		isList, listed := s.m.TakeKeyList(s.link, &current, record)
		if listed {
			d.keyLists++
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

// GotKey reports whether a herald has answered a hello with a list that has a key for the stream's link.
func (s *Stream) GotKey() bool { return s.dialer.keyLists > 0 }
