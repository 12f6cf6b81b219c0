package shape

import (
	"sync/atomic"
	"time"
)

// Use is what a line did with the packets that it was offered.
type Use struct {
	Packets, Dropped int64
	Bytes            int64         // of UDP payload that it carried
	Buffered         time.Duration // the longest wait in its queue
	Held             time.Duration // the longest that a spike held a packet
}

// tally is a Use that one goroutine adds to while another takes it.
type tally struct{ packets, dropped, bytes, buffered, held atomic.Int64 }

func raise(longest *atomic.Int64, d time.Duration) {
	if int64(d) > longest.Load() {
		longest.Store(int64(d))
	}
}

// TakeUse returns what the line did since the last call. It may be called during a Send.
func (l *Line) TakeUse() Use {
	t := &l.tally
	return Use{
		Packets: t.packets.Swap(0), Dropped: t.dropped.Swap(0), Bytes: t.bytes.Swap(0),
		Buffered: time.Duration(t.buffered.Swap(0)), Held: time.Duration(t.held.Swap(0)),
	}
}

// Carried counts bytes that a model of the line has sent without Send.
func (l *Line) Carried(bytes int) { l.tally.bytes.Add(int64(bytes)) }
