package leak_test

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/hide"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// The claim under test: given the same hand-overs to the same heralds at the
// same moments, moving blocks to other owners changes no routing message on any link.

const (
	ordinaryRouters = 80
	heraldRouters   = 6
	movedBlocks     = 12
	claimGap        = 4 * time.Second
	// Each hand-over is held at its herald until this long after the claim.
	handOverAt = 3 * time.Second
	// Data frames this long are hand-overs or keepalives, and not hellos.
	orderBytes = 400
)

// exactMesh has links without jitter, loss or a rate worth mentioning, so that
// flows cannot delay routing. Its last routers are the heralds: far-off leaves,
// which no leg passes through and nobody takes as a guard.
func exactMesh(t *testing.T) *workload.Workload {
	w, err := workload.Generate(workload.NewRecipe(ordinaryRouters, 1))
	if err != nil {
		t.Fatal(err)
	}
	for i := range heraldRouters {
		far := workload.Direction{DelayUS: 150_000}
		w.Links = append(w.Links, workload.Link{A: 13 * i, B: len(w.Routers), AToB: far, BToA: far})
		w.Routers = append(w.Routers, len(w.Routers))
	}
	for i := range w.Links {
		for _, d := range []*workload.Direction{&w.Links[i].AToB, &w.Links[i].BToA} {
			*d = workload.Direction{DelayUS: d.DelayUS, RateKbit: 1 << 40}
		}
	}
	w.Blocks, w.Loads, w.Events = nil, nil, nil
	return w
}

// wiretap hashes all the routing that one router sends, and at a herald holds back hand-overs.
type wiretap struct {
	tunnel.Handler
	sent    map[tunnel.PeerID]hash.Hash
	holding bool
	held    []heldFrame
}

type heldFrame struct {
	from  tunnel.PeerID
	label flow.Label
	bytes []byte
}

func (w *wiretap) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := w.Handler.Fill(now, p, buf)
	if routing, _, _ := node.SplitPayload(buf[:n]); len(routing) > 0 {
		if w.sent[p] == nil {
			w.sent[p] = sha256.New()
		}
		w.sent[p].Write(node.AppendRouting(binary.AppendVarint(nil, now.Milliseconds()), routing))
	}
	return n
}

func (w *wiretap) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	routing, frames, _ := node.SplitPayload(payload)
	passed := node.AppendRouting(nil, routing)
	for len(frames) > 0 {
		var f flow.Frame
		frames, _ = f.Parse(frames)
		behind := slices.ContainsFunc(w.held, func(h heldFrame) bool { return h.from == p && h.label == f.Label })
		if w.holding && (behind || f.Kind == flow.KindData && len(f.Data) >= orderBytes) {
			w.held = append(w.held, heldFrame{p, f.Label, f.Append(nil)})
		} else {
			passed = f.Append(passed)
		}
	}
	w.Handler.Deliver(now, p, passed)
}

func (w *wiretap) release(now time.Duration, _ *node.Node) {
	for _, h := range w.held {
		w.Handler.Deliver(now, h.from, h.bytes)
	}
	w.holding, w.held = false, nil
}

// routingWith claims the same blocks at the given owners, fails the same
// routers, and returns a digest of the routing on each link direction.
func routingWith(t *testing.T, owners []int, legs int, victims []int) map[[2]int]string {
	w := exactMesh(t)
	taps, plans := make([]wiretap, len(w.Routers)), map[claim.Address]claim.Plan{}
	mesh := sim.New(w, sim.Options{
		Ideal: true, Warmup: 10 * time.Second, Workers: 1, Follow: []int{},
		Hiding: hide.Policy{DoorShare: 0.6, MinDoors: 1, Plan: func(block claim.Address, plan *claim.Plan) {
			if legs > 0 {
				*plan = plans[block]
			}
		}},
		Configure: func(r *sim.Router, config *node.Config) {
			tap := &taps[r.Number]
			if tap.sent == nil {
				tap.sent = map[tunnel.PeerID]hash.Hash{}
			}
			config.Hiding.ForceDoor = r.Number >= ordinaryRouters
			config.Intercept = func(h tunnel.Handler) tunnel.Handler {
				tap.Handler = h
				return tap
			}
		},
	})
	run := func(d time.Duration) { mesh.RunUntil(mesh.Now() + d) }
	run(mesh.Warmup)

	holdings, draws := make([]hide.Holding, len(owners)), rand.New(rand.NewPCG(1, 1))
	hold := func(block int) {
		mesh.Router(owners[block]).Do(func(now time.Duration, n *node.Node) { n.Hold(now, holdings[block]) })
	}
	for block := range owners {
		key := claim.ServingKey{1, byte(block)}
		holdings[block] = hide.Holding{Claim: claim.BlockKey{2, byte(block)}.Sign(mesh.Network, 1, key), Key: key, Legs: legs}
		plan := claim.Plan{Pool: len(w.Routers)}
		for _, i := range draws.Perm(heraldRouters)[:claim.MaxHeralds] {
			door, _ := mesh.Router(ordinaryRouters + i).Node().Hider().Door()
			plan.Heralds, taps[ordinaryRouters+i].holding = append(plan.Heralds, door), true
		}
		plans[holdings[block].Claim.Address(mesh.Network)] = plan
		hold(block)
		run(handOverAt)
		for r := ordinaryRouters; r < len(taps); r++ {
			mesh.Router(r).Do(taps[r].release)
		}
		run(claimGap - handOverAt)
	}
	for _, victim := range victims {
		mesh.Apply(workload.Event{Do: workload.Kill, Router: victim})
		run(15 * time.Second)
		mesh.Apply(workload.Event{Do: workload.Restart, Router: victim, Disk: workload.DiskKept})
		for block, owner := range owners {
			if owner == victim {
				hold(block)
			}
		}
		run(15 * time.Second)
	}

	digests := map[[2]int]string{}
	for r, router := range mesh.Routers() {
		if routes := router.Node().Status().Routes; routes != len(owners) {
			t.Fatalf("router %d has routes to %d of %d blocks", r, routes, len(owners))
		}
		for p, sent := range taps[r].sent {
			digests[[2]int{r, int(p)}] = string(sent.Sum(nil))
		}
	}
	if len(digests) != 2*len(w.Links) {
		t.Fatalf("%d of %d link directions carried routing", len(digests), 2*len(w.Links))
	}
	return digests
}

func TestMovingBlocksChangesNoRoutingMessage(t *testing.T) {
	t.Parallel()
	scattered, hoarded := make([]int, movedBlocks), slices.Repeat([]int{41}, movedBlocks)
	for block := range scattered {
		scattered[block] = 5 + 6*block
	}
	// An owner in one run only, an owner in both, a herald, and a bystander.
	victims := []int{11, 41, ordinaryRouters + 1, 30}
	differing := func(legs int) (count int) {
		a, b := routingWith(t, scattered, legs, victims), routingWith(t, hoarded, legs, victims)
		for link := range a {
			if a[link] != b[link] {
				count++
			}
		}
		return count
	}
	if count := differing(2); count > 0 {
		t.Errorf("routing differs on %d link directions", count)
	}
	if differing(0) == 0 {
		t.Error("the comparison cannot tell even when owners originate their own blocks")
	}
}
