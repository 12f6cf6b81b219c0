package shape

import (
	"sync/atomic"
	"time"

	"lanternwick.org/wick/lab/workload"
)

// queue sends packets in order at one rate. Only the rate may be used by another goroutine than the sender's.
type queue struct {
	fullKbit int
	rateKbit atomic.Int64
	idleAt   time.Duration // when it will be empty
}

func newQueue(rateKbit int) *queue {
	q := &queue{fullKbit: rateKbit}
	q.limit(rateKbit)
	return q
}

// limit applies to the packets that are added from now on.
func (q *queue) limit(kbit int) { q.rateKbit.Store(int64(min(q.fullKbit, kbit))) }

func (q *queue) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(q.rateKbit.Load())
}

// overflows is never true of an idle queue, which takes even a packet that needs longer than QueueLimit.
func (q *queue) overflows(now time.Duration, bytes int) bool {
	return q.idleAt > now && q.idleAt+q.timeFor(bytes)-now > QueueLimit
}

// add returns when the packet begins to leave.
func (q *queue) add(now time.Duration, bytes int) (begins time.Duration) {
	begins = max(q.idleAt, now)
	q.idleAt = begins + q.timeFor(bytes)
	return begins
}

// Uplink is the queue that all of a router's lines share, as they do in a home. One goroutine must send on them all.
type Uplink struct{ *queue }

// UplinkOf returns the uplink of the router with these links, which is the zero value unless the workload shares uplinks.
func UplinkOf(w *workload.Workload, ends []workload.End) Uplink {
	if !w.SharedUplinks {
		return Uplink{}
	}
	return Uplink{newQueue(workload.UplinkKbit(ends))}
}
