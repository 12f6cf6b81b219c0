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
	// A large heap gets busyRoom too, or leastPercent if that is more. Most of it is
	// then flows and their queues, which make little garbage.
	leastPercent = 8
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
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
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
		metrics.Read(live)
		if percent := collectorPercent(live[0].Value.Uint64(), busy); percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
	}
}

// collectorPercent is the room for garbage, as a share of the live heap.
func collectorPercent(live uint64, busy bool) int {
	percent := max(leastPercent, int(100*busyRoom/max(live, leastHeap)))
	if busy {
		return percent
	}
	return min(percent, restingPercent)
}

// nextCollection returns a channel that is closed once the garbage collector has run.
func nextCollection() <-chan struct{} {
	done := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, done)
	return done
}
