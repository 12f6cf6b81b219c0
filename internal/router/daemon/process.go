package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// restingPercent trades a little CPU for memory. The table holds no pointers,
	// so a collection is cheap however full it is.
	restingPercent = 20
	// A small heap at that setting is collected every few pages. So a router that
	// collects twice within busyGap gets busyRoom for garbage, until it has gone
	// calmAfter without collecting. See journal/patient-packets.md.
	busyGap   = 500 * time.Millisecond
	busyRoom  = 6 << 20
	calmAfter = 10 * time.Second
	// A collection takes as long as the heap has pointers: a tenth of a second for 100,000
	// flows, in which little else runs. So there is always room for scannedShare of
	// the part that has them. See journal/starved-routers.md.
	scannedShare = 0.5
	// mostRoom bounds that, so that the guard of 10,000 blocks stays within 128 MiB.
	mostRoom     = 25 << 20
	leastPercent = 8
	// A heap beyond largestGuard is at work on a large folder, and gets all that it is beyond as room.
	largestGuard = 100 << 20
	// leastHeap is the size below which Go's percentage counts from this instead.
	leastHeap = 4 << 20
)

// TuneProcess fits Go's runtime to a process that is only a router, unless
// GOMAXPROCS or GOGC say otherwise. The node runs under one lock, so further
// threads would mostly wake each other.
func TuneProcess() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(restingPercent)
		go paceCollector()
	}
}

func paceCollector() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	set := restingPercent
	for last, busy := (time.Time{}), false; ; last = time.Now() {
		var calm <-chan time.Time
		if busy {
			calm = time.After(calmAfter)
		}
		select {
		case <-nextCollection():
			busy = busy || time.Since(last) <= busyGap
		case <-calm:
			busy = false
			debug.FreeOSMemory()
		}
		metrics.Read(heap)
		if percent := collectorPercent(heap[0].Value.Uint64(), heap[1].Value.Uint64(), busy); percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
	}
}

// collectorPercent is the room for garbage, as a share of the live heap.
func collectorPercent(live, scanned uint64, busy bool) int {
	live = max(live, leastHeap)
	percent := max(leastPercent, int(100*busyRoom/live))
	if !busy {
		percent = min(percent, restingPercent)
	}
	if scanned < busyRoom {
		return percent // a collection is over in a few milliseconds
	}
	return max(percent, int(100*min(scannedShare*float64(min(scanned, live)), max(mostRoom, float64(live)-largestGuard))/float64(live)))
}

// nextCollection returns a channel that is closed once the garbage collector has run.
func nextCollection() <-chan struct{} {
	done := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, done)
	return done
}
