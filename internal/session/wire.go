package session

import "errors"

type streamID [16]byte

// hello starts an attachment. Early data follows it.
type hello struct {
	ID       streamID // secret, so only the reader can resume
	Attempt  uint32   // rises with each hello, so an old one cannot take over
	Resume   bool     // the reader has been answered before
	Service  Service
	Received uint64
	Beacon   [8]byte // with Stamp, decides whether early data is fresh
	Stamp    int64
}

// reply answers a hello.
type reply struct {
	Outcome  byte
	Received uint64
}

// The outcomes of a hello.
const (
	outcomeAttached byte = iota
	outcomeUnknown       // this holder has no such stream to resume
	outcomeRefused       // the service is not published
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
