package session

// An answer tells a reader that its upload arrived. A program that has already ended its own direction can give none,
// and its router may hold megabytes that it has yet to read. Then the ack of the upload's end stands for the answer.

// withholdsEnd reports whether a holder leaves the reader's end unacknowledged, until its program has read up to it.
func (s *Stream) withholdsEnd() bool {
	return s.visitor != nil && s.outEnded && s.inEnded && s.in.Len() > 0 && s.told.Received < s.received
}

// WantReceipt makes a reader find out what Delivered reports, even from a holder that closes before the reader's end.
func (s *Stream) WantReceipt() { s.wantsReceipt = true }

// ackKind asks for an ack in return if this may be the last chance.
func (s *Stream) ackKind() byte {
	if s.wantsReceipt && s.inEnded && s.told.Received < s.received && !s.Delivered() {
		return recordPing
	}
	return recordAck
}

// Delivered reports whether the other end is known to have taken all that was written.
func (s *Stream) Delivered() bool { return s.endAcked || s.peerConsumed == s.written() }
