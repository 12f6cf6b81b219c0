package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// gcPercent trades a little CPU for memory. The table holds no pointers, so
// a collection is cheap however full it is.
const gcPercent = 20

// TuneProcess fits Go's runtime to a process that is only a router, unless
// GOMAXPROCS or GOGC say otherwise. The node runs under one lock, so further
// threads would mostly wake each other.
func TuneProcess() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
