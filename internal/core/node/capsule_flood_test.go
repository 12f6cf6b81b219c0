package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/standin"
	"lanternwick.org/wick/internal/harness/virtual"
)

type junk struct{ standin.Scheme }

func (junk) Seal(*claim.Master, claim.Slot, *[32]byte) (slotkey.Capsule, bool) {
	return slotkey.Capsule{1}, true
}

type costly struct {
	standin.Scheme
	opened *bool
}

func (c costly) Open(k []byte, s *slotkey.Capsule) ([32]byte, bool) {
	*c.opened = true
	return c.Scheme.Open(k, s)
}

func TestZZFlood(t *testing.T) {
	for _, cost := range []time.Duration{6 * time.Millisecond, 50 * time.Millisecond} {
		for _, c := range []struct {
			flooders, blocks int
			boxes            bool
		}{{0, 1, false}, {4, 1, true}, {4, 3, true}, {4, 1, false}} {
			m := nodemesh.New(t, 16, 11)
			m.Delay = 40 * time.Millisecond
			holder, reader := m.Routers[0], m.Routers[8]
			opened := new(bool)
			holder.Adjust = func(c *node.Config) {
				c.Scheme = costly{opened: opened}
				c.Work = func(job, done func()) {
					*opened = false
					if job(); !*opened {
						done()
						return
					}
					virtual.At(&m.Loop, m.Loop.Now()+cost, func() { holder.Node.Advance(m.Loop.Now()); done(); holder.Flush() })
				}
			}
			flooders := []*nodemesh.Router{m.Routers[5], m.Routers[6], m.Routers[10], m.Routers[11]}[:c.flooders]
			for _, f := range flooders {
				f.Adjust = func(c *node.Config) { c.Scheme = junk{} }
			}
			m.Start()
			m.Run(20 * time.Second)
			var blocks []claim.Address
			for range 4 {
				h := m.Holding(m.Secret(), 1, 2)
				holder.Held = append(holder.Held, h)
				holder.Node.Hold(m.Loop.Now(), h)
				holder.Flush()
				blocks = append(blocks, h.Claim.Address(nodemesh.Network))
			}
			m.Run(time.Minute)
			var task func()
			n := 0
			task = func() {
				n++
				f := flooders[n%len(flooders)]
				s := f.Node.Open(m.Loop.Now(), claim.Link{Block: blocks[n%c.blocks]}, nodemesh.Web, []byte{0, 1}, session.Opening{Early: 2, Nameless: c.boxes})
				f.Flush()
				virtual.At(&m.Loop, m.Loop.Now()+900*time.Millisecond, s.Abort)
				virtual.At(&m.Loop, m.Loop.Now()+6700*time.Microsecond, task)
			}
			if c.flooders > 0 {
				task()
			}
			m.Run(4 * time.Second)
			out := fmt.Sprintf("cost %v %+v:", cost, c)
			ways := []struct {
				b       int
				private bool
			}{{0, false}, {3, false}, {0, true}}
			all := make([][]*nodemesh.Fetch, 3)
			for range 15 {
				for i, way := range ways {
					all[i] = append(all[i], reader.Read(reader.Node.Open(m.Loop.Now(), claim.Link{Block: blocks[way.b]}, nodemesh.Web, []byte{0, 1}, session.Opening{Early: 2, Nameless: !way.private}), 1))
					m.Run(91 * time.Millisecond)
				}
			}
			for i, name := range []string{"same site", "other site", "same, no box"} {
				var took []time.Duration
				for _, f := range all[i] {
					took = append(took, f.From(holder, promised).Round(time.Millisecond))
				}
				slices.Sort(took)
				out += fmt.Sprintf("  %v med %v max %v;", name, took[7], took[14])
			}
			fmt.Println(out)
		}
	}
}
