package session

import (
	"errors"

	"lanternwick.org/wick/internal/core/claim"
)

type streamID [16]byte

// ticket names one holder's copy of a stream. A hello that raced or was replayed
// leaves other copies, and resuming at one of those would deliver bytes twice.
type ticket struct {
	Holder [8]byte // different for each stream, and the same after a restart
	Copy   [8]byte // random
}

// hello starts an attachment. Early data follows it.
type hello struct {
	ID       streamID // secret, so only the reader can resume
	Attempt  uint32   // rises with each hello, so an old one cannot take over
	Resume   ticket   // zero until the reader has been answered
	Service  Service
	Secret   claim.Secret // of the reader's link, like Pass
	Pass     claim.Pass
	Received uint64
	Beacon   [8]byte // with Stamp, decides whether early data is fresh
	Stamp    int64
}

// reply answers a hello.
type reply struct {
	Outcome  byte
	Received uint64
	Ticket   ticket
}

// The outcomes of a hello.
const (
	outcomeAttached  byte = iota
	outcomeGone           // this holder had the stream, and has lost it
	outcomeRefused        // the service is not published
	outcomeElsewhere      // not this way: the stream is another holder's, the hello is late, or there is no room
)

// The first byte of each later record. Data and the end count towards offsets:
// the end takes one.
const (
	recordData   byte = iota
	recordEnd         // no more data in this direction
	recordAck         // an ack
	recordPing        // an ack that asks for one
	recordRefuse      // the service is not published
	recordReset       // the sender has forgotten the stream
)

type ack struct {
	Received uint64 // the sender need not keep bytes before this
	Consumed uint64 // the sender may run maxUnread ahead of this
}

var errRecord = errors.New("malformed session record")
