// Package record holds what happened in a run, real or simulated. Each machine writes one journal of
// facts, and the report alone judges them. All times count from the workload's time 0.
package record

import (
	"encoding/hex"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/workload"
)

// Version is the journal format.
const Version = 1

// Millis is the workload's time.
type Millis = workload.Millis

// Never stands for the time of something that did not happen.
const Never Millis = -1

// The programs that write journals.
const (
	SourceRun = "run"
	SourceSim = "sim"
)

// Entry is anything that a journal holds.
type Entry interface{ kind() string }

// Header opens a journal.
type Header struct {
	Version  int    `json:"version"`  // set by Create
	Workload string `json:"workload"` // its digest; set by Create
	Source   string `json:"source"`
	Machine  int    `json:"machine"`
	Machines int    `json:"machines"`
	Seed     uint64 `json:"seed"`
	Legs     *int   `json:"legs"` // nil: the router's default
	// Settings lists the flags that were given.
	Settings []string `json:"settings,omitempty"`
	// Blocks, if set, is the sample of blocks that was followed, in ascending order. Fetches of the
	// others are neither expected nor scored.
	Blocks []int `json:"blocks,omitempty"`
	// Tolls has each router's toll at the start, if the lab gave them any. Only machine 0 lists them.
	Tolls []int `json:"tolls,omitempty"`
	// Sizes, if set, lists the only document sizes that were fetched.
	Sizes   []int  `json:"sizes,omitempty"`
	Routers int    `json:"routers"` // how many this machine played
	Host    string `json:"host"`    // processor and cores, for people
}

// Fetch is the outcome of a fetch that was started. A scored fetch with no entry has failed.
type Fetch struct {
	ID        int    `json:"id"`    // workload.Fetch.ID
	Wait      Millis `json:"wait"`  // from its start time to the last correct byte, or Never
	FirstByte Millis `json:"first"` // likewise to the first, or Never
	// Stall is its longest time without a new byte, the wait for the first included, and StallEnd
	// is when that ended, counted from its start time.
	Stall      Millis `json:"stall"`
	StallEnd   Millis `json:"stall_end"`
	Router     int    `json:"router"` // who answered last, or -1
	Received   int    `json:"bytes"`  // correct bytes of the document
	WrongBytes bool   `json:"wrong,omitempty"`
	Attempts   int    `json:"tries"`
	Late       Millis `json:"late,omitempty"`  // how late the lab started it; part of Wait
	Error      string `json:"error,omitempty"` // of the last attempt that failed
}

// Delivery says that a fetch's request reached a service. Block is the one that the service was
// published for. It shows failed attempts and forgers, and how long the request took.
type Delivery struct {
	At     Millis `json:"at"`
	Fetch  int    `json:"id"`
	Block  int    `json:"block"`
	Router int    `json:"router"`
}

// Sample covers a machine's honest routers since its last sample, normally a second earlier.
// A nil field was not measured.
type Sample struct {
	At             Millis `json:"at"`
	Updates        *int64 `json:"updates,omitempty"`
	RoutingBytes   *int64 `json:"routing_bytes,omitempty"`
	DirectoryBytes *int64 `json:"directory_bytes,omitempty"`
	// Delivered counts correct document bytes as they arrive. If no sample has it, the report uses
	// the ends of fetches.
	Delivered *int64 `json:"delivered,omitempty"`
	// Unreachable counts the blocks that lack a route or a way to their holder although it is up.
	Unreachable *int     `json:"unreachable,omitempty"`
	MemoryKiB   *int64   `json:"memory_kib,omitempty"` // private memory of the largest router
	Load        *Load    `json:"load,omitempty"`
	Packets     *Packets `json:"packets,omitempty"`
	Tables      *Tables  `json:"tables,omitempty"`
}

// Tables bounds the number of doors to which each honest router of the mainland last said it had a route.
type Tables struct {
	At      Millis `json:"at"` // when they were read, which on a busy machine is after the sample's time
	Routers int    `json:"routers"`
	Fewest  int    `json:"fewest"`
	Most    int    `json:"most"`
}

// Join returns the bounds over both sets of routers. The receiver may be nil.
func (t *Tables) Join(u Tables) *Tables {
	if t == nil {
		return &u
	}
	return &Tables{At: max(t.At, u.At), Routers: t.Routers + u.Routers, Fewest: min(t.Fewest, u.Fewest), Most: max(t.Most, u.Most)}
}

// Load says how busy a machine was.
type Load struct {
	CPU          float64 `json:"cpu"`              // share of all cores, from 0 to 1
	Stolen       float64 `json:"stolen,omitempty"` // the part of CPU in which a virtual machine waited for its host
	DiskWait     float64 `json:"disk_wait"`        // the share of all cores that were idle while a task waited for a disk
	RouterCPU    Millis  `json:"router_cpu"`       // processor time of all routers
	KernelCPU    Millis  `json:"kernel_cpu"`       // the kernel's part of it, which is mostly sending, receiving and waking
	BusiestCPU   Millis  `json:"busiest_cpu"`      // of the router that used the most
	LabCPU       Millis  `json:"lab_cpu"`          // of the shaper, readers and services
	MemoryShare  float64 `json:"memory_share"`     // of the machine's memory in use
	SocketDrops  int64   `json:"socket_drops"`     // by the kernel, because a UDP buffer was full
	PausedDrops  int64   `json:"paused_drops"`     // the part of those at paused routers, as the workload intends
	RouterMemKiB int64   `json:"router_memory"`    // private memory of all routers
}

// Packets counts what the links did.
type Packets struct {
	Carried    int64 `json:"carried"`
	Bytes      int64 `json:"bytes"`
	Lost       int64 `json:"lost"`
	Overflowed int64 `json:"overflowed"`
	TooLarge   int64 `json:"too_large,omitempty"`
	Cut        int64 `json:"cut"`
	// The rest are faults of the emulation, and are not taken out of any wait.
	Late        int64 `json:"late,omitempty"`         // delivered more than LateAfter after their time
	LatenessUS  int64 `json:"lateness_us,omitempty"`  // summed over all carried packets
	WorstLateUS int64 `json:"worst_late,omitempty"`   // of any one packet
	Unsent      int64 `json:"unsent,omitempty"`       // refused by the kernel
	RemoteBytes int64 `json:"remote_bytes,omitempty"` // sent to other machines
	RemoteSent  int64 `json:"remote_sent,omitempty"`  // packets sent to other machines
	RemoteHeard int64 `json:"remote_heard,omitempty"` // and received from them
}

// Add counts q as well.
func (p *Packets) Add(q Packets) {
	p.Carried += q.Carried
	p.Bytes += q.Bytes
	p.Lost += q.Lost
	p.Overflowed += q.Overflowed
	p.TooLarge += q.TooLarge
	p.Cut += q.Cut
	p.Late += q.Late
	p.LatenessUS += q.LatenessUS
	p.WorstLateUS = max(p.WorstLateUS, q.WorstLateUS)
	p.Unsent += q.Unsent
	p.RemoteBytes += q.RemoteBytes
	p.RemoteSent += q.RemoteSent
	p.RemoteHeard += q.RemoteHeard
}

// Carried is the UDP bytes that lines carried from time 0 on. See workload.Line.
type Carried struct {
	Lines []int   `json:"lines"`
	Bytes []int64 `json:"bytes"`
}

// LateAfter is the lateness from which a packet counts as Late.
const LateAfter Millis = 5

// Outage is a time during which a block could not be reached from a router. The report ignores the
// part during which the workload did not join them.
type Outage struct {
	Block  int    `json:"block"`  // -1: some door had no route
	Router int    `json:"router"` // -1: some router that was joined to the holder
	From   Millis `json:"from"`
	To     Millis `json:"to"`
}

// Loops is written by a source that checks for loops, also if it found none.
type Loops struct {
	Formed  int64  `json:"formed"`
	Longest Millis `json:"longest"`
}

// ClaimID tells claims on one block apart. The zero value is no claim.
type ClaimID struct {
	Version uint64 `json:"version"`
	Hash    string `json:"hash"`
}

// IDOf returns the ID of a claim, or of none if it is all zeros.
func IDOf(c claim.Claim) ClaimID {
	if c == (claim.Claim{}) {
		return ClaimID{}
	}
	hash := c.Hash()
	return ClaimID{Version: c.Version(), Hash: hex.EncodeToString(hash[:8])}
}

// Saved says that a router reported a claim as saved. Claims held at time 0 need no entry.
type Saved struct {
	At      Millis  `json:"at"`
	Started Millis  `json:"started"` // when the owner asked
	Block   int     `json:"block"`
	Router  int     `json:"router"`
	Claim   ClaimID `json:"claim"`
}

// View lists routers that name one claim as a block's best. Views are taken of the workload's
// WatchedBlocks, from all running routers, at each of the Checkpoints.
type View struct {
	At      Millis  `json:"at"`
	Block   int     `json:"block"`
	Claim   ClaimID `json:"claim"`
	Routers []int   `json:"routers"`
}

// Census lists routers that hold the same claims on all blocks that are not watched, at the end.
type Census struct {
	At      Millis `json:"at"`
	Digest  string `json:"digest"`
	Missing []int  `json:"missing,omitempty"` // blocks on which they hold no claim
	Routers []int  `json:"routers"`
}

// Startup says how the time before 0 went, counted from the start of the first router.
type Startup struct {
	Launched  Millis `json:"launched"`  // all routers had been started
	Connected Millis `json:"connected"` // all tunnels were up, or Never
	Routed    Millis `json:"routed"`    // all routers knew all blocks and had an entry, or Never
	Ready     Millis `json:"ready"`     // and all held blocks were saved and reachable, or Never
	Zero      Millis `json:"zero"`      // the timeline began
	MemoryKiB int64  `json:"memory_kib"`
}

// Restart says how it went when all routers were killed, and
// started at once with their disks. Times count from that start.
type Restart struct {
	Launched Millis `json:"launched"`
	// Answered has, for each block that this machine pinged, when it first answered, or Never.
	Answered       []Millis `json:"answered"`
	Updates        int64    `json:"updates"`
	DirectoryBytes int64    `json:"directory_bytes"`
}

// Return says what it cost a router to come back with a disk that was behind.
// Its bytes count from the restart until ReturnTail after its first page.
type Return struct {
	At           Millis        `json:"at"`
	Router       int           `json:"router"`
	Disk         workload.Disk `json:"disk"`
	FirstPage    Millis        `json:"first_page"` // from its start to the page's last byte, or Never
	In           int64         `json:"in"`         // on all its links
	Out          int64         `json:"out"`
	DirectoryIn  int64         `json:"directory_in"`
	DirectoryOut int64         `json:"directory_out"`
	// Dirtied is the bytes of the kernel's cache that a real router had marked for writing.
	Dirtied int64 `json:"dirtied,omitempty"`
}

// ReturnTail lets a returning router's friends finish comparing their directories with it.
const ReturnTail Millis = 5000

// Named is the success of one attack by the observers.
type Named struct {
	Attack string  `json:"attack"` // "blind", or beginning with "routing-", "flows-" or "traffic-"
	Share  float64 `json:"share"`
	Blocks int     `json:"blocks"` // how many were attacked
	// Friends and Strangers are the share among holders that are, and are not, an observer's friend.
	Friends   *float64 `json:"friends"`
	Strangers *float64 `json:"strangers"`
}

// Note is something that a reader of the report should know.
type Note struct {
	At   Millis `json:"at"`
	Text string `json:"text"`
	// Trouble marks a part of the run that did not go as the workload says, such as a crash.
	Trouble bool `json:"trouble,omitempty"`
}

// End closes the journal of a machine that played its share to the end.
type End struct {
	At Millis `json:"at"`
}

func (Header) kind() string   { return "header" }
func (Fetch) kind() string    { return "fetch" }
func (Delivery) kind() string { return "delivery" }
func (Sample) kind() string   { return "sample" }
func (Carried) kind() string  { return "carried" }
func (Outage) kind() string   { return "outage" }
func (Loops) kind() string    { return "loops" }
func (Saved) kind() string    { return "saved" }
func (View) kind() string     { return "view" }
func (Census) kind() string   { return "census" }
func (Startup) kind() string  { return "startup" }
func (Restart) kind() string  { return "restart" }
func (Return) kind() string   { return "return" }
func (Named) kind() string    { return "named" }
func (Note) kind() string     { return "note" }
func (End) kind() string      { return "end" }

// Checkpoints lists when Views are due: 30 s and 60 s after each heal, and at the end.
func Checkpoints(w *workload.Workload) []Millis {
	times := []Millis{w.Duration}
	for _, e := range w.Events {
		if e.Do == workload.Heal {
			times = append(times, min(e.At+workload.RepairLimit, w.Duration), min(e.At+workload.AgreementLimit, w.Duration))
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}
