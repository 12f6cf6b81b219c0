package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
)

// busiest returns the friend to whom a router has sent most.
func (r *router) busiest() (friend int) {
	most := uint64(0)
	for id, f := range r.friends {
		if sent := r.node.Tunnels().Info(r.m.loop.Now(), tunnel.PeerID(id)).SentBytes; sent > most {
			friend, most = f, sent
		}
	}
	return friend
}

// pagesArrive asks for a page every 3 s, and wants each within 30 s.
func pagesArrive(reader, owner *router, block claim.Address, pages int) {
	reader.m.t.Helper()
	var all []*fetch
	for range pages {
		all = append(all, reader.fetch(block, 50))
		reader.m.run(3 * time.Second)
	}
	for i, f := range all {
		if took := f.from(owner, 30*time.Second); took > 30*time.Second {
			reader.m.t.Errorf("page %d took %v", i, took)
		}
	}
}

func TestASiteGoesRoundALinkThatLosesMostOfItsPackets(t *testing.T) {
	for percent := 30; percent <= 95; percent += 5 {
		for i, ways := range []string{"out", "in", "both"} {
			t.Run(fmt.Sprint(percent, ways), func(t *testing.T) {
				t.Parallel()
				m := newMesh(t, 10, uint64(percent+i)).start()
				owner, reader := m.routers[0], m.routers[5]
				block := owner.claim(2)
				pagesArrive(reader, owner, block, 3)
				friend, loss := owner.busiest(), float64(percent)/100
				m.loss = map[[2]int]float64{}
				if ways != "in" {
					m.loss[[2]int{0, friend}] = loss
				}
				if ways != "out" {
					m.loss[[2]int{friend, 0}] = loss
				}
				pagesArrive(reader, owner, block, 30)
				m.loss = nil
				m.must("the link counts as sound again", time.Minute, func() bool {
					return owner.node.Tunnels().Lossy()|m.routers[friend].node.Tunnels().Lossy() == 0
				})
			})
		}
	}
}

func TestALossyLinkStillServesWhereItIsTheOnlyWay(t *testing.T) {
	m := newMesh(t, 10, 1)
	m.split(5, true)
	m.cut[[2]int{4, 5}], m.cut[[2]int{5, 4}] = false, false
	m.start()
	owner, reader := m.routers[1], m.routers[8]
	block := owner.claim(2)
	m.loss = map[[2]int]float64{{5, 4}: 0.6}
	m.must("the link counts as lossy", time.Minute, func() bool { return m.routers[4].node.Tunnels().Lossy() != 0 })
	pagesArrive(reader, owner, block, 10)
}

func TestAFullLinkIsNotTakenForALossyOne(t *testing.T) {
	m := newMesh(t, 10, 1)
	owner := m.routers[0]
	owner.byteTime = 30 * time.Microsecond
	block := m.start().routers[0].claim(2)
	for _, reader := range m.routers[1:] {
		reader.fetch(block, 2000)
	}
	if m.until(time.Minute, func() bool { return owner.node.Tunnels().Lossy() != 0 }) {
		t.Error("load has changed a metric")
	}
}
