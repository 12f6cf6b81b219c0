package session

// An ack says that the holder's router has the bytes, and its program may yet hang up on them. A reader that must know
// asks for a receipt. The holder's acks then stay one short, of the bytes and of their end, until its program has
// closed the stream with all of them taken. So a receipt is an ordinary ack, and outlasts the loss of a flow like one.

// WantReceipt makes a reader find out what Delivered reports. It must come before the first Write.
func (s *Stream) WantReceipt() {
	s.wantsReceipt = true
	s.m.Loop.Wake(&s.task)
}

// askForReceipt goes before any data on each attachment, since the last may have lost it.
func (s *Stream) askForReceipt() {
	if s.dialer != nil && s.wantsReceipt && s.attached() && !s.attachments[0].askedReceipt {
		s.attachments[0].askedReceipt = true
		s.attachments[0].channel.Send(append(s.m.buffer(), recordWantReceipt))
	}
}

// OwesReceipt reports whether a visitor's reader has asked for a receipt.
func (s *Stream) OwesReceipt() bool { return s.visitor != nil && s.wantsReceipt }

// Disown says that not all which was read from the stream has reached its program.
func (s *Stream) Disown() { s.spilt = true }

func (s *Stream) withholdsReceipt() bool { return s.OwesReceipt() && (!s.closed || s.spilt) }

// staysForReceipt reports whether a holder outlasts its finished stream: until it has a verdict,
// and then until the reader hangs up, since the ack with a good one may be lost.
func (s *Stream) staysForReceipt() bool {
	return s.OwesReceipt() && (!s.closed || s.inEnded && !s.spilt && s.m.leaving == nil)
}

// ackKind asks for an ack in return if this may be the last chance.
func (s *Stream) ackKind() byte {
	if s.dialer != nil && s.wantsReceipt && s.inEnded && s.told.Received < s.received && !s.Delivered() {
		return recordPing
	}
	return recordAck
}

// Delivered reports whether the other end is known to have taken all that was written.
func (s *Stream) Delivered() bool {
	return s.endAcked || !s.stranded && s.peerConsumed == s.written()
}
