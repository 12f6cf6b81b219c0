package slowlines

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestASiteGoesRoundALinkThatLosesMostOfItsPackets(t *testing.T) {
	long.Test(t)
	for percent := 30; percent <= 95; percent += 5 {
		for i, ways := range []string{"out", "in", "both"} {
			t.Run(fmt.Sprint(percent, ways), func(t *testing.T) {
				t.Parallel()
				m := nodemesh.New(t, 10, uint64(percent+i)).Start()
				owner, reader := m.Routers[0], m.Routers[5]
				block := owner.Claim(2)
				nodemesh.PagesArrive(reader, owner, block, 3)
				friend, loss := owner.Busiest(), float64(percent)/100
				m.Loss = map[[2]int]float64{}
				if ways != "in" {
					m.Loss[[2]int{0, friend}] = loss
				}
				if ways != "out" {
					m.Loss[[2]int{friend, 0}] = loss
				}
				nodemesh.PagesArrive(reader, owner, block, 30)
				m.Loss = nil
				m.Must("the link counts as sound again", time.Minute, func() bool {
					return owner.Node.Tunnels().Lossy()|m.Routers[friend].Node.Tunnels().Lossy() == 0
				})
			})
		}
	}
}

func TestALossyLinkStillServesWhereItIsTheOnlyWay(t *testing.T) {
	m := nodemesh.New(t, 10, 1)
	m.Split(5, true)
	m.Cut[[2]int{4, 5}], m.Cut[[2]int{5, 4}] = false, false
	m.Start().Run(14 * time.Second) // those beside the cut wait for their friends
	owner, reader := m.Routers[1], m.Routers[8]
	block := owner.Claim(2)
	m.Loss = map[[2]int]float64{{5, 4}: 0.6}
	m.Must("the link counts as lossy", time.Minute, func() bool { return m.Routers[4].Node.Tunnels().Lossy() != 0 })
	nodemesh.PagesArrive(reader, owner, block, 10)
}

func TestAFullLinkIsNotTakenForALossyOne(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 10, 1)
	owner := m.Routers[0]
	owner.ByteTime = 30 * time.Microsecond
	block := m.Start().Routers[0].Claim(2)
	for _, reader := range m.Routers[1:] {
		reader.Fetch(block, 2000)
	}
	if m.Until(time.Minute, func() bool { return owner.Node.Tunnels().Lossy() != 0 }) {
		t.Error("load has changed a metric")
	}
}
