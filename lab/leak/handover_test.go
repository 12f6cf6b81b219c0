package leak_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/workload"
)

// linkedByHandOvers writes the logs of a mesh in which each holder has its own
// guard, and each herald starts when start says, and scores the linking of blocks.
func linkedByHandOvers(t *testing.T, start func(guardToHerald time.Duration) time.Duration) *leak.Share {
	const doors, blocks = 60, 120
	w, err := workload.Generate(workload.NewRecipe(600, 1))
	if err != nil {
		t.Fatal(err)
	}
	m, random := friendmap.New(w, node.LinkCost), rand.New(rand.NewPCG(1, 1))
	var logs []*observe.Log
	for _, o := range w.Observers {
		logs = append(logs, &observe.Log{Router: o, Until: time.Minute})
	}
	announce := func(name route.Name, origins []int, starts []time.Duration) {
		for _, log := range logs {
			log.Names = append(log.Names, name)
		}
		for i, origin := range origins {
			tree := m.Tree(origin)
			for _, log := range logs {
				for _, l := range m.Links[log.Router] {
					log.Updates = append(log.Updates, observe.Update{
						At: starts[i] + (tree.RTT[l.To]+l.RTT)/2, Friend: int32(l.To), Name: int32(len(log.Names) - 1),
						Metric: uint16(tree.Metric[l.To]), Form: observe.Routed,
					})
				}
			}
		}
	}
	doorRouters := random.Perm(len(w.Routers))[:doors]
	for i, router := range doorRouters {
		announce(route.Name{Address: claim.Address{1, byte(i)}, Door: true}, []int{router}, []time.Duration{0})
	}
	var addresses []claim.Address
	w.Blocks, w.Loads, w.Events = make([]workload.Block, blocks), nil, nil
	for block := range w.Blocks {
		w.Blocks[block].Holders, addresses = []int{block / 2}, append(addresses, claim.Address{2, byte(block)})
		var heralds []int
		var starts []time.Duration
		for _, i := range random.Perm(doors)[:claim.MaxHeralds] {
			heralds, starts = append(heralds, doorRouters[i]), append(starts, start(m.Tree(doorRouters[i]).RTT[doorRouters[block/2]]))
		}
		announce(route.Name{Address: addresses[block]}, heralds, starts)
	}
	return leak.Evaluate(w, observe.Manifest{Addresses: addresses}, logs).Linking["routing-hand-over"]
}

func TestHeraldsThatStartInTurnLinkBlocksByTheirGuard(t *testing.T) {
	t.Parallel()
	const beyondLuck = 5 // times a blind guess, which a few lucky pairs cannot reach
	if share := linkedByHandOvers(t, func(rtt time.Duration) time.Duration { return rtt * 3 / 2 }); share.Low < beyondLuck*share.Blind {
		t.Errorf("heralds that start as they are reached: %v linked", share)
	}
	if share := linkedByHandOvers(t, func(time.Duration) time.Duration { return time.Second }); share.Low >= beyondLuck*share.Blind {
		t.Errorf("heralds that start together: %v linked", share)
	}
}
