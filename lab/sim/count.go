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
	sim    *Sim
	owners []*Router // of doors, by ID; a router uses the same IDs on all its links
}

func (r *Router) countUpdates(handler tunnel.Handler) tunnel.Handler {
	return &counter{Handler: handler, sim: r.sim}
}

func (c *counter) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := c.Handler.Fill(now, p, buf)
	payload, _ := node.SplitPayload(buf[:n])
	var m route.Message
	for d := (route.Decoder{Rest: payload.Routing}); len(d.Rest) > 0 && d.Next(&m) == nil; {
		if m.Kind != route.Update {
			continue
		}
		if missing := int(m.ID) + 1 - len(c.owners); missing > 0 {
			c.owners = append(c.owners, make([]*Router, missing)...)
		}
		if m.Named {
			c.owners[m.ID] = c.sim.doors[m.Name.Address]
		} else if m.Record != nil {
			c.owners[m.ID] = c.sim.doors[m.Record.Claim.Address(c.sim.Network)]
		}
		// The warm-up is left out, also because all cores would fight over the counters.
		if r := c.owners[m.ID]; r != nil && now >= c.sim.Warmup {
			r.doorUpdates.Add(1)
		}
	}
	return n
}
