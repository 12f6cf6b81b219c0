package session

// Prefer sets the pick that a dialled stream starts with, so that its caller can try each
// of a block's holders in turn. It must come before the first hello is sent.
func (s *Stream) Prefer(pick byte) { s.dialer.pick = pick }
