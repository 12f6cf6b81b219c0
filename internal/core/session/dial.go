package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// raceAfter is how long a hello may go unanswered before another takes a
	// different way. Nearly all round trips are shorter.
	raceAfter    = 1500 * time.Millisecond
	maxRaceAfter = 3 * time.Second
	// After a flow breaks the next one starts at once, then at growing gaps.
	retryGap    = 100 * time.Millisecond
	maxRetryGap = time.Second
	// maxAttachments bounds a race. The oldest attempt makes way.
	maxAttachments = 5

	// A reader pings after this much silence, and races a new attachment if the
	// silence goes on until rescueAfter.
	pingAfter   = 4 * time.Second
	rescueAfter = 10 * time.Second
	// speakEvery keeps the holder from giving up during a slow download.
	speakEvery = 30 * time.Second
)

// dialer is the reader's half of a stream: it makes the attachments.
type dialer struct {
	only      *flow.End     // for Probe: the one flow to try
	early     int           // bytes at the start of out that a hello may carry
	last      time.Duration // when the newest attempt began
	notBefore time.Duration // set while there is no route or no budget
	failures  int           // attempts since the last reply
	hellos    int           // retries since the last reply
	races     int           // those of them made while another was still open
	misled    int           // replies from busy or other holders
	skip      int           // the last hello's tag: how many of the herald's tethers to pass over
	detour    Way           // the last new one
	borrowed  Way           // the known detour that this stream has tried
	repeat    *repeat       // nil unless the request is safe to repeat
	standsFor *Stream       // set on a stand-in, which wants any holder but that stream's
	spoke     time.Duration
	pinged    time.Duration
}

// Dial starts a stream and keeps trying until it is closed or its patience
// ends. Early is the start of the stream. A holder acts on no replay of it, but
// a retry, or a stranger's copy, may deliver it to a second holder as well.
func (m *Manager) Dial(link claim.Link, service Service, early []byte) *Stream {
	var id streamID
	_, _ = m.Source.Read(id[:])
	s := m.dial(id, link, service, early)
	if len(early) > 0 && len(early) <= MaxEarly {
		s.dialer.repeat = &repeat{request: slices.Clone(early)}
	}
	return s
}

func (m *Manager) dial(id streamID, link claim.Link, service Service, early []byte) *Stream {
	s := m.newStream(id, link, service)
	s.dialer = &dialer{early: min(len(early), MaxEarly)}
	s.out.Write(early)
	s.hold(len(early))
	m.Loop.Wake(&s.task)
	return s
}

// Probe pings a block once, over the given flow and no other.
func (m *Manager) Probe(link claim.Link, over *flow.End) *Stream {
	s := m.Dial(link, Service{Kind: Ping}, nil)
	s.dialer.only = over
	s.CloseWrite()
	return s
}

// redial pings or starts an attempt if one is due, and returns when to look again.
func (s *Stream) redial() time.Duration {
	d, now := s.dialer, s.m.Loop.Now()
	if now >= s.nextPing() {
		d.pinged, d.spoke = now, now
		s.sendAck(recordPing)
	}
	if now >= max(s.nextAttempt(), d.notBefore) {
		s.try()
	}
	s.borrow()
	return min(s.nextPing(), max(s.nextAttempt(), d.notBefore))
}

func (s *Stream) nextPing() time.Duration {
	d := s.dialer
	return min(max(s.heard, d.pinged)+pingAfter, max(d.spoke, d.pinged)+speakEvery)
}

func (s *Stream) nextAttempt() time.Duration {
	d := s.dialer
	if d.only != nil && s.attempt > 0 {
		return sched.Never
	}
	if len(s.attachments) == 0 {
		return d.last + min(retryGap*time.Duration(d.failures), maxRetryGap)
	}
	race := d.last + min(raceAfter+raceAfter/2*time.Duration(d.races), maxRaceAfter)
	if s.attachments[0].ready {
		if s.room(&s.in) <= 0 {
			s.heard = s.m.Loop.Now() // the silence is our own doing
		}
		return max(race, s.heard+rescueAfter)
	}
	return race
}

func (s *Stream) attach(way Way, retry bool) {
	m, d := s.m, s.dialer
	current, beacon, _ := m.Lookup(s.link.Block)
	if len(s.attachments) >= maxAttachments {
		oldest := s.attachments[slices.IndexFunc(s.attachments, func(a *attachment) bool { return !a.ready })]
		s.detach(func(a *attachment) bool { return a == oldest })
	}

	s.attempt++
	if retry {
		d.hellos++
	}
	message := fixed.Append(m.buffer(), &hello{
		ID: s.id, Attempt: s.attempt, Resume: s.ticket, Service: s.service, Secret: s.link.Secret, Pass: s.link.Pass,
		Received: s.received, Beacon: [8]byte(beacon[:]), Stamp: m.Unix(),
	})
	if !s.established {
		n := s.out.Peek(message[len(message):][:d.early], 0)
		message, s.sent = message[:len(message)+n], uint64(n)
	}
	end := d.only
	if end == nil {
		end = m.Open(s.link.Block, way)
	}
	// Once a holder has turned us away, hellos take the tethers in turn, as only one may lead to ours.
	if d.skip++; d.misled == 0 {
		d.skip = d.races
	}
	c, err := channel.Dial(end, m.Source, &current, byte(d.skip), message)
	if err != nil {
		end.Close()
		return
	}
	s.attachments = append(s.attachments, &attachment{channel: c, attempt: s.attempt, way: way, retry: retry, began: m.Loop.Now(), arrived: s.received})
	end.Watch(&s.task)
}

// replied handles the holder's answer to a hello. The first to answer wins.
func (s *Stream) replied(a *attachment, record []byte) error {
	var r reply
	if _, ok := fixed.Cut(record, &r); !ok {
		return errRecord
	}
	d := s.dialer
	if d.standsFor != nil && r.Outcome == outcomeAttached && r.Ticket.Holder == d.standsFor.ticket.Holder {
		r.Outcome = outcomeElsewhere
	}
	switch r.Outcome {
	case outcomeAttached:
	case outcomeRefused:
		s.finish(ErrRefused)
		return nil
	case outcomeElsewhere:
		s.detach(func(other *attachment) bool { return other == a })
		d.misled++
		return nil
	default:
		return ErrReset
	}
	s.m.retries.earn(s.earnings(a))
	s.m.learn(s.link.Block, a.way, len(s.attachments) > 1)
	s.detach(func(other *attachment) bool { return other != a })
	d.failures, d.races, d.misled, d.hellos, d.notBefore = 0, 0, 0, 0, 0
	a.ready, a.sent, s.ticket = true, r.Received, r.Ticket
	// The ack also proves to the holder that the hello was no replay.
	s.heard, s.established, s.ackOwed = s.m.Loop.Now(), true, true
	return s.acknowledged(r.Received)
}
