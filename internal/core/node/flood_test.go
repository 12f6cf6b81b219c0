package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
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
	m := newMesh(t, 6, 1)
	r, price := m.routers[0], 10
	r.adjust = func(c *node.Config) {
		c.Hiding.ForceDoor = true
		c.Intercept = func(h tunnel.Handler) tunnel.Handler { return pricey{h, uint32(price)} }
	}
	m.start()
	door := r.node.Door().Address()
	if route.Work(door) < price || len(m.routers[2].node.Table().Route(door, nil).Hops) == 0 {
		t.Fatalf("door %x is too cheap or has no route", door)
	}

	price = route.Work(door) + 1
	r.kill()
	r.start()
	m.run(time.Minute)
	if after := r.node.Door().Address(); after != door {
		t.Errorf("a restart moved door %x to %x", door, after)
	}
}
