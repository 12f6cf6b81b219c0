package session

import (
	"errors"

	"lanternwick.org/wick/internal/core/claim"
)

// streamID is random. Its last byte rises when a stream's next request needs an ID that no holder has served.
type streamID [16]byte

func (id streamID) next() streamID {
	id[len(id)-1]++
	return id
}

// family returns what all the IDs of one stream share.
func (id streamID) family() []byte { return id[:len(id)-1] }

// ticket names one holder's copy of a stream. A hello that raced or was replayed
// leaves other copies, and resuming at one of those would deliver bytes twice.
type ticket struct {
	Holder [8]byte // different for each stream, and the same after a restart
	Copy   [8]byte // random
}

// key lets a recent hold tickets.
func (t ticket) key() streamID { return streamID(append(t.Holder[:], t.Copy[:]...)) }

// hello starts an attachment. Early data follows it.
type hello struct {
	ID       streamID // secret, so only the reader can resume
	Attempt  uint32   // rises with each hello, so an old one cannot take over
	Resume   ticket   // zero until the reader has been answered
	Service  Service
	Secret   claim.Secret // of the reader's link, like Pass
	Pass     claim.Pass
	Received uint64
	Stalled  bool  // the attachment in use has fallen silent
	Waited   uint8 // since the stream was dialled, in waitedUnit
	Note     Note
	Stamp    int64 // decides whether early data is fresh; 0 without any
}

// Note is what a reader's router tells the holder's about the way. Nobody between them can read or change it.
type Note [32]byte

// NoteOf returns the note that names an entry, and asks for no way back.
func NoteOf(entry claim.Address) (n Note) {
	copy(n[:], entry[:])
	return n
}

// entry returns the door that the reader says it came through, or zeros. A note begins with it.
func (n *Note) entry() claim.Address { return claim.Address(n[:]) }

const waitedUnit = quiet / 4

// reply answers a hello.
type reply struct {
	Outcome  byte
	Received uint64
	Ticket   ticket
}

// askAnother is the body of a recordReset from a holder that stops, if its block has others. Readers of 0.3.1 ignore it.
const askAnother = 1

// othersFollow stands in reply.Received beside outcomeElsewhere, while holders may still be waiting for a newer claim.
const othersFollow = 1

// The outcomes of a hello.
const (
	outcomeAttached  byte = iota
	outcomeGone           // this holder had the stream, and has lost it
	outcomeRefused        // the service is not published
	outcomeElsewhere      // the stream is another holder's, or this one is busy
	outcomePong           // the whole answer to a Ping
	// The rest repeat a last record that may have been lost. Readers of 0.3.1 reset the stream on any of them.
	outcomeReset       // recordReset, from a holder that is stopping or has revoked the link
	outcomeRefusedCopy // recordRefuse
	outcomeSentAway    // recordElsewhere
)

// The first byte of each later record. Data and the end count towards offsets:
// the end takes one.
const (
	recordData      byte = iota
	recordEnd            // no more data in this direction
	recordAck            // an ack
	recordPing           // an ack that asks for one
	recordRefuse         // the service did not take the stream
	recordReset          // the sender has forgotten the stream
	recordElsewhere      // the holder had no room, and no program has seen the stream
)

type ack struct {
	Received uint64 // the sender need not keep bytes before this
	Consumed uint64 // the program has read up to here
	Window   uint32 // how far the sender should run ahead of Consumed
}

var errRecord = errors.New("malformed session record")
