package session

// A reset is lost if its flow breaks just then. A reader finds that out when it
// resumes, but a holder never resumes: it would keep the stream, and its program's
// connection, for maxSilence. So a reader that leaves early also pings the
// holder with the stream's ticket, until that is answered or confirmWait has passed.

// sayFarewell starts that ping, if the holder may still be at work on the stream.
func (d *dialer) sayFarewell() {
	switch p := d.pipe; {
	case p.err != nil || p.inEnded && p.endAcked:
	case p.established:
		ping := d.succeed(terms{id: d.id, link: d.link, service: Service{Kind: Ping}, ticket: d.ticket}, ordinary{})
		ping.attempt.picks.choose(d.attempt.picks.pick)
	case d.awaitsReply():
		d.succeed(terms{id: d.id, link: d.link, service: d.service}, heir{}).pipe.inherit(p)
	}
}

// awaitsReply reports whether a stream that has had no reply may yet be given a holder's copy, which its heir must then reset.
func (d *dialer) awaitsReply() bool {
	all := d.pipe.attachments
	return len(all) > 0 && d.service.Kind != Ping && !runs[heir](d) && d.m.Loop.Now() < all[len(all)-1].began+d.m.timeout()
}

// succeed starts a stream that no program has, in place of one that is ending.
func (d *dialer) succeed(t terms, e errand) *dialer {
	next := d.m.dial(t, e, opening{})
	next.attempt.follow(&d.attempt)
	next.pipe.stopReading()
	return next
}

// hearFarewell resets the holder's half of a stream if the hello is its reader's farewell.
func (v *visitor) hearFarewell(h *hello, holder *Holder) {
	if h.Service.Kind == Ping && v.resumedBy(h, holder) {
		v.pipe.finish(ErrReset)
	}
}
