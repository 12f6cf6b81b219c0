package leak_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// The claim under test: given that the same records enter at the same door at the same
// moments, moving blocks to other owners changes no routing or directory message on any link.

const (
	ordinaryRouters = 80
	movedBlocks     = 12
	claimGap        = 4 * time.Second
	// Each record is held at the door that it enters by until this long after the claim.
	enterAt = 1900 * time.Millisecond
)

// exactMesh has links without jitter, loss or a rate worth mentioning, so that
// flows cannot delay routing. Records enter at its last router: a far-off leaf,
// which no leg passes through and nobody takes as a guard.
func exactMesh(t *testing.T) *workload.Workload {
	w, err := workload.Generate(workload.NewRecipe(ordinaryRouters, 1))
	if err != nil {
		t.Fatal(err)
	}
	far := workload.Direction{DelayUS: 150_000}
	w.Links = append(w.Links, workload.Link{A: 13, B: ordinaryRouters, AToB: far, BToA: far})
	w.Routers = append(w.Routers, ordinaryRouters)
	for i := range w.Links {
		for _, d := range []*workload.Direction{&w.Links[i].AToB, &w.Links[i].BToA} {
			*d = workload.Direction{DelayUS: d.DelayUS, RateKbit: 1 << 40}
		}
	}
	w.Blocks, w.Loads, w.Events = nil, nil, nil
	return w
}

// wiretap writes down the routing and directory messages that one router sends, and can hold back its flows.
type wiretap struct {
	tunnel.Handler
	network claim.Network
	sent    map[tunnel.PeerID][]string
	holding bool
	held    [][]byte
}

func (w *wiretap) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := w.Handler.Fill(now, p, buf)
	parts, _ := node.SplitPayload(buf[:n])
	if len(parts.Routing) > 0 {
		w.sent[p] = append(w.sent[p], fmt.Sprintf("%d %x", now.Milliseconds(), parts.Routing))
	}
	// A beacon's salt is random, so its bytes and hashes are left out.
	var m directory.Message
	for batch := parts.Directory; len(batch) > 0; {
		batch, _ = m.Cut(batch)
		var heralds []claim.Address
		if m.Record != nil {
			m.Name, heralds = directory.NameOf(w.network, m.Record), m.Record.Beacon.Heralds()
		}
		w.sent[p] = append(w.sent[p], fmt.Sprint(now.Milliseconds(), m.Kind, m.Level, m.Stored, m.Block, m.Range, m.Name.Block(), m.Name.Stored(), heralds))
	}
	return n
}

func (w *wiretap) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	parts, _ := node.SplitPayload(payload)
	if w.holding {
		w.held, parts.Frames = append(w.held, slices.Clone(parts.Frames)), nil
	}
	w.Handler.Deliver(now, p, parts.Append(nil))
}

// release is for a router with one friend.
func (w *wiretap) release(now time.Duration, _ *node.Node) {
	for _, frames := range w.held {
		w.Handler.Deliver(now, 0, frames)
	}
	w.holding, w.held = false, nil
}

// messagesWith claims the same blocks at the given owners, fails the same
// routers, and returns the messages on each link direction.
func messagesWith(t *testing.T, owners []int, legs int, victims []int) map[[2]int][]string {
	w := exactMesh(t)
	taps, heralds := make([]wiretap, len(w.Routers)), map[claim.Address][]claim.Address{}
	var mesh *sim.Sim
	mesh = sim.New(w, sim.Options{
		Ideal: true, Warmup: 10 * time.Second, Workers: 1, Follow: []int{},
		Hiding: node.Policy{DoorShare: 1, Draw: func(block claim.Address, _ []claim.Address) []claim.Address { return heralds[block] }},
		Configure: func(r *sim.Router, config *node.Config) {
			tap := &taps[r.Number]
			if tap.sent == nil {
				tap.network, tap.sent = mesh.Network, map[tunnel.PeerID][]string{}
			}
			config.Hiding.PostAt = mesh.Router(ordinaryRouters).Door()
			config.Intercept = func(h tunnel.Handler) tunnel.Handler {
				tap.Handler = h
				return tap
			}
		},
	})
	run := func(d time.Duration) { mesh.RunUntil(mesh.Now() + d) }
	run(mesh.Warmup)

	holdings, draws := make([]owner.Holding, len(owners)), rand.New(rand.NewPCG(1, 1))
	hold := func(block int) {
		mesh.Router(owners[block]).Do(func(now time.Duration, n *node.Node) { n.Hold(now, holdings[block]) })
	}
	for block := range owners {
		key := claim.ServingKey{1, byte(block)}
		holdings[block] = owner.Holding{Claim: claim.BlockKey{2, byte(block)}.Sign(mesh.Network, 1, key), Key: key, Legs: legs}
		address := holdings[block].Claim.Address(mesh.Network)
		for _, herald := range draws.Perm(ordinaryRouters)[:claim.MaxHeralds] {
			heralds[address] = append(heralds[address], mesh.Router(herald).Door())
		}
		taps[ordinaryRouters].holding = true
		hold(block)
		run(enterAt)
		mesh.Router(ordinaryRouters).Do(taps[ordinaryRouters].release)
		run(claimGap - enterAt)
	}
	for _, victim := range victims {
		mesh.Apply(workload.Event{Do: workload.Kill, Router: victim})
		run(15 * time.Second)
		mesh.Apply(workload.Event{Do: workload.Restart, Router: victim, Disk: workload.DiskKept})
		for block, holder := range owners {
			if holder == victim {
				hold(block)
			}
		}
		run(15 * time.Second)
	}

	messages := map[[2]int][]string{}
	for r, router := range mesh.Routers() {
		if known := router.Node().Directory().Len(); known != len(owners) {
			t.Fatalf("router %d knows %d of %d blocks", r, known, len(owners))
		}
		for p, sent := range taps[r].sent {
			messages[[2]int{r, int(p)}] = sent
		}
	}
	if len(messages) != 2*len(w.Links) {
		t.Fatalf("%d of %d link directions carried messages", len(messages), 2*len(w.Links))
	}
	return messages
}

func TestMovingBlocksChangesNoRoutingMessage(t *testing.T) {
	long.Test(t)
	t.Parallel()
	scattered, hoarded := make([]int, movedBlocks), slices.Repeat([]int{41}, movedBlocks)
	for block := range scattered {
		scattered[block] = 5 + 6*block
	}
	// An owner in one run only, an owner in both, the door that records enter by, and a bystander.
	victims := []int{11, 41, ordinaryRouters, 30}
	differing := func(legs int) (count int) {
		a, b := messagesWith(t, scattered, legs, victims), messagesWith(t, hoarded, legs, victims)
		for link := range a {
			if !slices.Equal(a[link], b[link]) {
				count++
			}
		}
		return count
	}
	if count := differing(2); count > 0 {
		t.Errorf("messages differ on %d link directions", count)
	}
	if differing(0) == 0 {
		t.Error("the comparison cannot tell even when owners herald their own blocks")
	}
}
