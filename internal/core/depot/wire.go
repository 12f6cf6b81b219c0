package depot

import (
	"encoding/binary"

	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
)

// request is the header of a branch from a holder to its guard's Store.
type request struct {
	Account account
	// Length is that of the sealed piece which follows. The guard answers with a record once it has stored that.
	// With 0, the branch is the account's line.
	Length uint32
	// Slot is that of the piece. A holder's line has its Block here.
	Slot slot
}

// Block is the name that a block's tethers have.
type Block [16]byte

// On a line, the guard sends a record with the account's room in four bytes, then records of listed pieces, then an empty one.
// It closes the line when any of that changes without the holder's word. The holder sends records of slots to drop, or an empty one to drop all.
type listed struct {
	Slot slot
	Cost uint32
}

const (
	// perRecord is how many slots a record of a line has at most.
	perRecord = 256
	// maxPuts is how many of an account's pieces may be on their way.
	maxPuts = 16
	// MaxRoom is the most that one block leaves with its guard.
	MaxRoom = 256 << 20

	// orderFlag is set in the length of a record that is for the guard. No other record is that long.
	orderFlag = 1 << 15
	// MaxFiller bounds an order's filler.
	MaxFiller = 2 * PieceSize
	// LeastFiller is the least that it has, if it has any.
	LeastFiller = lengthSize + 1
)

// An Order has a guard put a piece into the flow that it came on.
type Order struct {
	Slot slot
	// Mask is new each time, so that no two answers have bytes in common on any link.
	Mask key
	// Filler is how much of the flow is taken by records of masked zeros, which go before the piece's last.
	Filler uint32
	// Rest is how much of the flow the answer takes from here on.
	Rest uint32
}

// A Notice tells a reader that the next records are a piece. It is sent in the session, which the guard cannot read.
type Notice struct {
	Key, Mask      key
	First          hash
	Length, Filler uint32
}

// OnFlow returns what the records of a piece of n bytes take on a flow.
func OnFlow(n int) int { return n + (n+partSize-1)/partSize*(lengthSize+hashSize) }

// Send writes an order among a session's records.
func (o *Order) Send(end *flow.End) { end.Write(o.record()) }

func (o *Order) record() []byte {
	return fixed.Append(binary.BigEndian.AppendUint16(nil, orderFlag|uint16(orderSize)), o)
}

var orderSize = binary.Size(Order{})

// nextFiller returns the length of the next record of filler, when so much of the flow is still to be filled.
func nextFiller(owed int) int {
	if owed >= lengthSize+recordSize+LeastFiller {
		return recordSize
	}
	return owed - lengthSize
}

func validFiller(n uint32) bool { return n == 0 || n >= LeastFiller && n <= MaxFiller }
