package node_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// late returns an error unless the whole document comes as soon as is promised.
func (f *fetch) late() error {
	if f.m.until(promised, f.done); !errors.Is(f.err, io.EOF) || f.took > promised {
		return fmt.Errorf("a page had %d bytes after %v, and %w", f.body.Len(), f.m.loop.Now()-f.began, errors.Join(f.err, errLate))
	}
	return nil
}

var errLate = errors.New("was late")

func TestACappedOwnerServesBothPartsOfASplitMesh(t *testing.T) {
	m := newMesh(t, 21, 1).start()
	owner := m.routers[10]
	block := owner.claim(2)
	for a := range 10 {
		for b := 11; b < 21; b++ {
			m.cut[[2]int{a, b}], m.cut[[2]int{b, a}] = true, true
		}
	}
	m.routers[5].fetch(block, 1).from(owner, promised)
	m.routers[15].fetch(block, 1).from(owner, promised)
	owner.reachCap()
	m.run(promised)
	knownbug.Expect(t, "capped-owner-keeps-cut-off-guard", errors.Join(m.routers[5].fetch(block, 1).late(), m.routers[15].fetch(block, 1).late()))
}

func TestACrowdIsServedWhileItsOwnerHasRoomOnOtherLinks(t *testing.T) {
	m := newMesh(t, 20, 1).start()
	owner := m.routers[0]
	block := owner.claim(2)
	pagesArrive(m.routers[10], owner, block, 3)
	m.routers[owner.busiest()].byteTime = 8 * time.Microsecond // 1 Mbit/s, beside three links of 20
	var crowd []*fetch
	for i := range 400 {
		crowd = append(crowd, m.routers[6+i%8].fetch(block, 50))
		m.run(200 * time.Millisecond)
	}
	var breach error
	for _, f := range crowd {
		if breach = f.late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "crowd-exceeds-one-leg", breach)
}

// afterAGuardCutsPages returns an owner and a fetch, two minutes after its guard began to drop long frames.
func afterAGuardCutsPages(t *testing.T, sparesCalls bool) (*router, *fetch) {
	m := newMesh(t, 24, 1)
	var guard *router
	cutting, onward := false, map[[3]int]bool{} // the flows that routers have opened and their branches, by opener, friend and label
	fresh := map[[3]int]bool{}
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					from := r.friends[p]
					at := [3]int{from, r.number, int(f.Label)}
					switch {
					case f.Kind == flow.KindOpen:
						onward[at], fresh[at] = true, true
					case f.Kind == flow.KindData && fresh[at]:
						onward[at], fresh[at] = !sparesCalls || len(f.Data) < 3 || f.Data[2] != leg.TagKnock, false
					case f.Kind == flow.KindBranch && onward[[3]int{r.number, from, int(f.Parent ^ 1)}]:
						onward[[3]int{r.number, from, int(f.Label ^ 1)}] = true
					}
					return cutting && from == guard.number && len(f.Data) > 1000 && onward[at]
				}}
			}
		}
	}
	owner := m.start().routers[0]
	block := owner.claim(2)
	guard, cutting = m.doorOwner(owner.node.Guards()[0]), true
	m.routers[12].fetch(block, 50)
	m.run(2 * time.Minute)
	return owner, m.routers[12].fetch(block, 50)
}

func TestASiteLeavesAGuardThatPassesTestsAndCutsPagesShort(t *testing.T) {
	owner, page := afterAGuardCutsPages(t, false)
	page.from(owner, promised)
}

func TestASiteLeavesAGuardThatCutsOnlyItsVisitorsPagesShort(t *testing.T) {
	_, page := afterAGuardCutsPages(t, true)
	knownbug.Expect(t, "hostile-guards-keep-a-site-down", page.late())
}

func TestNoPageComesBackFromAGuardThatHasOtherWaysToMostDoors(t *testing.T) {
	m, others := withOutsiders(t, 22, 2, 1)
	ada, owner := others[0], others[1]
	owner.join(ada, m.routers[0])
	ada.join(m.routers[4], m.routers[11], m.routers[18])
	ada.adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	usual := owner.adjust
	owner.adjust = func(c *node.Config) { usual(c); c.Hiding.FirstGuard = ada.node.Door().Address() }
	heard := m.routers[0].hears(owner)
	for _, r := range m.routers {
		r.start()
	}
	owner.allowOnly(ada)
	m.run(20 * time.Second)
	block := owner.claim(2)
	var breach error
	for _, reader := range m.routers[:22] {
		*heard = 0
		if reader.fetch(block, 100).from(owner, promised); *heard > 100<<10 {
			breach = fmt.Errorf("router %d's page left the owner by the friend who is not allowed", reader.number)
		}
	}
	knownbug.Expect(t, "guard-sends-pages-back-through-owner", breach)
}
