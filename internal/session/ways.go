package session

import (
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/flow"
)

const (
	// detourMemory is short, since a door can tell that streams by it share a reader.
	detourMemory = 5 * time.Minute
	maxDetours   = 1024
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
	direct, detour, known := Way{}, m.newDetour(), m.detours[s.block]
	fresh := m.Loop.Now() < known.until
	if len(s.attachments) > 0 {
		if fresh && known.way != d.borrowed { // another stream has found it meanwhile
			detour, d.borrowed = known.way, known.way
		}
		switch d.races++; d.races {
		case 1:
			return []Way{detour}
		case 2:
			return []Way{detour, {Path: flow.Vary}}
		}
		return []Way{detour, m.newDetour(), {Path: flow.Stray}}
	}
	if fresh && d.failures == 0 && d.only == nil {
		d.borrowed = known.way
		// Direct goes last, so that the holder drops the detour's hello if that comes later.
		return []Way{known.way, direct}
	}
	// A holder that turns a new stream away may have room at another herald.
	if d.failures%4 == 3 || d.misled > 0 && !s.established {
		return []Way{detour}
	}
	return []Way{direct}
}

func (m *Manager) newDetour() Way { return Way{Detour: m.rand.Uint64() | 1} }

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
	}
}
