package session

import (
	"time"

	"lanternwick.org/wick/internal/channel"
	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/fixed"
	"lanternwick.org/wick/internal/flow"
)

const (
	// confirmWait is how long a holder keeps a stream whose reader has sent
	// nothing but hellos, unless it has acted on them: then the reader may have
	// half an answer, and the stream must outlast an outage like any other.
	confirmWait = 30 * time.Second
	maxStreams  = 8192
	// A full table spares a stream in use for leastLife, and the oldest safeStreams for good.
	safeStreams = maxStreams / 4
	leastLife   = 10 * time.Second
	// Hellos cost three key exchanges each; this keeps them to about half a core.
	helloGap   = 500 * time.Microsecond
	helloBurst = 1000
)

// Holder is a block that this router may answer for.
type Holder struct {
	Block claim.Address
	Key   channel.Key
	// Signed is the block's best beacon, if this router signed it. A hello
	// names one beacon, so at most one holder acts on its early data.
	Signed claim.Hash
	// Secret tells this holder from others of the claim, and outlasts a restart.
	Secret [32]byte
}

func (h *Holder) mark(id streamID) [8]byte {
	mark := claim.Derive(h.Secret, "wick ticket 1", id[:])
	return [8]byte(mark[:])
}

// Serve answers the hello that arrived first on end. It returns the stream, or
// nil if the hello was refused.
func (m *Manager) Serve(end *flow.End, record []byte, holder *Holder) *Stream {
	s := m.serve(end, record, holder)
	if s == nil {
		end.Close()
	}
	return s
}

func (m *Manager) serve(end *flow.End, record []byte, holder *Holder) *Stream {
	if end.Closed() || !m.hellos.Take(m.Loop.Now(), helloGap, helloBurst) {
		return nil
	}
	c, message, err := channel.Answer(end, m.Source, holder.Key, record)
	if err != nil {
		return nil
	}
	var h hello
	early, ok := fixed.Cut(message, &h)
	if !ok || len(early) > MaxEarly {
		return nil
	}

	s, resumes := m.accepted[h.ID], h.Resume != ticket{}
	switch {
	case resumes && (s == nil || s.ticket != h.Resume):
		outcome := outcomeElsewhere
		if h.Resume.Holder == holder.mark(h.ID) {
			outcome = outcomeGone
		}
		c.Send(fixed.Append(m.buffer(), &reply{Outcome: outcome}))
		return nil
	case s == nil && h.Service.Kind != Ping && !m.Published(holder.Block, h.Service):
		c.Send(fixed.Append(m.buffer(), &reply{Outcome: outcomeRefused}))
		return nil
	case s == nil:
		if h.Received != 0 || !m.makeRoom() {
			return nil
		}
		s = m.newStream(h.ID, holder.Block, h.Service)
		m.accepted[h.ID], s.ticket.Holder = s, holder.mark(h.ID)
		_, _ = m.Source.Read(s.ticket.Copy[:])
		// Other early data is dropped, and the reader sends it again. So what one
		// hello carries is used at most once, by all holders and their restarts together.
		if h.Beacon == [8]byte(holder.Signed[:]) && holder.Signed != (claim.Hash{}) && m.replays.fresh(h.ID, h.Stamp, m.Unix()) {
			s.in.Write(early)
			s.earlyStamp, s.received = h.Stamp, uint64(len(early))
			m.buffered += len(early)
		}
	case s.block != holder.Block || h.Attempt <= s.attempt || h.Received < s.acked || s.acknowledged(h.Received) != nil:
		return nil
	}

	if len(s.attachments) >= maxAttachments {
		oldest := s.attachments[0]
		s.detach(func(a *attachment) bool { return a == oldest })
	}
	s.attempt, s.stamp, s.heard = h.Attempt, max(s.stamp, h.Stamp), m.Loop.Now()
	s.attachments = append(s.attachments, &attachment{channel: c, attempt: h.Attempt, ready: true, sent: h.Received, arrived: s.received})
	c.Send(fixed.Append(m.buffer(), &reply{Received: s.received, Ticket: s.ticket}))
	s.ackOwed = resumes // the last ack may have been lost, and the reply has no Consumed
	end.Watch(&s.task)
	return s
}

// makeRoom evicts a stream if the table is full.
func (m *Manager) makeRoom() bool {
	if len(m.accepted) < maxStreams {
		return true
	}
	victim := m.expendable()
	if victim != nil {
		victim.finish(ErrUnreachable)
	}
	return victim != nil
}

// expendable returns a stream that nobody is using, or else the newest that has
// had its time. So idle streams that fill the table stop no page, and end no
// connection that was there before them.
func (m *Manager) expendable() (newest *Stream) {
	grown := 0
	for _, s := range m.streams {
		switch {
		case s.dialer != nil:
		case !s.established || len(s.attachments) == 0:
			return s
		case m.Loop.Now()-s.began >= leastLife:
			if grown++; newest == nil || s.began > newest.began {
				newest = s
			}
		}
	}
	if grown <= safeStreams {
		return nil
	}
	return newest
}

// announce gives the holder's program a stream once it cannot be a replay: its
// hello was fresh, or its reader has used the keys of this handshake.
func (s *Stream) announce() {
	if s.announced || !s.established && s.earlyStamp == 0 {
		return
	}
	s.announced = true
	if s.service.Kind == Ping {
		s.Close()
	} else {
		s.m.Accept(s)
	}
}
