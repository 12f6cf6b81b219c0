package sim

import (
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// counter reads a router's routing messages as they leave.
type counter struct {
	tunnel.Handler
	sim   *Sim
	named []*block // by ID; a router uses the same IDs on all its links
}

func (r *Router) countUpdates(handler tunnel.Handler) tunnel.Handler {
	return &counter{Handler: handler, sim: r.sim}
}

func (c *counter) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := c.Handler.Fill(now, p, buf)
	routing, _, _ := node.SplitPayload(buf[:n])
	var m route.Message
	for d := (route.Decoder{Network: c.sim.Network, Rest: routing}); len(d.Rest) > 0 && d.Next(&m) == nil; {
		if m.Kind != route.Update {
			continue
		}
		if missing := int(m.ID) + 1 - len(c.named); missing > 0 {
			c.named = append(c.named, make([]*block, missing)...)
		}
		if m.Named {
			c.named[m.ID] = c.sim.byName[m.Name.Address]
		}
		// The warm-up is left out, also because all cores would fight over the counters.
		if b := c.named[m.ID]; b != nil && now >= c.sim.Warmup {
			b.updates.Add(1)
		}
	}
	return n
}
