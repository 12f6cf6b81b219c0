package tunnel

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/erasure"
)

// The first byte of a datagram.
const (
	typeHello  = 1
	typePacket = 2
	// PatientBit marks a packet that need not wake its receiver. The other bits are its
	// size in SizeUnits, rounded up, by which a kernel tells it from several that it has joined.
	PatientBit = 0x80
	SizeUnit   = 16
)

// IsPatient reports whether a datagram may be left unread until the router wakes for another reason.
func IsPatient(datagram []byte) bool { return len(datagram) > 0 && datagram[0]&PatientBit != 0 }

// PatientType returns the first byte of a patient packet of the given size.
func PatientType(size int) byte { return PatientBit | byte((size+SizeUnit-1)/SizeUnit) }

func isPacket(datagram []byte) bool { return datagram[0] == typePacket || IsPatient(datagram) }

const (
	headerSize     = 8 // type, receiver's session index, packet number
	tagSize        = 16
	packetOverhead = headerSize + 1 + tagSize
	dataOverhead   = packetOverhead + 4
	partHeaderSize = 3
	parityBit      = 0x8000 // in a part's size
)

// flags is the first byte of a packet's plaintext.
type flags uint8

const (
	flagAck     flags = 1 << iota // an acknowledgement follows
	flagData                      // a payload follows
	flagPart                      // ...of which this is one part
	flagPing                      // acknowledge at once
	flagSuspect                   // the sender has not heard us for suspectAfter
	flagDeaf                      // ...nor for downAfter
	flagHolding                   // the sender holds a flapping link down
	flagCopied                    // the sender sees two routers with our key
)

const (
	maxAckRuns   = 63
	ackReordered = 0x80 // shares a byte with the number of runs
	ackDelayUnit = 16 * time.Microsecond
	ackFixedSize = 11
)

// ack says which recent packets have arrived.
// It is written as largest (4 bytes), arrival (4), the delay in ackDelayUnits (2), the number of runs (1), and each run as a varint.
type ack struct {
	largest   uint32
	arrival   uint32 // of the largest, in microseconds on the receiver's clock
	delay     time.Duration
	reordered bool // the path has lately changed the order of packets
	count     int
	// runs counts packets downwards from the largest: received, missing, received...
	runs [maxAckRuns]uint16
}

func (a *ack) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, a.largest)
	b = binary.BigEndian.AppendUint32(b, a.arrival)
	b = binary.BigEndian.AppendUint16(b, uint16(min(a.delay/ackDelayUnit, 0xffff)))
	count := byte(a.count)
	if a.reordered {
		count |= ackReordered
	}
	b = append(b, count)
	for _, run := range a.runs[:a.count] {
		b = binary.AppendUvarint(b, uint64(run))
	}
	return b
}

func (a *ack) parse(b []byte) (rest []byte, ok bool) {
	if len(b) < ackFixedSize {
		return nil, false
	}
	a.largest = binary.BigEndian.Uint32(b)
	a.arrival = binary.BigEndian.Uint32(b[4:])
	a.delay = time.Duration(binary.BigEndian.Uint16(b[8:])) * ackDelayUnit
	a.reordered = b[10]&ackReordered != 0
	a.count = int(b[10] &^ ackReordered)
	if a.count > maxAckRuns || a.count%2 == 0 {
		return nil, false
	}
	b = b[ackFixedSize:]
	total := uint64(0)
	for i := range a.count {
		run, n := binary.Uvarint(b)
		if n <= 0 || run == 0 || run > replayWindow-total {
			return nil, false
		}
		total += run
		a.runs[i], b = uint16(run), b[n:]
	}
	return b, true
}

// frame is the parsed plaintext of a packet.
//
// A packet's header is its type (1 byte), the receiver's session index (3) and the low bits of its number (4). That is the
// associated data, and the whole number is the nonce. The plaintext is the flags, any ack, and then data or a control frame.
// Data begins with the low bits of the payload's number (4), and a part adds the payload's size (2) and its own index (1).
// A parity is laid out as a part. It has the number of its group's first packet, and for a size that group's packets and parityBit.
type frame struct {
	flags    flags
	ack      ack
	sequence uint32
	size     int // of the whole payload
	part     int
	group    int    // 0 unless data is a parity, of which part is the index
	data     []byte // without flagData, a control frame or padding
}

func (f *frame) parse(b []byte) (ok bool) {
	if len(b) == 0 {
		return false
	}
	f.flags, f.group, b = flags(b[0]), 0, b[1:]
	if f.flags&flagAck != 0 {
		if b, ok = f.ack.parse(b); !ok {
			return false
		}
	}
	if f.flags&flagData == 0 {
		f.data = b
		return f.flags&flagPart == 0
	}
	if len(b) <= 4 {
		return false
	}
	f.sequence, f.data = binary.BigEndian.Uint32(b), b[4:]
	f.size = len(f.data)
	if f.flags&flagPart == 0 {
		return f.size <= maxPayload
	}
	if len(f.data) <= partHeaderSize {
		return false
	}
	f.size, f.part = int(binary.BigEndian.Uint16(f.data)), int(f.data[2])
	f.data = f.data[partHeaderSize:]
	if f.size&parityBit != 0 {
		f.group = f.size &^ parityBit
		return 0 < f.group && f.group <= erasure.MaxSymbols && f.part < erasure.MaxParities && symbolHeaderSize < len(f.data) && len(f.data) <= maxPayload
	}
	return f.size <= maxPayload && len(f.data) == min(partSize, f.size-f.part*partSize)
}

// expand returns the number nearest to near whose low 32 bits are low.
func expand(low uint32, near uint64) uint64 {
	n := int64(near) + int64(int32(low-uint32(near)))
	if n < 0 {
		return uint64(low)
	}
	return uint64(n)
}
