package session

import (
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
)

const (
	// confirmWait is how long a holder keeps a stream whose reader has sent
	// nothing but hellos, unless it has acted on them: then the reader may have
	// half an answer, and the stream must outlast an outage like any other.
	confirmWait = 30 * time.Second
	// Hellos cost three key exchanges each; this keeps them to about half a core.
	helloGap   = 500 * time.Microsecond
	helloBurst = 1000
	// Answering a race twice saves a round trip if one way is dead. If readers
	// race because the line is full, it fills it further. So it is rationed.
	duplicateGap   = 250 * time.Millisecond
	duplicateBurst = 32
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
	// Admits says which links open the block; nil admits all. A hello that it
	// refuses gets no reply.
	Admits func(claim.Link) bool
	// Probe is the block's ProbePass. A ping that carries it needs no link.
	Probe claim.Pass
}

// ProbePass returns the pass with which a claim's holders ping it.
func ProbePass(key claim.ServingKey) claim.Pass {
	raw := claim.Derive(key, "wick probe pass 1")
	return claim.Pass(raw[:])
}

func (h *Holder) admits(link claim.Link, service Service) bool {
	return h.Admits == nil || h.Admits(link) || service.Kind == Ping && h.Probe != claim.Pass{} && link.Pass == h.Probe
}

func (h *Holder) mark(id streamID) [8]byte {
	mark := claim.Derive(h.Secret, "wick ticket 1", id[:])
	return [8]byte(mark[:])
}

// Serve answers the hello that arrived first on end, by way of a herald. It
// returns the stream, or nil if the hello was refused.
func (m *Manager) Serve(end *flow.End, record []byte, holder *Holder, herald claim.Address) *Stream {
	s := m.serve(end, record, holder, entrance{holder.Block, herald})
	if s == nil {
		end.Close()
	}
	return s
}

func (m *Manager) serve(end *flow.End, record []byte, holder *Holder, from entrance) *Stream {
	if end.Closed() || !m.hellos.Take(m.Loop.Now(), helloGap, helloBurst) {
		return nil
	}
	c, message, err := channel.Answer(end, m.Source, holder.Key, record)
	if err != nil {
		return nil
	}
	var h hello
	early, ok := fixed.Cut(message, &h)
	link := claim.Link{Block: holder.Block, Secret: h.Secret, Pass: h.Pass}
	if !ok || len(early) > MaxEarly || !holder.admits(link, h.Service) {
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
	case s == nil && h.Service.Kind != Ping && !m.host.lobbyHasRoom(from):
		m.replays.spend(h.ID, h.Stamp, m.Unix()) // its reader may be served by another holder
		c.Send(fixed.Append(m.buffer(), &reply{Outcome: outcomeElsewhere}))
		return nil
	case s == nil:
		if h.Received != 0 {
			return nil
		}
		s = m.newStream(h.ID, link, h.Service)
		m.host.enter(s, from)
		m.accepted[h.ID], s.ticket.Holder = s, holder.mark(h.ID)
		_, _ = m.Source.Read(s.ticket.Copy[:])
		// Other early data is dropped, and the reader sends it again. So what one
		// hello carries is used at most once, by all holders and their restarts together.
		if h.Beacon == [8]byte(holder.Signed[:]) && holder.Signed != (claim.Hash{}) && m.replays.fresh(h.ID, h.Stamp, m.Unix()) {
			s.in.Write(early)
			s.earlyStamp, s.received = h.Stamp, uint64(len(early))
			s.hold(len(early))
		}
	case s.link == link && (h.Attempt <= s.attempt || s.established && !resumes):
		// Unanswered, a late hello or a stand-in's would be offered to every tether, and this one shunned.
		c.Send(fixed.Append(m.buffer(), &reply{Outcome: outcomeElsewhere}))
		return nil
	case s.link != link || h.Received < s.acked || s.acknowledged(h.Received) != nil:
		return nil
	}

	if len(s.attachments) >= maxAttachments {
		oldest := s.attachments[0]
		s.detach(func(a *attachment) bool { return a == oldest })
	}
	s.attempt, s.stamp, s.heard = h.Attempt, max(s.stamp, h.Stamp), m.Loop.Now()
	muted := len(s.attachments) > 0 && !m.duplicates.Take(m.Loop.Now(), duplicateGap, duplicateBurst)
	s.attachments = append(s.attachments, &attachment{
		channel: c, attempt: h.Attempt, ready: true, muted: muted, sent: h.Received, arrived: s.received,
	})
	c.Send(fixed.Append(m.buffer(), &reply{Received: s.received, Ticket: s.ticket}))
	s.ackOwed = resumes // the last ack may have been lost, and the reply has no Consumed
	end.Watch(&s.task)
	return s
}
