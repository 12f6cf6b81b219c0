package route

import (
	"encoding/binary"
	"math"

	"lanternwick.org/wick/internal/core/claim"
)

// Kind tells messages apart.
type Kind uint8

// The kinds of message.
const (
	Update Kind = iota // the sender's whole state for one block
	Pull               // send the record of your block ID
	Credit             // Number more of your names are dealt with
	Sync               // send what you owe me, then Synced with this Number, then Listed
	Synced             // you now have every change from before your Sync
	Listed             // you now have the name of every block I hold; Number is 1 if I am caught up
)

// Message is one routing message.
type Message struct {
	Kind   Kind
	Number uint32 // not in Update and Pull

	// ID is a number for a block that the sender of its Updates chose. An Update
	// with a Name binds it, for as long as the tunnel's sequence lasts.
	ID     uint32
	Named  bool
	Name   Name
	Record *Record // if not nil, it is sent in place of Name

	Routed   bool
	Metric   uint16
	HasToken bool // without it, an earlier token proves a metric that is no higher
	Token    claim.Token

	Saved       bool // the claim is on the sender's disk
	Repairing   bool // not Routed, and those who wait for the sender should go on waiting
	Ask         bool // answer when you no longer depend on my earlier route
	Answer      bool
	Waiting     bool // with Answer: tell me when your repair is over
	AskRound    uint8
	AnswerRound uint8
}

// The first byte of a message.
const (
	formMask    = 0b11
	formID      = 0
	formName    = 1
	formRecord  = 2
	formControl = 3 // the other six bits are the Kind

	routeMask      = 0b11 << 2
	routeNone      = 0 << 2
	routeRepairing = 1 << 2
	routeMetric    = 2 << 2
	routeToken     = 3 << 2

	bitSaved   = 1 << 4
	bitAsk     = 1 << 5
	bitAnswer  = 1 << 6
	bitWaiting = 1 << 7

	roundMask = 0xf
)

// Greatest lengths of messages.
const (
	maxControlSize = 1 + binary.MaxVarintLen32
	maxBareSize    = 1 + 3 + 1 + 2 + claim.TokenSize
	maxNamedSize   = maxBareSize + claim.AddressSize + binary.MaxVarintLen64 + 8 + binary.MaxVarintLen32 + 4
	// MaxMessageSize is the length of the longest message.
	MaxMessageSize = maxBareSize + RecordSize
)

// Encoder writes one batch of messages: the bytes of one Fill and one Receive.
// IDs are written as differences, so batches cannot be joined or split.
type Encoder struct{ lastID uint32 }

// Append encodes m as the next message of the batch.
func (e *Encoder) Append(to []byte, m *Message) []byte {
	if m.Kind != Update {
		to = append(to, byte(m.Kind)<<2|formControl)
		if m.Kind == Pull {
			return e.appendID(to, m.ID)
		}
		return binary.AppendUvarint(to, uint64(m.Number))
	}
	to = e.appendID(append(to, m.head()), m.ID)
	if m.Record != nil {
		to = m.Record.Append(to)
	} else if m.Named {
		to = m.Name.append(to)
	}
	if m.Ask || m.Answer {
		to = append(to, m.AskRound<<4|m.AnswerRound&roundMask)
	}
	if m.Routed {
		to = binary.BigEndian.AppendUint16(to, m.Metric)
		if m.HasToken {
			to = append(to, m.Token[:]...)
		}
	}
	return to
}

func (e *Encoder) appendID(to []byte, id uint32) []byte {
	step := int64(id) - int64(e.lastID)
	e.lastID = id
	return binary.AppendVarint(to, step)
}

func (m *Message) head() byte {
	head := when[byte](m.Saved, bitSaved) | when[byte](m.Ask, bitAsk) |
		when[byte](m.Answer, bitAnswer) | when[byte](m.Waiting, bitWaiting)
	switch {
	case m.Record != nil:
		head |= formRecord
	case m.Named:
		head |= formName
	}
	switch {
	case m.Routed && m.HasToken:
		head |= routeToken
	case m.Routed:
		head |= routeMetric
	case m.Repairing:
		head |= routeRepairing
	}
	return head
}

func (n *Name) append(to []byte) []byte {
	to = append(to, n.Address[:]...)
	to = binary.AppendUvarint(to, n.Edition.Version)
	to = binary.BigEndian.AppendUint64(to, n.Edition.ClaimHash)
	to = binary.AppendUvarint(to, uint64(n.Edition.Sequence)<<1|when[uint64](n.Door, 1))
	return binary.BigEndian.AppendUint32(to, n.Edition.BeaconHash)
}

// when returns value if condition holds, and zero otherwise.
func when[T any](condition bool, value T) (result T) {
	if condition {
		result = value
	}
	return result
}

// Decoder reads one batch of messages.
type Decoder struct {
	Network claim.Network // for the names of records
	Rest    []byte        // what is left of the batch

	lastID uint32
	bad    bool
}

// Next decodes the next message into m. Call it while Rest is not empty. A
// message with a Record also gets the Name; nothing is verified.
func (d *Decoder) Next(m *Message) error {
	*m = Message{}
	if head := d.take(1)[0]; head&formMask == formControl {
		d.control(m, Kind(head>>2))
	} else {
		d.update(m, head)
	}
	if d.bad {
		d.Rest = nil
		return ErrMalformed
	}
	return nil
}

func (d *Decoder) control(m *Message, kind Kind) {
	m.Kind = kind
	switch kind {
	case Pull:
		m.ID = d.id()
	case Credit, Sync, Synced, Listed:
		m.Number = uint32(d.number(math.MaxUint32))
	default:
		d.bad = true
	}
}

func (d *Decoder) update(m *Message, head byte) {
	m.ID = d.id()
	switch head & formMask {
	case formName:
		m.Named, m.Name = true, d.name()
	case formRecord:
		m.Record = new(Record)
		m.Record.Decode(d.take(RecordSize))
		m.Named, m.Name = true, m.Record.Name(d.Network)
	}
	m.Saved, m.Waiting = head&bitSaved != 0, head&bitWaiting != 0
	m.Ask, m.Answer = head&bitAsk != 0, head&bitAnswer != 0
	if m.Ask || m.Answer {
		rounds := d.take(1)[0]
		m.AskRound, m.AnswerRound = rounds>>4, rounds&roundMask
	}
	route := head & routeMask
	m.Repairing, m.Routed, m.HasToken = route == routeRepairing, route >= routeMetric, route == routeToken
	if m.Routed {
		m.Metric = binary.BigEndian.Uint16(d.take(2))
		d.bad = d.bad || m.Metric > claim.MaxMetric
	}
	if m.HasToken {
		m.Token = claim.Token(d.take(claim.TokenSize))
	}
}

func (d *Decoder) name() Name {
	n := Name{Address: claim.Address(d.take(claim.AddressSize))}
	n.Edition.Version = d.number(math.MaxUint64)
	n.Edition.ClaimHash = binary.BigEndian.Uint64(d.take(8))
	sequence := d.number(math.MaxUint32<<1 | 1)
	n.Edition.Sequence, n.Door = uint32(sequence>>1), sequence&1 != 0
	n.Edition.BeaconHash = binary.BigEndian.Uint32(d.take(4))
	return n
}

// take returns the next n bytes, or zeros if the batch is too short.
func (d *Decoder) take(n int) []byte {
	if len(d.Rest) < n {
		d.bad = true
		return make([]byte, n)
	}
	taken := d.Rest[:n]
	d.Rest = d.Rest[n:]
	return taken
}

func (d *Decoder) number(limit uint64) uint64 {
	value, size := binary.Uvarint(d.Rest)
	d.bad = d.bad || size <= 0 || value > limit
	d.Rest = d.Rest[max(size, 0):]
	return value
}

func (d *Decoder) id() uint32 {
	zigzag := int64(d.number(2 * MaxID))
	id := int64(d.lastID) + (zigzag>>1 ^ -(zigzag & 1))
	d.bad = d.bad || id < 0 || id >= MaxID
	d.lastID = uint32(id)
	return d.lastID
}
