// Package tunnel carries one reliable, ordered, encrypted sequence of payloads
// between each pair of friends, in datagrams. They go by UDP, or by whatever
// else the Host offers where that fails.
//
// An Endpoint is a state machine that owns no socket, clock or goroutine. The
// caller passes in datagrams and the time, then calls Flush, and calls Flush
// again at Deadline. Payloads are asked for at the moment they can leave, so
// the layer above decides all priorities and the tunnel holds no queue.
//
// docs/protocol/tunnel.md explains the protocol. The types hello, terms and frame have its layouts.
package tunnel

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/locate"
	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// PeerID is the caller's number for a friend: small, dense and below MaxPeers.
type PeerID int

const (
	// MaxPeers is the most friends that an Endpoint holds.
	MaxPeers = locate.MaxFriends
	// MinPayload is the least room that Fill is ever offered.
	MinPayload = 448
	// MaxDatagram is the largest UDP payload sent or accepted.
	MaxDatagram = rate.MaxDatagram
	// Never is the Deadline of an Endpoint that has nothing to wait for.
	Never = time.Duration(math.MaxInt64)
)

// Features has a bit for each addition to the wire that a router understands. Friends use only those that both have.
// The bits depend on the release alone, never on a setting, so they tell a friend nothing else.
type Features uint32

// knownFeatures are this release's. No bit has a meaning yet.
const knownFeatures Features = 0

// Wire is where an Endpoint writes datagrams.
type Wire interface {
	// Buffer returns room for one datagram: at least MaxDatagram bytes long.
	// It may be called again without a Send in between.
	Buffer() []byte
	// Send transmits a prefix of the last Buffer.
	Send(to netip.AddrPort, datagram []byte)
}

// Handler is the layer above. Inside its methods, only Wake, Patient, Behind and Info may be
// called on the Endpoint.
type Handler interface {
	// Fill writes the next payload and returns its length, or 0 if there is
	// nothing to send until the next Wake. It is only called while Up.
	Fill(now time.Duration, p PeerID, buf []byte) int
	// Deliver hands over payloads in order, exactly once, also while Down but
	// never before the first Up of a sequence. The payload is only lent.
	Deliver(now time.Duration, p PeerID, payload []byte)
	// Up says that packets pass both ways. If fresh, both sides have begun a
	// new sequence and all earlier payloads are void; otherwise none was lost.
	Up(now time.Duration, p PeerID, fresh bool)
	// Down comes between any two Ups. The friend need not have noticed it.
	Down(now time.Duration, p PeerID)
}

// Config is what an Endpoint needs to know about its router.
type Config struct {
	Network    string // friends on another network never connect
	Key        PrivateKey
	Rand       *rand.ChaCha8 // seeded from the system's secure source, except in simulation
	UplinkKbit int           // as configured by the member; 0 if unknown
	// Unix is the wall clock, which need not be right. If it is nil, time seems to stop while the router is off.
	Unix func() int64
	// CutOff reports whether most of the mesh is out of reach. If it is nil, the router never is; see longestWait.
	CutOff func() bool
	// Urgency ranks the tunnels that have something to send, for their turns in the uplink. 0 goes first, and equals take turns.
	// If it is nil, all are equal.
	Urgency func(PeerID) int
	// Measure has the router measure its uplink unless that is configured. MeasuredKbit is what it last found, or 0.
	Measure      bool
	MeasuredKbit int
}

// Problem is the likeliest reason why a tunnel is not up.
type Problem uint8

// The reasons that one side can tell apart.
const (
	NoProblem    Problem = iota
	NoAddress            // we wait to be dialled, and have not been
	NoAnswer             // the friend is off, unreachable, or has not added us
	OneWay               // we hear the friend, who does not hear us
	OtherNetwork         // the friend has our key, and another network name
	OtherVersion         // the friend has our key, and speaks Info.PeerVersion
	Flapping             // the link works, but failed so often that it is held down for a while
)

// Info is a snapshot of one tunnel.
type Info struct {
	Up      bool
	Suspect bool // answers are overdue, but the tunnel is not yet down
	Problem Problem
	// Duplicate says that two running routers seem to share the friend's key;
	// Copied, that the friend says the same about ours.
	Duplicate, Copied bool
	InCommon          bool // a friend who is up has proved to be this one's friend too
	Thrifty           bool // either side has asked for that

	MinRTT, RTT    time.Duration
	WorstRTT       time.Duration // the most that RTT has lately been
	Rate           int           // estimate of what the path carries, in bytes a second
	PeerUplinkKbit int
	PeerVersion    int            // wire version; 0 until heard from
	Features       Features       // those that both friends have
	Address        netip.AddrPort // where packets are sent
	Carrier        Carrier        // and how
	Datagram       int            // largest UDP payload known to pass

	Since     time.Duration // when Up last changed
	Heard     bool          // whether the friend was ever heard from
	LastHeard time.Duration

	SentBytes, ReceivedBytes uint64 // with IP and UDP headers
	SentPackets, LostPackets uint64
}

// Stats counts what an Endpoint could not attribute to a friend.
type Stats struct {
	Dropped uint64 // datagrams that were malformed, forged, replayed or stale
}
