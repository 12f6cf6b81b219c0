package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The reserve lies behind an idle link, so it is quick however sound the busy leg is.
func TestPicturesThatFillANarrowLineMoveNoEntryOrGuard(t *testing.T) {
	for _, narrow := range []int{0, 12} {
		for _, kbit := range [][2]time.Duration{{128, 128}, {20_000, 256}} { // at first, and then
			t.Run(fmt.Sprint(narrow, int(kbit[0])), func(t *testing.T) {
				t.Parallel()
				m := newMesh(t, 24, 1)
				owner, reader := m.routers[0], m.routers[12]
				m.routers[narrow].byteTime = 8 * time.Millisecond / kbit[0]
				m.start().run(20 * time.Second)
				block := owner.claim(2)
				m.routers[narrow].byteTime = 8 * time.Millisecond / kbit[1]
				m.run(10 * time.Second)
				entries, guards := reader.node.Entries(), owner.node.Guards()
				var pictures []*fetch
				for range 32 {
					pictures = append(pictures, reader.fetch(block, 50))
				}
				m.must("the pictures come", 4*time.Minute, func() bool {
					if reader.node.Entries()[0] != entries[0] || owner.node.Guards()[0] != guards[0] {
						t.Fatalf("after %v the entry or the guard is another", m.loop.Now()-pictures[0].began)
					}
					return !slices.ContainsFunc(pictures, func(f *fetch) bool { return !f.done() })
				})
				for _, picture := range pictures {
					picture.from(owner, time.Second)
				}
			})
		}
	}
}
