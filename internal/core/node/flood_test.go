package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// pricey has every friend state a price for new doors, as in a flood.
type pricey struct {
	tunnel.Handler
	bits uint32
}

func (h pricey) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	h.Handler.Deliver(now, p, payload)
	listed := route.Message{Kind: route.Listed, Number: h.bits << 1}
	h.Handler.Deliver(now, p, node.AppendRouting(nil, new(route.Encoder).Append(nil, &listed)))
}

func TestOnlyANewDoorPaysThePriceOfAFlood(t *testing.T) {
	m := nodemesh.New(t, 6, 1)
	r, price := m.Routers[0], 10
	r.Adjust = func(c *node.Config) {
		c.Hiding.ForceDoor = true
		c.Intercept = func(h tunnel.Handler) tunnel.Handler { return pricey{h, uint32(price)} }
	}
	m.Start()
	door := r.Node.Door().Address()
	if route.Work(door) < price || len(m.Routers[2].Node.Table().Route(door, nil).Hops) == 0 {
		t.Fatalf("door %x is too cheap or has no route", door)
	}

	price = route.Work(door) + 1
	r.Kill()
	r.Start()
	m.Run(time.Minute)
	if after := r.Node.Door().Address(); after != door {
		t.Errorf("a restart moved door %x to %x", door, after)
	}
}
