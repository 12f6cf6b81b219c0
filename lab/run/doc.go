// Package run plays a workload against real router processes, on one Linux machine or many.
//
// Every key comes from the seed, so each machine writes its own routers' disks and knows all other
// routers and blocks without asking. Machines exchange only link packets and a few start times.
package run

import (
	"errors"
	"io"
	"time"

	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// ErrLeftOut is how Play ends on a spare machine.
var ErrLeftOut = errors.New("this machine is spare, and was left out")

// Options describe one machine's part in a run. All machines need the same, apart from Index.
type Options struct {
	Workload *workload.Workload
	Out      string // the folder for records
	Disks    string // where the routers' folders are made and left; "" for a temporary folder
	Wick     string // the program that ordinary routers run
	// LabRouter is the command line of a process that calls ServeLabRouter with its last argument.
	LabRouter []string
	Seed      uint64
	Legs      *int // nil: the router's default
	Public    bool // blocks are public, and not unlisted
	// Cold starts a large mesh with empty directories, as a small one always does.
	Cold bool
	// Tolled starts from disks with the tolls and measured uplinks of a mesh that has run for hours.
	Tolled bool
	// Restart kills all routers after the end, starts them at once, and times a ping to every block.
	Restart bool
	// Census limits how many of the blocks that never change hands each router is asked about at the end; 0 is all.
	Census uint

	Hosts []string // HOST:PORT of each machine; none for a run on one
	Index int      // this machine's place in Hosts
	// Spares is how many of the Hosts are left out before the start: those that do worst in a test of SpareTest.
	Spares    int
	SpareTest time.Duration
	// MachineMbit is the most that a machine can send to the others, or 0 if that is not known.
	MachineMbit float64
	Start       time.Time // when routers start; zero: as soon as all machines are prepared

	Tick   time.Duration // of the shaper; 0 for its default
	Warmup time.Duration // the longest wait for the mesh to be ready
	Settle time.Duration // from ready to time 0
	// Observed lists the blocks about which observers keep logs. With none, they are ordinary routers.
	Observed []int
	Probes   []workload.Fetch   // made besides the workload's own, and not scored
	Lures    [][]workload.Fetch // the probes that a hostile page causes, for each of its readers
	Progress io.Writer
	Settings []string // all that is not the default, for the report
}

// Trial is the verdict on a plan, and what it cost the honest routers from time 0 on.
type Trial struct {
	trial.Verdict
	Acts        int   // things that hostile routers forged, changed, dropped or added
	Updates     int64 // sent by all
	TunnelDrops int   // times that one saw a tunnel to another go down, on a link that never failed
	// The most of any one, at any second.
	Claims, Doors int
	MemoryKiB     int64
	// MeanCPU and PeakCPU are the share of a core that each second's busiest router used.
	MeanCPU, PeakCPU float64

	HostCPU   float64  // the machine's mean share of all cores
	Saturated bool     // as in a report
	Trouble   []string // ways in which the workload was not played as written, such as a crash
}
