package flow

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// localWindow is how far a local writer may run ahead of its link.
	localWindow = 64 << 10
	// MaxRecord is the longest record. It is under half of minWindow, so that a
	// reader waiting for the rest of one has always granted the credit for it.
	MaxRecord = 15 << 10
)

// End is where a flow starts or finishes in this router. Nothing blocks: the
// task given to Watch is woken when there may be more to do.
type End struct {
	// OnBranch receives the branches that arrive along this flow. While it is
	// nil they are refused.
	OnBranch func(*End)
	// OnArrival, if not nil, is told how many bytes have arrived in all, up to a GiB, whenever some do.
	OnArrival func(total int)

	s        *Switch
	port     *port
	task     *sched.Task
	masks    []mask
	lag      *lag
	bundled  *bundled
	record   int32 // length of the record being waited for, plus one
	arrivals int64 // bytes
	beyond   uint8 // see WidthBeyond
	blocked  bool  // Room has been found short
}

// mask makes its two streams when they are first needed. Each takes 600 bytes,
// and most flows that lose a race, or wait for an answer, never use them.
type mask struct {
	key     [32]byte
	streams [2]cipher.Stream // by the index of the port that the bytes leave by
}

// applyMasks masks or unmasks bytes that leave this router's switch by p.
func (e *End) applyMasks(p *port, data []byte) {
	way := 0
	if p == &p.flow.ports[1] {
		way = 1
	}
	for i := 0; i < len(e.masks) && len(data) > 0; i++ {
		m := &e.masks[i]
		if m.streams[way] == nil {
			block, err := aes.NewCipher(m.key[:])
			if err != nil {
				panic(err) // only for a key of the wrong length
			}
			m.streams[way] = cipher.NewCTR(block, (&[aes.BlockSize]byte{byte(1 - way)})[:])
		}
		m.streams[way].XORKeyStream(data, data)
	}
}

func (s *Switch) newEnd(p *port) *End {
	p.end = &End{s: s, port: p}
	return p.end
}

// Watch has t woken now, and whenever bytes arrive, room returns or the flow closes.
func (e *End) Watch(t *sched.Task) {
	e.task = t
	e.s.Loop.Wake(t)
}

// Branch opens a new flow along e's path, in either direction. It has its own
// queues and credit, and outlives e.
func (e *End) Branch() *End {
	back, ahead := newFlow(claim.Address{})
	branch := e.s.newEnd(back)
	e.s.follow(e.port.other, ahead)
	return branch
}

// Link returns the friend and label that the flow leaves this router by.
func (e *End) Link() (friend route.Friend, label Label, ok bool) {
	if p := e.port.other; p.link != nil {
		return p.link.friend, p.label, true
	}
	return 0, 0, false
}

// Mask encrypts all later bytes with AES-CTR, so that they cannot be matched
// with the same bytes elsewhere on their path. It authenticates nothing. Both
// ends call it at the same place in the stream, with a key used only once.
func (e *End) Mask(key [32]byte) { e.masks = append(e.masks, mask{key: key}) }

// Buffered returns how many bytes Read has.
func (e *End) Buffered() int {
	if e.lag != nil {
		return max(0, e.port.queue.Len()-e.lag.hidden)
	}
	return e.port.queue.Len()
}

// Gathered returns how many bytes have come of the record that ReadRecord waits for, its length included.
func (e *End) Gathered() int {
	if e.record != 0 {
		return e.Buffered() + 2
	}
	return e.Buffered()
}

// Closed reports whether the flow has ended. Read may still have bytes.
func (e *End) Closed() bool { return e.port.closed && (e.lag == nil || len(e.lag.arrivals) == 0) }

// Broken reports whether the flow has ended with more unread than a closed one passes on.
func (e *End) Broken() bool { return e.Closed() && e.Buffered() > lastWords }

// Close ends the flow. Bytes still on their way may be lost, unless they are few.
func (e *End) Close() {
	e.task, e.OnBranch = nil, nil
	e.unbundle()
	if e.lag != nil {
		e.lag.arrivals, e.lag.hidden = nil, 0
	}
	e.s.discard(e.port)
	e.s.close(e.port.other)
}

// Read takes bytes that have arrived.
func (e *End) Read(p []byte) int {
	n := e.port.queue.Read(p[:min(len(p), e.Buffered())])
	e.applyMasks(e.port, p[:n])
	e.s.dequeued(e.port, n)
	return n
}

// Heard reports whether any byte has arrived.
func (e *End) Heard() bool { return e.arrivals > 0 }

// Arrived returns how many bytes have, as a Report counts them.
func (e *End) Arrived() uint32 { return uint32(e.arrivals) }

// Unsent returns how many bytes that were written are still in this router.
func (e *End) Unsent() int { return e.port.other.queue.Len() }

// Room returns how many bytes should be written before waiting to be woken.
func (e *End) Room() int {
	room := max(0, e.window()-e.Unsent())
	if room <= MaxRecord {
		e.blocked = true
	}
	return room
}

func (e *End) window() int { return max(localWindow, int(e.port.window)) }

// Write queues p, which it may overwrite. Callers keep to Room.
func (e *End) Write(p []byte) {
	if e.port.other.closed {
		return
	}
	e.count(len(p))
	e.applyMasks(e.port.other, p)
	e.s.enqueue(e.port.other, p)
}

// WriteRecord writes p after its length, and may overwrite it.
func (e *End) WriteRecord(p []byte) {
	e.Write(binary.BigEndian.AppendUint16(e.s.buffer()[MaxRecord:MaxRecord], uint16(len(p))))
	e.Write(p)
}

// ReadRecord returns the next record once all of it has arrived. The record
// lasts until the next ReadRecord or Pass on any End. An oversized one closes the flow.
func (e *End) ReadRecord() ([]byte, bool) {
	buf := e.s.buffer()
	if e.record == 0 {
		if e.Buffered() < 2 {
			return nil, false
		}
		e.Read(buf[:2])
		e.record = int32(binary.BigEndian.Uint16(buf)) + 1
	}
	size := int(e.record - 1)
	if size > MaxRecord {
		e.Close()
	}
	if e.Buffered() < size {
		return nil, false
	}
	e.record = 0
	return buf[:e.Read(buf[:size])], true
}

// Pass moves bytes from e to another flow, as far as it has room.
func (e *End) Pass(to *End) {
	buf := e.s.buffer()
	for e.Buffered() > 0 && to.Room() > 0 {
		to.Write(buf[:e.Read(buf[:min(MaxRecord, to.Room())])])
	}
}

// buffer has room for a record and, after it, for a length.
func (s *Switch) buffer() []byte {
	if s.scratch == nil {
		s.scratch = make([]byte, MaxRecord+2)
	}
	return s.scratch
}
