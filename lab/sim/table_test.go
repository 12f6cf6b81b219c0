package sim_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/workload"
)

// origins makes enough blocks to fill a table that already has one.
var origins = sync.OnceValue(func() []claim.Origin {
	all := make([]claim.Origin, route.MaxBlocks-1)
	engine.Each(runtime.GOMAXPROCS(0), len(all), func(i int) {
		var key claim.ServingKey
		binary.BigEndian.PutUint64(key[:], uint64(i))
		c := claim.BlockKey(key).Sign(claim.NetworkNamed(sim.NetworkName), 1, key)
		beacon := key.Beacon(&c, 1, [claim.SaltSize]byte{}, claim.Plan{})
		all[i] = key.Origin(&c, &beacon)
	})
	return all
})

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkTable fills the tables of four routers that are all friends, and
// each of which checks every signature. It then tries an old block and a new one.
func BenchmarkTable(b *testing.B) {
	const routers, old, fresh = 4, 0, 1
	w := &workload.Workload{Routers: make([]int, routers), Blocks: []workload.Block{{Services: 1, Holders: []int{1}}, {Services: 1}}}
	line := workload.Direction{DelayUS: 10_000, RateKbit: 25_000}
	for high := range routers {
		for low := range high {
			w.Links = append(w.Links, workload.Link{A: low, B: high, AToB: line, BToA: line})
		}
	}
	for _, blocks := range []int{route.MaxBlocks / 10, route.MaxBlocks} {
		b.Run(fmt.Sprint(blocks), func(b *testing.B) {
			added := origins()[:blocks-1]
			for b.Loop() {
				s := sim.New(w, sim.Options{Warmup: 10 * time.Second, Configure: func(_ *sim.Router, c *node.Config) { c.Verifier = nil }})
				s.RunUntil(s.Warmup)
				s.Router(0).Do(func(now time.Duration, n *node.Node) {
					for _, o := range added {
						if err := n.Table().Originate(now, o); err != nil {
							b.Error(err)
						}
					}
				})
				last := s.Router(routers - 1)
				for last.Node().Table().Stats().Routes < blocks {
					if s.RunUntil(s.Now() + time.Second); s.Now() > time.Hour {
						b.Fatalf("stuck at %+v", last.Node().Table().Stats())
					}
				}
				b.ReportMetric((s.Now() - s.Warmup).Seconds(), "virtual-s")

				s.RunUntil(s.Now() + 10*time.Second)
				s.Apply(workload.Event{Do: workload.Claim, Block: fresh, Router: 2})
				waits := [2]workload.Millis{}
				for block := range waits {
					f := workload.Fetch{At: workload.ToMillis(s.Now() - s.Warmup), Client: last.Number, Block: block, Bytes: page}
					s.Fetch(f, time.Minute, func(result record.Fetch) { waits[block] = result.Wait })
				}
				s.RunUntil(s.Now() + 2*time.Minute)
				if refused := waits[fresh] == record.Never; waits[old] == record.Never || refused != (blocks == route.MaxBlocks) {
					b.Errorf("the old and the new block took %v ms", waits)
				}

				with := liveHeap()
				s.Apply(workload.Event{Do: workload.Kill, Router: last.Number})
				b.ReportMetric((with-liveHeap())/(1<<20), "MiB/router")
				runtime.KeepAlive(s)
			}
		})
	}
}
