package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func FuzzFriendsPayloads(f *testing.F) {
	f.Add(node.Payload{Sealed: append([]byte{1}, make([]byte, 1400)...)}.Append(nil), node.Payload{Sealed: []byte{0}}.Append(nil))
	f.Add(node.Payload{Routing: []byte{1}, Directory: []byte{1}, Frames: []byte{1}}.Append(nil), []byte{0xfe, 0, 0})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var links tunnel.Handler
		m := nodemesh.New(t, 2, 1)
		m.Routers[0].Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				links = h
				return h
			}
			c.Sealed = func(_ node.Sequence, message []byte) {
				if len(message) > 2048 {
					t.Errorf("a message has %d bytes", len(message))
				}
			}
		}
		m.Start()
		for _, payload := range [][]byte{first, first, second} {
			links.Deliver(m.Loop.Now(), 0, append([]byte{}, payload[:min(len(payload), tunnel.MaxDatagram)]...))
			m.Routers[0].Flush()
			m.Run(time.Second)
		}
	})
}
