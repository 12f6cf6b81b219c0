package session

// An ack says that the holder's router has the bytes, and its program may yet hang up on them. A reader that must know
// asks for a receipt. The holder's acks then stay one short, of the bytes and of their end, until its program has
// closed the stream with all of them taken. So a receipt is an ordinary ack, and outlasts the loss of a flow like one.

func (d *dialer) wantReceipt() {
	d.wantsReceipt = true
	d.pipe.wake()
}

// askForReceipt goes before any data on each attachment, since the last may have lost it.
func (d *dialer) askForReceipt() {
	if p := d.pipe; d.wantsReceipt && p.attached() && !p.attachments[0].askedReceipt {
		p.attachments[0].askedReceipt = true
		p.attachments[0].channel.Send(append(d.m.buffer(), recordWantReceipt))
	}
}

// ackKind asks for an ack in return if this may be the last chance.
func (d *dialer) ackKind() byte {
	if p := d.pipe; d.wantsReceipt && p.inEnded && p.told.Received < p.received && !p.Delivered() {
		return recordPing
	}
	return recordAck
}

func (p *pipe) oweReceipt() { p.owesReceipt = true }

// OwesReceipt reports whether a visitor's reader has asked for a receipt.
func (p *pipe) OwesReceipt() bool { return p.owesReceipt }

// Disown says that not all which was read from the stream has reached its program.
func (p *pipe) Disown() { p.spilt = true }

func (p *pipe) withholdsReceipt() bool { return p.owesReceipt && (!p.closed || p.spilt) }

// staysForReceipt reports whether a holder outlasts its finished stream: until it has a verdict,
// and then until the reader hangs up, since the ack with a good one may be lost.
func (p *pipe) staysForReceipt() bool {
	return p.owesReceipt && (!p.closed || p.inEnded && !p.spilt && !p.half.stops())
}

// Delivered reports whether the other end is known to have taken all that was written.
func (p *pipe) Delivered() bool {
	return p.endAcked || !p.stranded && p.peerConsumed == p.written()
}
