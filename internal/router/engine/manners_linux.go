package engine

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

var beganAsUsual = sync.OnceValue(func() bool {
	attributes, err := unix.SchedGetAttr(0, 0)
	return err == nil && attributes.Policy == unix.SCHED_NORMAL
})

// AwaitTurns says whether the process, once woken, waits for its turn on a busy processor.
// Routers that share one otherwise interrupt each other at every packet, and each then
// finds few packets and cold caches. A policy that the member has chosen stays.
func AwaitTurns(wait bool) {
	if !beganAsUsual() {
		return
	}
	from, to := uint32(unix.SCHED_BATCH), uint32(unix.SCHED_NORMAL)
	if wait {
		from, to = to, from
	}
	threads, _ := os.ReadDir("/proc/self/task") // a failure here or below costs only speed
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == from {
			attributes.Policy = to
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
