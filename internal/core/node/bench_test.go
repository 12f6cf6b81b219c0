package node_test

import (
	"runtime"
	"testing"
	"time"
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
		m := newMesh(b, 12, 1).start()
		before := heap()
		for i := range blocks {
			r := m.routers[i%len(m.routers)]
			r.node.Hold(m.loop.Now(), m.holding(m.secret(), 1, 2))
			r.flush()
		}
		m.run(20 * time.Second)
		if routes := m.routers[0].node.Directory().Len(); routes != blocks {
			b.Fatal(routes)
		}
		b.ReportMetric((heap()-before)/blocks, "B/block")
		kept = m
	}
}

// kept lets a heap profile see the mesh.
var kept *mesh
