package tunnel

import "sync"

const (
	// maxPayload fills the largest datagram.
	maxPayload = MaxDatagram - dataOverhead
	// partSize cuts a payload that no longer fits the path into parts that fit any path.
	partSize = 500
	// sequenceWindow is how far a sender may run ahead of its oldest unacknowledged payload.
	sequenceWindow = 1 << 14
)

// partSet has one bit for each part of a payload.
type partSet uint8

func partsOf(size int) partSet { return 1<<((size+partSize-1)/partSize) - 1 }

// segment stores a payload that awaits acknowledgement or delivery.
type segment struct {
	size    int
	missing partSet // not yet acknowledged, or not yet received
	lost    partSet // to be sent again
	losses  uint8
	packet  uint64 // the number of the packet that first carried it
	data    [maxPayload]byte
}

// Segments are pooled over all tunnels, so that an idle tunnel holds none.
var segmentPool = sync.Pool{New: func() any { return new(segment) }}

func newSegment(size int, missing partSet) *segment {
	s := segmentPool.Get().(*segment)
	s.size, s.missing, s.lost, s.losses = size, missing, 0, 0
	return s
}

func (s *segment) payload() []byte { return s.data[:s.size] }

func (s *segment) part(index int) []byte {
	return s.data[index*partSize : min((index+1)*partSize, s.size)]
}
