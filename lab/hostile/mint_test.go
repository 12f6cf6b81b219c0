package hostile_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

var (
	mintFor     = flag.Duration("mint-for", 8*time.Hour, "how long the patient minter works")
	mintRouters = flag.Int("mint-routers", 40, "how many routers its mesh has")
)

// mint has one router open more doors every ten minutes, at 16 heights, and answer at none.
func mint(s *sim.Sim, minter int) map[claim.Address]bool {
	const round, most = 10 * time.Minute, 3000
	honest, minted := s.Router(0).Node().Status().Doors, map[claim.Address]bool{}
	for end := s.Now() + *mintFor; s.Now() < end; s.RunUntil(s.Now() + round) {
		for range min(16+(honest+len(minted))/50, most-len(minted)) {
			n := len(minted)
			o, _ := claim.NewDoor(s.Network, [32]byte{1, byte(n >> 8), byte(n)})
			o.Token, o.Metric = o.Beacon.Advance(o.Token, o.Metric, 4+n%16), 4+n%16
			minted[o.Claim.Address(s.Network)] = true
			s.Router(minter).Do(func(now time.Duration, n *node.Node) { _ = n.Table().Originate(now, o) })
		}
	}
	return minted
}

func firstGuards(s *sim.Sim) (first []claim.Address) {
	for _, r := range s.Routers() {
		first = append(first, r.Node().Guards()[0])
	}
	return first
}

// newEvery says which routers lose their memory after the minting, as if they had just joined.
const newEvery = 8

// In a mature mesh one router mints doors, and then every other claims a block.
func TestAPatientMinterGetsFewHeralds(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	routers := *mintRouters
	w, err := workload.Generate(workload.NewRecipe(routers, 3))
	if err != nil {
		t.Fatal(err)
	}
	w.Events, w.Loads, w.Blocks = nil, nil, slices.Repeat([]workload.Block{{Services: 1}}, routers-1)
	// Rare keepalives and self-tests only save time: no draw depends on them.
	s := sim.New(w, sim.Options{Seed: 2, Ideal: true, Warmup: 70 * time.Minute, Workers: 1, Hiding: node.Policy{Keepalive: time.Hour, SelfTest: time.Hour}})
	s.RunUntil(s.Warmup)
	guards := firstGuards(s)
	minted := mint(s, routers-1)

	redrawn := 0
	for i, guard := range firstGuards(s) {
		if guard != guards[i] {
			redrawn++
		}
	}
	for router := 0; router < routers-1; router += newEvery {
		s.Apply(workload.Event{Do: workload.Kill, Router: router})
		s.Apply(workload.Event{Do: workload.Restart, Router: router, Disk: workload.DiskEmpty})
	}
	s.RunUntil(s.Now() + 2*time.Minute)

	at, failed := workload.ToMillis(s.Now()-s.Warmup), 0
	for block := range w.Blocks {
		s.Schedule([]workload.Event{{At: at + 1000, Do: workload.Claim, Block: block, Router: block}})
	}
	for i := range 5 * len(w.Blocks) {
		f := workload.Fetch{ID: i, At: at + 120_000 + workload.Millis(i)*200, Client: i * 7 % (routers - 2), Block: i % len(w.Blocks), Bytes: 51200}
		s.Fetch(f, time.Minute, func(r record.Fetch) {
			if r.Wait == record.Never {
				failed++
			}
		})
	}
	s.RunUntil(s.Now() + 6*time.Minute)

	var heralds, theirs [2]int // of old routers, and of new ones
	for block := range w.Blocks {
		isNew := 1 - min(block%newEvery, 1)
		for _, herald := range s.Router(block).Node().Block(s.Address(block)).Heralds {
			if heralds[isNew]++; minted[herald] {
				theirs[isNew]++
			}
		}
	}
	t.Logf("%d doors minted; of old and new routers' %v heralds, %v are theirs; %d of %d fetches failed, and %d guards were redrawn",
		len(minted), heralds, theirs, failed, 5*len(w.Blocks), redrawn)
	if failed > 0 || redrawn > 0 || heralds[0] == 0 {
		t.Fail()
	}
}
