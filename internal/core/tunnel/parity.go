package tunnel

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/erasure"
	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// Payloads are delivered in order, so a lost one holds up all behind it for a round trip. A long path has so many in flight that
// even a little loss keeps it stalled. So there each group of packets is followed by parities, from which the friend restores
// the lost ones. It does not acknowledge those, since the sender must see the loss. See journal/long-lossy-lines.md.
//
// A packet's symbol is the size and number of its payload, and then that payload. It is empty if the packet has no whole payload.
const (
	symbolHeaderSize = 2 + 4
	// parityOverhead is how much longer a parity's packet is than that of its group's longest payload.
	parityOverhead = partHeaderSize + symbolHeaderSize

	// Below this share of losses there are no parities.
	worthParity = 0.005
	// A group ends after a part of the round trip, which is the longest that a restored payload is late.
	groupsInATrip = 10
	// So many groups are left to be repaired after a round trip.
	groupsFailing = 0.002
	// A full path gives parities one packet for every fullShare of a group, and none if it would need one for every hopelessShare.
	fullShare, hopelessShare = 8, 6
)

// symbols remembers those of the latest packets.
type symbols struct {
	slots []symbol // by packet number; nil while there has been no use for them
}

type symbol struct {
	after uint64 // one above its packet's number
	bytes []byte
}

func (s *symbols) slot(number uint64) *symbol {
	if s.slots == nil {
		s.slots = make([]symbol, erasure.MaxSymbols+2*erasure.MaxParities)
	}
	return &s.slots[number%uint64(len(s.slots))]
}

// note takes a packet, with its whole payload or nil.
func (s *symbols) note(number uint64, sequence uint32, payload []byte) {
	slot := s.slot(number)
	if slot.after > number {
		return
	}
	slot.after, slot.bytes = number+1, slot.bytes[:0]
	if payload != nil {
		slot.bytes = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(slot.bytes, uint16(len(payload))), sequence), payload...)
	}
}

// group returns the symbols of some packets, and the places of those that have not been noted.
func (s *symbols) group(first uint64, count int) (group [][]byte, missing []int) {
	group = make([][]byte, count)
	for i := range group {
		if slot := s.slot(first + uint64(i)); slot.after == first+uint64(i)+1 {
			group[i] = slot.bytes
		} else {
			missing = append(missing, i)
		}
	}
	return group, missing
}

// protection is the group that is being sent.
type protection struct {
	symbols
	first  uint64
	count  int // 0 between groups
	endsAt time.Duration
	// spentUntil runs ahead of the time while the path is nearly full.
	spentUntil time.Duration
}

// protects reports whether payloads get parities.
func (p *peer) protects() bool {
	return p.rtt.steady >= rate.LongPath && p.lossOut.chance() >= worthParity &&
		p.rest() == 0 && !p.congestion.Crowded() && !p.way.Carrier.Stream()
}

// protect adds the whole payload of the next packet to the group.
func (p *peer) protect(now time.Duration, sequence uint64, payload []byte) {
	g, number := &p.protection, p.sent.end
	if g.count == 0 && p.protects() {
		g.first, g.endsAt = number, now+p.rtt.steady/groupsInATrip
	} else if g.count == 0 || number-g.first >= erasure.MaxSymbols {
		return
	}
	g.count = int(number-g.first) + 1
	g.note(number, uint32(sequence), payload)
}

// spend counts a packet with a payload or a parity against four fifths of the path's rate.
func (p *peer) spend(now time.Duration, bytes int) {
	g := &p.protection
	g.spentUntil = min(max(g.spentUntil, now)+p.congestion.TimeFor(bytes)*5/4, now+p.rtt.steady)
}

// parityAt is when the group ends.
func (p *peer) parityAt() time.Duration {
	switch g := &p.protection; {
	case g.count == 0:
		return Never
	case p.sent.end-g.first >= erasure.MaxSymbols:
		return longAgo
	default:
		return g.endsAt
	}
}

// sendParities ends the group, if that is due.
func (p *peer) sendParities(now time.Duration) {
	if now < p.parityAt() {
		return
	}
	g := &p.protection
	group, _ := g.group(g.first, g.count)
	g.count = 0
	size := 0
	for _, s := range group {
		if dataOverhead+partHeaderSize+len(s) <= p.path.datagram {
			size = max(size, len(s))
		}
	}
	parities := erasure.Needed(len(group), p.lossOut.chance(), groupsFailing)
	if full := g.spentUntil > now+p.rtt.steady/2; size == 0 || !p.up || full && parities*hopelessShare > len(group) {
		return
	} else if full {
		parities = min(parities, len(group)/fullShare)
	}
	for index := range parities {
		b := binary.BigEndian.AppendUint32(p.endpoint.wire.Buffer()[:headerSize+1], uint32(g.first))
		b = append(binary.BigEndian.AppendUint16(b, parityBit|uint16(len(group))), byte(index))
		erasure.Encode(b[len(b):][:size], index, group)
		// It is in flight as a payload is, but no payload has its number, so it is never sent again.
		p.finishPacket(now, b[:len(b)+size], flagData|flagPart, sentPacket{sequence: math.MaxUint64, parts: 1})
	}
}

// restoration is the newest group of which a parity has come. Groups do not overlap, which bounds the work that a friend can cause.
type restoration struct {
	symbols
	first, end uint64
	parities   []erasure.Parity
	done       bool
}

// noteForParity remembers a packet if the path is so long that its friend may send parities. The two measure it apart.
func (p *peer) noteForParity(now time.Duration, number uint64, f *frame) {
	if p.rtt.steady < rate.LongPath*3/4 {
		return
	}
	var payload []byte
	if f.flags&(flagData|flagPart) == flagData {
		payload, p.lastHeld = f.data, now
	}
	if payload != nil || p.restoration.slots != nil {
		p.restoration.note(number, f.sequence, payload)
	}
}

// receiveParity takes the parity in a packet, and the payloads that it restores.
func (p *peer) receiveParity(now time.Duration, number uint64, f *frame) {
	g, first := &p.restoration, expand(f.sequence, number)
	end := first + uint64(f.group)
	if first >= g.end && end <= number {
		g.first, g.end, g.parities, g.done, p.lastHeld = first, end, nil, false, now
	}
	contradicts := func(other erasure.Parity) bool { return other.Index == f.part || len(other.Bytes) != len(f.data) }
	if first != g.first || end != g.end || g.done || slices.ContainsFunc(g.parities, contradicts) {
		return
	}
	g.parities = append(g.parities, erasure.Parity{Index: f.part, Bytes: slices.Clone(f.data)})
	group, missing := g.group(first, f.group)
	if len(missing) > len(g.parities) {
		return
	}
	for _, s := range erasure.Restore(group, missing, g.parities) {
		size, payload := int(binary.BigEndian.Uint16(s)), s[symbolHeaderSize:]
		restored := frame{flags: flagData, sequence: binary.BigEndian.Uint32(s[2:]), size: size}
		if size > 0 && size <= len(payload) && p.hasRoomFor(&restored) {
			restored.data = payload[:size]
			p.receiveData(now, &restored, false)
		}
	}
	g.parities, g.done = nil, true
}
