package route

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"lanternwick.org/wick/internal/core/claim"
)

// Kind tells messages apart.
type Kind uint8

// The kinds of message.
const (
	Update Kind = iota // the sender's whole state for one door
	Pull               // send the record of your door ID
	Sync               // send what you owe me, then Synced with this Number, then Listed
	Synced             // you now have every change from before your Sync
	Listed             // you have now heard of every door I have a route to; Number is a listing
	Recall             // I have had the mesh's doors, so list yours by name

	// This kind and all above it are for later versions. Number bytes follow, and are skipped.
	firstUnknown
)

// Name stands for a door's record, where the receiver is known to have it.
type Name struct {
	Address claim.Address
	Hash    [nameHashSize]byte // of the record
}

const nameHashSize = 16

func nameOf(a claim.Address, r *claim.Record) Name {
	sum := sha256.Sum256(r.Append(make([]byte, 0, claim.RecordSize)))
	return Name{a, [nameHashSize]byte(sum[:])}
}

// Message is one routing message.
type Message struct {
	Kind   Kind
	Number uint32 // not in Update and Pull

	// ID is a number for a door that the sender of its Updates chose. An Update
	// with a Name or a Record binds it, until the next such Update.
	ID      uint32
	Named   bool
	Name    Name
	Record  *claim.Record // if not nil, it is sent in place of Name
	Doubted bool          // only with a name or record; see Table.doubted

	Routed   bool
	Metric   uint16
	HasToken bool // without it, an earlier token proves a metric that is no higher
	Token    claim.Token

	Ask         bool // answer when you no longer depend on my earlier route
	Answer      bool
	AskRound    uint8
	AnswerRound uint8
}

// names reports whether m's name or record is r.
func (m *Message) names(r claim.Record) bool {
	if m.Record != nil {
		return *m.Record == r
	}
	return m.Name == nameOf(m.Name.Address, &r)
}

// The first byte of a message.
const (
	formMask    = 0b11
	formID      = 0
	formName    = 1
	formRecord  = 2
	formControl = 3 // the other six bits are the Kind

	bitRouted  = 1 << 2
	bitToken   = 1 << 3 // only with bitRouted
	bitAsk     = 1 << 4
	bitAnswer  = 1 << 5
	bitDoubted = 1 << 6
	// The last bit is for later versions, and is ignored.

	roundMask = 0xf
)

// Greatest lengths of messages.
const (
	maxControlSize = 1 + binary.MaxVarintLen32
	maxBareSize    = 1 + 3 + 1 + 2 + claim.TokenSize
	// MaxMessageSize is the length of the longest message.
	MaxMessageSize = maxBareSize + claim.MaxPackedSize
)

func (m *Message) sizeAtMost() int {
	return maxBareSize + when(m.Named, claim.AddressSize+nameHashSize) + when(m.Record != nil, claim.MaxPackedSize)
}

// Encoder writes one batch of messages: the bytes of one Fill and one Receive.
// IDs are written as differences, so batches cannot be joined or split.
type Encoder struct{ lastID uint32 }

// Append encodes m as the next message of the batch.
//
// An Update is a byte with its form and bits, and its ID's difference from the last as a zigzag varint. As those bits say,
// a name or record follows, the two rounds (1 byte), the metric (2) and the token. Any other message is the byte
// 4 * Kind + formControl, and a varint.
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
		to = m.Record.Pack(to)
	} else if m.Named {
		to = append(append(to, m.Name.Address[:]...), m.Name.Hash[:]...)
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
	head := when[byte](m.Routed, bitRouted) | when[byte](m.Routed && m.HasToken, bitToken) |
		when[byte](m.Ask, bitAsk) | when[byte](m.Answer, bitAnswer) | when[byte](m.Doubted, bitDoubted)
	switch {
	case m.Record != nil:
		head |= formRecord
	case m.Named:
		head |= formName
	}
	return head
}

// Decoder reads one batch of messages.
type Decoder struct {
	Rest []byte // what is left of the batch

	lastID uint32
	bad    bool
}

// Next decodes the next message into m. Call it while Rest is not empty.
// Nothing is verified.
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
	case Sync, Synced, Listed, Recall:
		m.Number = uint32(d.number(math.MaxUint32))
	default:
		size := d.number(uint64(len(d.Rest)))
		d.take(int(min(size, uint64(len(d.Rest)+1))))
		d.bad = d.bad || kind < firstUnknown
	}
}

func (d *Decoder) update(m *Message, head byte) {
	m.ID = d.id()
	switch head & formMask {
	case formName:
		m.Named, m.Name = true, Name{claim.Address(d.take(claim.AddressSize)), [nameHashSize]byte(d.take(nameHashSize))}
	case formRecord:
		m.Record, d.Rest = claim.Unpack(d.Rest)
		d.bad = d.bad || m.Record == nil
	}
	m.Ask, m.Answer, m.Doubted = head&bitAsk != 0, head&bitAnswer != 0, head&bitDoubted != 0
	if m.Ask || m.Answer {
		rounds := d.take(1)[0]
		m.AskRound, m.AnswerRound = rounds>>4, rounds&roundMask
	}
	m.Routed = head&bitRouted != 0
	m.HasToken = m.Routed && head&bitToken != 0
	if m.Routed {
		m.Metric = binary.BigEndian.Uint16(d.take(2))
		d.bad = d.bad || m.Metric > claim.MaxMetric
	}
	if m.HasToken {
		m.Token = claim.Token(d.take(claim.TokenSize))
	}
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
