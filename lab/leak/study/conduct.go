package study

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// muteAfter leaves a leg time to show its path, and lets readers' flows finish.
const muteAfter = 15 * time.Second

// muter swallows what the opener of a leg sends once the leg is old enough,
// whether it ends or passes here. The opener then tries another path.
type muter struct {
	tunnel.Handler
	opened map[link]time.Duration
}

type link struct {
	friend tunnel.PeerID
	label  flow.Label
}

func mute(h tunnel.Handler) tunnel.Handler { return &muter{h, map[link]time.Duration{}} }

func (m *muter) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	parts, _ := node.SplitPayload(payload)
	frames, passed := parts.Frames, node.Payload{Routing: parts.Routing, Directory: parts.Directory}.Append(nil)
	muted := func(label flow.Label) bool {
		opened, known := m.opened[link{p, label}]
		return known && now-opened > muteAfter
	}
	for len(frames) > 0 {
		var f flow.Frame
		frames, _ = f.Parse(frames) // an error leaves nothing
		switch {
		case f.Kind == flow.KindOpen:
			m.opened[link{p, f.Label}] = now
		case f.Kind == flow.KindClose:
			delete(m.opened, link{p, f.Label})
		case f.Kind == flow.KindData && muted(f.Label), f.Kind == flow.KindBranch && muted(f.Parent):
			continue
		}
		passed = f.Append(passed)
	}
	m.Handler.Deliver(now, p, passed)
}

// steerer holds back the routes to all doors but its coalition's for a while
// after each tunnel comes up, so that its friends see only those behind it when they draw.
type steerer struct {
	tunnel.Handler
	delay   time.Duration
	network claim.Network
	ours    map[claim.Address]bool
	links   map[tunnel.PeerID]*steered
}

type steered struct {
	until time.Duration
	ours  map[uint32]bool // by the friend's ID
	held  [][]byte
}

func (s *steerer) Up(now time.Duration, p tunnel.PeerID, fresh bool) {
	if fresh || s.links[p] == nil {
		s.links[p] = &steered{until: now + s.delay, ours: map[uint32]bool{}}
	}
	s.Handler.Up(now, p, fresh)
}

func (s *steerer) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	l := s.links[p]
	if now >= l.until {
		for _, batch := range l.held {
			s.Handler.Deliver(now, p, node.AppendRouting(nil, batch))
		}
		l.held = nil
		s.Handler.Deliver(now, p, payload)
		return
	}
	parts, _ := node.SplitPayload(payload)
	var passed, held []byte
	var passing, holding route.Encoder
	var m route.Message
	for decoder := (route.Decoder{Rest: parts.Routing}); len(decoder.Rest) > 0 && decoder.Next(&m) == nil; {
		if m.Record != nil {
			l.ours[m.ID] = s.ours[m.Record.Claim.Address(s.network)]
		} else if m.Named {
			l.ours[m.ID] = s.ours[m.Name.Address]
		}
		if m.Kind != route.Update || l.ours[m.ID] {
			passed = passing.Append(passed, &m)
		} else {
			held = holding.Append(held, &m)
		}
	}
	if parts.Routing = passed; held != nil {
		l.held = append(l.held, held)
	}
	s.Handler.Deliver(now, p, parts.Append(nil))
}
