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

// segment is a payload that awaits acknowledgement or delivery, or the zero
// value. Its bytes lie elsewhere, so that an acknowledgement need not fetch them into the cache.
type segment struct {
	data    *[maxPayload]byte
	packet  uint64 // the number of the packet that first carried it
	size    int
	missing partSet // not yet acknowledged, or not yet received
	lost    partSet // to be sent again
	losses  uint8
}

// Memory is pooled over all tunnels, so that an idle tunnel holds none.
var payloadPool = sync.Pool{New: func() any { return new([maxPayload]byte) }}

func newSegment(size int) segment {
	return segment{data: payloadPool.Get().(*[maxPayload]byte), size: size, missing: partsOf(size)}
}

func (s *segment) release() {
	payloadPool.Put(s.data)
	*s = segment{}
}

func (s *segment) payload() []byte { return s.data[:s.size] }

func (s *segment) part(index int) []byte {
	return s.data[index*partSize : min((index+1)*partSize, s.size)]
}
