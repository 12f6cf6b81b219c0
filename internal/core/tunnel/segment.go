package tunnel

import (
	"sync"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

const (
	// maxPayload fills the largest datagram.
	maxPayload = MaxDatagram - dataOverhead
	// partSize cuts a payload that no longer fits the path into parts that fit any path.
	partSize = 500
	// sequenceWindow is how far a sender may run ahead of its oldest unacknowledged payload.
	sequenceWindow = rate.MaxPackets
)

// partSet has one bit for each part of a payload.
type partSet uint8

func partsOf(size int) partSet { return 1<<((size+partSize-1)/partSize) - 1 }

// partOf returns one part of a payload.
func partOf(payload []byte, index int) []byte {
	return payload[index*partSize : min((index+1)*partSize, len(payload))]
}

// segment is a payload that was sent. Its bytes lie end to end with the others' in
// transfer.copies, which is cheap to write to however many there are.
type segment struct {
	packet  uint64 // the number of the packet that first carried it, or that began its run
	start   uint32 // the sizes of all earlier payloads; it wraps
	size    uint16
	missing partSet // not yet acknowledged
	lost    partSet // to be sent again
	losses  uint8
	run     uint8 // of losses, with nothing as large passing
}

// keep stores a new payload until it is acknowledged, and returns its number.
func (p *peer) keep(payload []byte) (sequence uint64) {
	s := segment{packet: p.sent.end, size: uint16(len(payload)), missing: partsOf(len(payload))}
	if p.outgoing.len() > 0 {
		s.start = p.outgoing.front().start + uint32(p.copies.Len())
	}
	p.copies.Write(payload)
	p.outgoing.push(s)
	return p.outgoing.end - 1
}

// kept returns a copy of a payload, which lasts until the next call.
func (p *peer) kept(s *segment) []byte {
	payload := p.endpoint.payload[:s.size]
	p.copies.Peek(payload, int(s.start-p.outgoing.front().start))
	return payload
}

// forgetAcknowledged frees the oldest payloads, as far as they have arrived.
func (p *peer) forgetAcknowledged() {
	size := 0
	for p.outgoing.len() > 0 && p.outgoing.front().missing == 0 {
		size += int(p.outgoing.pop().size)
	}
	p.copies.Drop(size)
}

// heldPayload is one that has arrived, or some of it, and awaits delivery.
type heldPayload struct {
	data    *[maxPayload]byte // nil if nothing has arrived
	size    int
	missing partSet
}

// Memory is pooled over all tunnels, so that an idle tunnel holds none.
var payloadPool = sync.Pool{New: func() any { return new([maxPayload]byte) }}

func newHeldPayload(size int) heldPayload {
	return heldPayload{data: payloadPool.Get().(*[maxPayload]byte), size: size, missing: partsOf(size)}
}

func (h *heldPayload) payload() []byte { return h.data[:h.size] }
