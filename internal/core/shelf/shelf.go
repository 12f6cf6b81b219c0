// Package shelf lets a crowded site keep encrypted pieces of its answers at doors, so that repeated bytes stop crossing its leg.
//
//	reader ──▶ entry ──get──▶ door ◀──put── guard ◀── holder
//
// Every request still reaches the holder. In place of a piece it then sends an Order, which tells the reader
// where that is and how to open it. A piece is named by its hash, so a door can withhold it but not change it.
// Doors are told neither the block nor the key. Store is a door's part, Set a holder's and Fetch a reader's.
package shelf

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// MaxPiece is the most bytes in a piece, with its padding.
	MaxPiece = 64 << 10
	// Life is how long doors keep a piece. Neither use nor copying prolongs that, so an old order shows nothing of later readers.
	Life = 10 * time.Minute

	recordSize = 8 << 10
	// bulkSize is announced for a piece of a long answer, which links should send behind pages.
	bulkSize = 2 * MaxPiece
)

// ErrMissed says that a door has not given the piece.
var ErrMissed = errors.New("a shelf has not given its piece")

// Name is the hash of a piece as doors have it, with the mark of its secret.
type Name [sha256.Size]byte

// Place is all that a door is told of a piece that is wanted.
type Place struct {
	Name   Name
	From   claim.Address // a door to copy it from if need be, or zeros
	Bulk   bool          // it is part of a long answer
	Ticket Ticket
}

// An Order stands for a piece in a stream.
type Order struct {
	Door channel.Peer
	Place
	Key    [32]byte
	Length uint32 // without the padding
}

// request is the content of a control for a door's shelf.
type request struct {
	Kind byte
	Place
	// A put is followed by so many bytes. They are encrypted once more, or a guard that has the link could tell the page.
	Size   uint32
	Mask   [32]byte
	Secret secret
	LifeMS uint32 // that the piece has left
	// To is the door that a copy is for. It goes there as a put, so nobody else gains by asking.
	To claim.Address
}

const (
	kindGet byte = iota
	kindPut
	kindDraw
	kindCopy
)

// Call seals a hello to a door and sends it there. It returns nil if there is no way.
type Call func(door channel.Peer, hello []byte) *channel.Channel

// crypt encrypts or decrypts a piece in place. Each key is for one piece, and its Name authenticates it.
func crypt(key [32]byte, piece []byte) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(piece, piece)
}

func announce(end *flow.End, piece []byte, bulk bool) {
	if bulk {
		end.Expect(bulkSize)
	} else {
		end.Expect(uint64(len(piece)))
	}
}

// send writes a piece as records. A short one is the last.
func send(c *channel.Channel, piece []byte, bulk bool) {
	announce(c.End, piece, bulk)
	record := make([]byte, recordSize, channel.MaxPayload)
	for n := recordSize; n == recordSize; piece = piece[n:] {
		n = copy(record, piece)
		c.Send(record[:n])
	}
}

// upload sends the piece of a put, which it overwrites, and tells ended whether the door has it.
func upload(loop *sched.Loop, c *channel.Channel, r *request, piece []byte, ended func(confirmed bool)) {
	crypt(r.Mask, piece)
	announce(c.End, piece, r.Bulk)
	c.End.Write(piece)
	replied, confirmed := false, false
	follow(loop, c.End, func() bool {
		for _, ok := c.Next(); ok; _, ok = c.Next() {
			replied, confirmed = true, replied
		}
		return confirmed
	}, func() { ended(confirmed) })
}

// A Fetch is a request for the piece of one order.
type Fetch struct {
	order   Order
	channel *channel.Channel
	mark    []byte // the first record; nil until then
	piece   []byte
}

// Get starts a Fetch, or returns nil if there is no way.
func Get(order Order, call Call) *Fetch {
	c := call(order.Door, fixed.Append(nil, &request{Kind: kindGet, Place: order.Place}))
	if c == nil {
		return nil
	}
	return &Fetch{order: order, channel: c}
}

// End returns the flow that the piece comes by, for the caller to watch and close.
func (f *Fetch) End() *flow.End { return f.channel.End }

// Share returns how much of the piece has come, from 0 to 1.
func (f *Fetch) Share() float64 { return min(1, float64(len(f.piece))/float64(max(f.order.Length, 1))) }

// receive returns the piece as doors have it, once it is whole and true to its name.
func (f *Fetch) receive() ([]byte, error) {
	for record, ok := f.channel.Next(); ok; record, ok = f.channel.Next() {
		if f.mark == nil {
			f.mark = make([]byte, sha256.Size)
			copy(f.mark, record)
			continue
		}
		f.piece = append(slices.Grow(f.piece, MaxPiece-len(f.piece)), record...)
		if len(record) != recordSize || len(f.piece) > MaxPiece {
			return f.order.Name.check(f.mark, f.piece)
		}
	}
	if f.End().Closed() {
		return nil, ErrMissed
	}
	return nil, nil
}

func (n Name) check(mark, piece []byte) ([]byte, error) {
	if len(piece) > MaxPiece || nameOf(mark, piece) != n {
		return nil, ErrMissed
	}
	return piece, nil
}

// Open returns the bytes that the order stands for, or nil while they are on their way.
func (f *Fetch) Open() ([]byte, error) {
	piece, err := f.receive()
	if piece == nil {
		return nil, err
	}
	if f.order.Length == 0 || f.order.Length > uint32(len(piece)) {
		return nil, ErrMissed
	}
	crypt(f.order.Key, piece[:f.order.Length])
	return piece[:f.order.Length], nil
}
