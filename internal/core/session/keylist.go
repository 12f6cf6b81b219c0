package session

import "lanternwick.org/wick/internal/core/claim"

// expectKeyList lets a herald answer a hello with the key list of an inner gate, which ends that flow.
func (s *Stream) expectKeyList(a *attachment, current claim.Claim) {
	if s.link.Bare() || s.m.TakeKeyList == nil {
		return
	}
	a.channel.NoReply = func(record []byte) {
		d := s.dialer
		switch isList, listed := s.m.TakeKeyList(s.link, &current, record); {
		case listed && d.keyLists < mostHolders:
			// The way is sound, so the next hello is no retry. But a hostile herald could send lists for ever.
			d.keyLists, d.hellos, d.hurried = d.keyLists+1, max(d.hellos-1, 0), true
		case isList && !listed && a.pick == d.pick:
			d.pick++ // another holder may know of the link
		}
	}
}
