package session

import "time"

// breaks counts the flows in a row that were answered, and soon lost with less than a page.
// One is an accident. More may be the doing of a router on the way that closes or spoils them.
type breaks struct {
	count    int
	since    time.Duration // when the first of them was answered
	until    time.Duration
	received uint64
	amid     bool // the last was lost amid a record, as one that waits in a queue is
}

// note takes in that a flow has been answered.
func (b *breaks) note(now time.Duration, received uint64) {
	b.count++
	if now >= b.until || received >= b.received+pageSize {
		b.count, b.since = 0, now
	}
	b.until, b.received = now+2*longestWait, received
}
