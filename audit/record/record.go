// Package record holds what an audit saw: one line of JSON for each event,
// with no judgement in it.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io/fs"
	"time"
)

// Version is the format of a record.
const Version = 1

// Time is Unix time by a clock that setting the machine's date does not move.
type Time = time.Duration

// Entry is one line of a record. Exactly one field is set.
type Entry struct {
	Setting *Setting `json:",omitempty"`
	Fault   *Fault   `json:",omitempty"`
	Holding *Holding `json:",omitempty"`
	Census  *Census  `json:",omitempty"`
	Request *Request `json:",omitempty"`
	Arrival *Arrival `json:",omitempty"`
	Receipt *Receipt `json:",omitempty"`
	Traces  *Traces  `json:",omitempty"`

	Revocation *Revocation `json:",omitempty"`
	Stock      *Stock      `json:",omitempty"`
	Usage      *Usage      `json:",omitempty"`

	Edit      *Edit      `json:",omitempty"`
	Following *Following `json:",omitempty"`
	Reading   *Reading   `json:",omitempty"`
	Copy      *Copy      `json:",omitempty"`
	Glimpse   *Glimpse   `json:",omitempty"`

	Sending     *Sending     `json:",omitempty"`
	Find        *Find        `json:",omitempty"`
	Invitation  *Invitation  `json:",omitempty"`
	Joining     *Joining     `json:",omitempty"`
	Restoration *Restoration `json:",omitempty"`
}

// Setting opens one machine's record, once the mesh is ready.
type Setting struct {
	Version           int
	Plan              string
	Seed              uint64
	Routers           int
	Links             [][2]int
	Machine, Machines int
	Zero              Time // when load and faults start
	// Aims names the checks that must find something to judge.
	Aims []string
	// Thin says that some links carry less than the load may ask of them.
	Thin bool `json:",omitempty"`
	// StaysDark says that every block was claimed with --stay-dark.
	StaysDark bool `json:",omitempty"`
}

// FaultKind says what happened to a router or link.
type FaultKind string

// Kill, Stop, PowerLoss and Crash last until Up, Pause until Resume, and Cut until Mend.
const (
	Kill        FaultKind = "kill"
	Stop        FaultKind = "stop"
	LastWord    FaultKind = "last word" // the last that Router sent to Friend, if that was after its Stop
	PowerLoss   FaultKind = "power loss"
	Crash       FaultKind = "crash" // the router ended, or would not start, by itself
	Up          FaultKind = "up"
	Pause       FaultKind = "pause"
	Resume      FaultKind = "resume"
	Cut         FaultKind = "cut" // Router's datagrams do not reach Friend
	Mend        FaultKind = "mend"
	OldDisk     FaultKind = "old disk"
	EmptyDisk   FaultKind = "empty disk"
	LostFolder  FaultKind = "lost folder" // a published one is replaced by an old copy, or an inbox's by none
	FullDisk    FaultKind = "full disk"
	TightDisk   FaultKind = "tight disk" // it has less room than an inbox leaves free
	SlowDisk    FaultKind = "slow disk"
	WrongClock  FaultKind = "wrong clock"
	BlamedClock FaultKind = "blamed clock" // a rekey has failed, saying in Detail that its router's is wrong
	Unmount     FaultKind = "unmount"      // of the disk with its folder or copy
	Remount     FaultKind = "remount"
	Starved     FaultKind = "starved of CPU" // by other programs; it excuses nothing
)

// Fault is dated before it starts, and its end after it has ended.
type Fault struct {
	At             Time
	Kind           FaultKind
	Router, Friend int
	Detail         string `json:",omitempty"`
	// Unsynced is how far a PowerLoss set back a file that was never synced.
	Unsynced time.Duration `json:",omitempty"`
	// Strays counts what a Remount found in the empty mount point.
	Strays int `json:",omitempty"`
	// OldRelease says that the router had yet to be upgraded.
	OldRelease bool `json:",omitempty"`
}

// Claim identifies a signed claim by the two things that order claims.
type Claim struct {
	Version uint64
	Hash    string
}

// ClaimSize is the length of a signed claim.
const ClaimSize = 137

// ClaimOf reads a claim as docs/stored-formats.md lays it out.
func ClaimOf(signed [ClaimSize]byte) Claim {
	hash := sha256.Sum256(signed[:])
	return Claim{binary.BigEndian.Uint64(signed[33:]), hex.EncodeToString(hash[:8])}
}

// Beats is the documented order. Every claim beats the zero Claim.
func (c Claim) Beats(other Claim) bool {
	if c.Version != other.Version {
		return c.Version > other.Version
	}
	return c.Hash < other.Hash
}

// Holding is a command that gave a router a claim: claim, restore or rekey.
type Holding struct {
	Begin, End Time
	Router     int
	Host       string
	Claim      Claim
	Saved      bool // the command said so
	Rekey      bool `json:",omitempty"` // a rekey has signed this claim
}

// Link says which of a block's links a reader typed.
type Link string

// An unlisted block has them all, and a public one only Main.
const (
	Main    Link = ""
	Kept    Link = "kept"    // a reader's own
	Revoked Link = "revoked" // a reader's own, which the owner takes back during the run
	// Strangers can work out Bare. The other two are Main with one bit changed.
	Bare        Link = "bare"
	WrongSecret Link = "wrong secret"
	WrongPass   Link = "wrong pass"
	// SecretAlone has the true secret, which takes a whole link to find, and a wrong pass.
	SecretAlone Link = "secret alone"
)

// Strangers reports whether the owner never gave this link out.
func (l Link) Strangers() bool {
	return l == Bare || l == WrongSecret || l == WrongPass || l == SecretAlone
}

// Revocation is a command that takes back a block's Revoked link, or its port. It is
// recorded as it begins, and again with its End if it succeeds.
type Revocation struct {
	Begin, End Time
	Router     int
	Host       string
	Port       bool `json:",omitempty"`
	// Killed says that the command was killed, and that the link was then no longer listed.
	Killed bool `json:",omitempty"`
	// Unsaved says that the command's exit status was that of a change which no friend has stored yet.
	Unsaved bool `json:",omitempty"`
}

// Covers reports whether it takes back what a link to a host has opened.
func (r Revocation) Covers(host string, link Link) bool {
	return host == r.Host && (r.Port || link == Revoked)
}

// Stock is what a member finds on trying everything that they have set up.
type Stock struct {
	At     Time
	Router int
	Items  map[string]string // empty for what failed
}

// Usage is how long one machine's routers ran, and waited for a processor, in the second before At.
type Usage struct {
	At          Time
	Ran, Waited time.Duration
	// Lost is each router's part of Waited, but no more than the time since the last Usage.
	Lost map[int]time.Duration `json:",omitempty"`
}

// Occasion is why a census was taken.
type Occasion string

// All but Routine cover every block.
const (
	Booted   Occasion = "booted"    // before any tunnel could come up, so it shows the disk
	CaughtUp Occasion = "caught up" // when the router first said so after a start
	Routine  Occasion = "routine"   // of the blocks that change hands
	Final    Occasion = "final"
)

// Census is what one router said that it knows.
type Census struct {
	Begin, End Time
	Router     int
	Occasion   Occasion
	Claims     map[string]Claim    // by host name
	Own        map[string]OwnBlock `json:",omitempty"`
}

// OwnBlock is a router's word on one of its own blocks.
type OwnBlock struct{ Saved, Reachable, Superseded bool }

// Kind is a kind of request.
type Kind string

// Get and Download send no body, and end when the service closes. Upload is a
// POST. Echo is a long connection, and Datagrams its like over UDP.
const (
	Get       Kind = "get"
	Download  Kind = "download"
	Upload    Kind = "upload"
	Echo      Kind = "echo"
	Datagrams Kind = "datagrams"
)

// Order is what a client asks for. It travels in the request.
type Order struct {
	ID   string
	Kind Kind
	Host string // bare, whatever link was typed
	Link Link   `json:",omitempty"`
	Size int
	// Unsigned asks for an answer that does not name its holder. All holders then
	// answer alike, so one may finish what another began.
	Unsigned bool `json:",omitempty"`
	// Personal asks for an unsigned answer in which a few bytes depend on the holder.
	Personal bool `json:",omitempty"`
	// Paced has the service take its time, so that a fault can come in mid-answer.
	Paced bool `json:",omitempty"`
	// Rate is the bytes a second at which the client reads until the plan ends, if not 0.
	Rate int `json:",omitempty"`
	// Early has the service answer an Upload before it has read it.
	Early Early `json:",omitempty"`
	// KeptAlive has the client fetch a small page first, on the same connection unless that is to the HTTP proxy. Both answers bear a date.
	KeptAlive bool `json:",omitempty"`
	// Visit labels the requests that belong together, and Cookie has this one bring a credential.
	Visit  string `json:",omitempty"`
	Cookie bool   `json:",omitempty"`
	// Document, if not 0, asks for an answer with a length, which all orders for that document share.
	Document int `json:",omitempty"`
}

// Early is what a service does with an upload that it has answered.
type Early string

// A service that Accepts reads it all. One that Refuses closes at once, so that its system sends a reset.
const (
	Accepts Early = "accepts"
	Refuses Early = "refuses"
)

// Anyone is the Holder in an unsigned answer.
const Anyone = -1

// Service is one router's program behind one block.
type Service struct {
	Holder int
	Serves string // the host name
}

// Body describes the bytes that one end read.
type Body struct {
	Bytes  int
	Digest string
	Error  string `json:",omitempty"` // empty if they ended as if complete
}

// Span is a stretch of time.
type Span struct{ From, Until Time }

// Request is a client's side of an order. For an Upload, Body is empty.
type Request struct {
	Order
	Reader     int
	Via        string
	Begin, End Time
	Answered   Time     `json:",omitempty"`
	By         *Service `json:",omitempty"`
	// Silence is the longest wait for more of the answer.
	Silence Span `json:",omitzero"`
	// Heard is when the last bytes of the answer's body came.
	Heard Time `json:",omitempty"`
	// Left says that the client hung up on a connection that still worked.
	Left bool `json:",omitempty"`
	Body
}

// Arrival says that an order has reached a service.
type Arrival struct {
	Order
	Service
	At Time
}

// Receipt is what a service read of an Upload or Echo.
type Receipt struct {
	Order
	Body
	End Time
}

// Traces are what a router has left on its machine.
type Traces struct {
	Router int
	// Log is all that it wrote to standard error. Its member calls router 7 r7,
	// block 7 b7, and later blocks new-something.
	Log   string
	Modes map[string]fs.FileMode // of the files in its directory
	Sent  int64                  `json:",omitempty"` // bytes, in datagrams to its friends
}
