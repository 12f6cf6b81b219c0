package session

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
)

const (
	// detourMemory is short, since a door can tell that streams by it share a reader.
	detourMemory = 5 * time.Minute
	maxDetours   = 1024
	// One race in strayEvery has a direct attempt: those that fail tend to fail again.
	strayEvery = 4
)

// knownDetour reached a block while the direct way was silent.
type knownDetour struct {
	way   Way
	until time.Duration
}

// ways returns the attempts to make now. No one way gets round every kind of
// failure: a detour avoids a herald or a friend that swallows flows, and other
// paths avoid a router further on.
func (s *Stream) ways() []Way {
	m, d := s.m, s.dialer
	direct, known := Way{}, m.detours[s.link.Block]
	fresh := m.Loop.Now() < known.until
	if len(s.attachments) > 0 {
		detour := known.way // another stream may have found it meanwhile
		if fresh && detour != d.borrowed {
			d.borrowed = detour
		} else {
			detour = s.newDetour()
		}
		switch d.races++; {
		case d.races == 1:
			return []Way{detour}
		case d.races == 2:
			return []Way{detour, {Path: flow.Vary}}
		case d.races%strayEvery == 3:
			return []Way{detour, s.newDetour(), {Path: flow.Stray}}
		}
		return []Way{detour, s.newDetour(), s.newDetour()}
	}
	if fresh && d.failures == 0 && d.only == nil {
		d.borrowed = known.way
		// Direct goes last, so that the holder drops the detour's hello if that comes later.
		return []Way{known.way, direct}
	}
	// A holder that turns a new stream away may have room at another herald.
	if d.failures%4 == 3 || d.misled > 0 && !s.established {
		return []Way{s.newDetour()}
	}
	return []Way{direct}
}

// newDetour takes the doors in turn, and strays once a race has been lost too.
func (s *Stream) newDetour() Way {
	d := s.dialer
	if d.detour.Turn++; d.detour.Detour == 0 {
		d.detour = Way{Detour: s.m.rand.Uint64() | 1}
	}
	way := d.detour
	if d.races > 0 {
		way.Path = flow.Stray
	}
	return way
}

// learn notes which way was answered first.
func (m *Manager) learn(block claim.Address, way Way, raced bool) {
	now := m.Loop.Now()
	switch known := m.detours[block]; {
	case way.Detour == 0:
		delete(m.detours, block)
	case raced && (known.way != way || now >= known.until):
		if m.detours == nil || len(m.detours) >= maxDetours {
			m.detours = map[claim.Address]knownDetour{}
		}
		m.detours[block] = knownDetour{way, now + detourMemory}
		for _, s := range m.streams {
			if s.link.Block == block && s.stuck() {
				m.Loop.Wake(&s.task)
			}
		}
	}
}

// stuck reports whether a reader's stream has had no answer to two races.
func (s *Stream) stuck() bool {
	return s.dialer != nil && s.dialer.races >= 2 && s.dialer.misled == 0 && len(s.attachments) > 0 && !s.attachments[0].ready
}

// borrow has a stuck stream try a detour that another has found, without waiting for its next race.
func (s *Stream) borrow() {
	if !s.stuck() {
		return
	}
	m, now, known := s.m, s.m.Loop.Now(), s.m.detours[s.link.Block]
	if now >= known.until || known.way == s.dialer.borrowed {
		return
	}
	if _, _, routed := m.Lookup(s.link.Block); routed && m.retries.take(now, false) {
		s.dialer.borrowed = known.way
		s.attach(known.way, true)
	}
}
