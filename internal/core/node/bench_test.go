package node_test

import (
	"runtime"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/nodemesh"
)

// BenchmarkHiddenBlocks reports what a block with two heralds costs all twelve
// routers of a mesh together, in time to set it up and in memory to keep it.
func BenchmarkHiddenBlocks(b *testing.B) {
	const blocks = 2000
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		m := nodemesh.New(b, 12, 1).Start()
		before := heap()
		for i := range blocks {
			r := m.Routers[i%len(m.Routers)]
			r.Node.Hold(m.Loop.Now(), m.Holding(m.Secret(), 1, 2))
			r.Flush()
		}
		m.Run(20 * time.Second)
		if routes := m.Routers[0].Node.Directory().Len(); routes != blocks {
			b.Fatal(routes)
		}
		b.ReportMetric((heap()-before)/blocks, "B/block")
		kept = m
	}
}

// kept lets a heap profile see the mesh.
var kept *nodemesh.Mesh
