package directory

import (
	"encoding/binary"
	"errors"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// ErrMalformed is returned for a message that does not parse or breaks the protocol.
var ErrMalformed = errors.New("malformed directory message")

// Kind tells messages apart. Routers skip kinds that they do not know.
type Kind uint8

// The messages, each with the fields of Message that it uses.
const (
	KindNews   Kind = 1 + iota // Name: the sender has this record now, or has stored its claim
	KindPush                   // Record: the same, with the record itself
	KindMissed                 // the sender has left news out
	KindLevel                  // Level, Blocks: how far the sender has caught up, and how many it knows

	KindExpand // Range: asks for Listed or Digest messages, and then End
	KindListed // Name: a record in the range, if that has few
	KindDigest // Digest: of the range's next part, if it has many
	KindEnd    // the oldest Expand has been answered

	KindPull    // Block: asks for an Answer
	KindAnswer  // Record, Stored
	KindMissing // Block: the sender cannot read the record

	KindKeys // Keys: the masters of the next record, or a piece of older keys, since a narrow path has no room for them beside it
)

// headerSize covers a message's kind and the length of its body.
const headerSize = 3

// Message is one message in decoded form.
type Message struct {
	Kind   Kind
	Level  uint8
	Blocks int32
	Stored bool
	Block  claim.Address
	Range  Range
	Digest claim.Hash
	Name   Name
	Record *claim.Record
	Keys   string
}

// bodySize has the least length of each kind's body. Only a record's and that of its keys can be longer.
var bodySize = map[Kind]int{
	KindNews: NameSize, KindListed: NameSize, KindPush: 1 + claim.MinPackedSize, KindAnswer: 1 + claim.MinPackedSize,
	KindLevel: 1 + 4, KindExpand: 1 + claim.AddressSize, KindDigest: len(claim.Hash{}),
	KindPull: claim.AddressSize, KindMissing: claim.AddressSize,
}

// Append encodes m.
func (m *Message) Append(to []byte) []byte {
	if m.Kind == KindPush || m.Kind == KindAnswer {
		for piece := range slices.Chunk([]byte(m.Record.Masters), claim.MaxMastersSize/2) {
			to = (&Message{Kind: KindKeys, Keys: string(piece)}).Append(to)
		}
	}
	to = binary.BigEndian.AppendUint16(append(to, byte(m.Kind)), uint16(bodySize[m.Kind]+len(m.Keys)))
	switch m.Kind {
	case KindNews, KindListed:
		return append(to, m.Name[:]...)
	case KindPush, KindAnswer:
		var flags byte
		if m.Stored {
			flags = storedFlag
		}
		body := len(to)
		to = m.Record.Pack(append(to, flags))
		binary.BigEndian.PutUint16(to[body-2:], uint16(len(to)-body))
		return to
	case KindKeys:
		return append(to, m.Keys...)
	case KindLevel:
		return binary.BigEndian.AppendUint32(append(to, m.Level), uint32(m.Blocks))
	case KindExpand:
		return append(append(to, m.Range.Digits), m.Range.Prefix[:]...)
	case KindDigest:
		return append(to, m.Digest[:]...)
	case KindPull, KindMissing:
		return append(to, m.Block[:]...)
	default:
		return to
	}
}

func messageSize(batch []byte) int { return headerSize + int(binary.BigEndian.Uint16(batch[1:])) }

// Cut decodes the first message of a batch, and returns the others. Bytes past
// the known fields are skipped, so that later versions can add some.
func (m *Message) Cut(batch []byte) (rest []byte, err error) {
	if len(batch) < headerSize || len(batch) < messageSize(batch) {
		return nil, ErrMalformed
	}
	*m = Message{Kind: Kind(batch[0])}
	body, rest := batch[headerSize:messageSize(batch)], batch[messageSize(batch):]
	if len(body) < bodySize[m.Kind] {
		return nil, ErrMalformed
	}
	switch m.Kind {
	case KindNews, KindListed:
		m.Name = Name(body)
	case KindPush, KindAnswer:
		m.Stored = body[0]&storedFlag != 0
		if m.Record, _ = claim.Unpack(body[1:]); m.Record == nil {
			return nil, ErrMalformed
		}
	case KindKeys:
		m.Keys = string(body)
	case KindLevel:
		m.Level, m.Blocks = body[0], int32(binary.BigEndian.Uint32(body[1:]))
	case KindExpand:
		m.Range = (Range{body[0], claim.Address(body[1:])})
		if m.Range.Digits > maxDigits {
			return nil, ErrMalformed
		}
	case KindDigest:
		m.Digest = claim.Hash(body)
	case KindPull, KindMissing:
		m.Block = claim.Address(body)
	}
	return rest, nil
}
