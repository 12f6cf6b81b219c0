package study

import (
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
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
	routing, frames, _ := node.SplitPayload(payload)
	passed := node.AppendRouting(nil, routing)
	for len(frames) > 0 {
		var f flow.Frame
		frames, _ = f.Parse(frames) // an error leaves nothing
		opened, known := m.opened[link{p, f.Label}]
		switch {
		case f.Kind == flow.KindOpen:
			m.opened[link{p, f.Label}] = now
		case f.Kind == flow.KindBranch || f.Kind == flow.KindClose:
			delete(m.opened, link{p, f.Label})
		case f.Kind == flow.KindData && known && now-opened > muteAfter:
			continue
		}
		passed = f.Append(passed)
	}
	m.Handler.Deliver(now, p, passed)
}
