package flow

import "time"

// WideEnough is the most Mbit/s that a gauge tells apart. A finer one would narrow down who could have chosen a door.
const WideEnough = 50

// ThinBelow is the Mbit/s under which a line makes a poor relay.
const ThinBelow = 5

// Gauge has the other end told, before the next bytes, the narrowest uplink between them.
// Only a door does this: each router then learns of the way ahead of it, and nothing of the opener.
func (e *End) Gauge() { e.s.narrow(e.port.other, WideEnough) }

// Width returns what the other end's Gauge has found in Mbit/s, or 0.
func (e *End) Width() int { return int(e.port.width) }

// WidthBeyond is Width without this router's own uplink.
func (e *End) WidthBeyond() int { return int(e.beyond) }

func (s *Switch) narrow(p *port, mbit uint8) {
	p.width, p.widthOwed = uint8(min(int(mbit), s.UplinkMbit)), true
}

// SetUplink changes UplinkMbit. If the line has proved thin, flows that were gauged as wider are broken, so that their openers gauge again.
func (s *Switch) SetUplink(mbit int) {
	s.UplinkMbit = mbit
	for _, l := range s.links {
		if l != nil && mbit < ThinBelow {
			s.abortAll(l, func(p *port) bool { return p.width >= ThinBelow })
		}
	}
}

// QuickestLink returns the least round trip to any friend that is up, or 0. No one friend can raise it.
func (s *Switch) QuickestLink() (least time.Duration) {
	for _, l := range s.links {
		if l != nil && l.up {
			if rtt := s.Health(l.friend).RTT; least == 0 || rtt < least {
				least = rtt
			}
		}
	}
	return least
}
