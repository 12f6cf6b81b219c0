// Package observe records what one router legitimately sees: its friends'
// routing and directory messages, the flows on its links, and which blocks they
// are for where it can tell. The lab runs it inside the workload's observers; nothing that members install imports it.
package observe

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/leg"
)

// Version is the format of a log: a gob stream of Logs, each adding to the last.
// Version 1 has the same fields, but is of routers that kept a route for each block.
const Version = 2

// Log is what an observer saw between one start and the next. Times are the
// workload's, and friends are the workload's router numbers.
type Log struct {
	Version int
	Router  int
	Until   time.Duration // the log is complete up to here
	Names   []Name
	Tunnels []Tunnel
	Updates []Update
	Flows   []Flow // by ID
	Duties  []Duty
}

// Name stands for one record of a block, or for a door.
type Name struct {
	Address claim.Address
	Door    bool
	Edition Edition
	// These are known if the record itself came.
	Heralds []claim.Address
	Open    leg.Name
}

// Edition tells a block's records apart, by their counters and the first bytes of their hashes.
type Edition struct {
	Version, ClaimHash   uint64
	Sequence, BeaconHash uint32
}

// SameClaim reports whether two records differ at most in their beacons.
func (e Edition) SameClaim(other Edition) bool {
	return e.Version == other.Version && e.ClaimHash == other.ClaimHash
}

// Tunnel says that the tunnel to a friend came up or went down.
type Tunnel struct {
	At        time.Duration
	Friend    int32
	Up, Fresh bool
}

// Update is a friend's routing message about a door, or its directory message about a block.
type Update struct {
	At     time.Duration
	Friend int32
	Name   int32 // index into Names
	Metric uint16
	Form   Form
	Size   uint16 // encoded bytes
	Place  uint16 // among the messages of its batch
}

// Form is the set of optional parts and flags that an update has.
type Form uint16

// The bits of a Form; see route.Message and directory.Message.
const (
	Routed Form = 1 << iota
	Named
	HasRecord
	HasToken
	Saved
	_ // stored logs of version 1 have this bit and the one after Answer
	Ask
	Answer
)

// Flow is one flow on one link. A flow that passes through is logged twice.
type Flow struct {
	ID      int32
	Parent  int32 // the ID of the flow that a branch follows, or NoParent
	Friend  int32
	Inbound bool          // the friend started it
	Address claim.Address // where it, or its parent, was opened to

	Start time.Duration
	// Reply is the time from Start to the first bytes towards the opener, and
	// Turn from those to the opener's next bytes. Each is 0 until it happens.
	Reply, Turn time.Duration
	Lasted      time.Duration // 0 while open
	Onward      int64         // bytes from the opener
	Back        int64
}

// NoParent marks a flow that was opened along the routes.
const NoParent = -1

// Duty says what the observer learned of a flow by being its end; see door.Fact.
type Duty struct {
	At      time.Duration
	Kind    door.FactKind
	Flow    int32         // the ID of a tether's leg, or of a session
	Herald  claim.Address // of a tether
	Block   claim.Address // zero if the observer is not told
	Name    leg.Name      // what a guest asked its entry for
	ToGuard bool          // that guest has the door as a guard
}

// Read loads a log. One whose writer was killed ends at its last whole part.
func Read(r io.Reader) (*Log, error) {
	var whole Log
	for decoder := gob.NewDecoder(r); ; {
		var part Log
		err := decoder.Decode(&part)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return &whole, nil
		}
		if err == nil {
			err = whole.add(&part)
		}
		if err != nil {
			return nil, fmt.Errorf("reading an observer's log: %w", err)
		}
	}
}

var errReference = errors.New("an entry refers to one that is missing")

func (l *Log) add(part *Log) error {
	if part.Version < 1 || part.Version > Version {
		return fmt.Errorf("it has format %d, and this program reads up to %d", part.Version, Version)
	}
	l.Version, l.Router, l.Until = part.Version, part.Router, part.Until
	l.Names = append(l.Names, part.Names...)
	l.Tunnels = append(l.Tunnels, part.Tunnels...)
	l.Updates = append(l.Updates, part.Updates...)
	l.Duties = append(l.Duties, part.Duties...)
	for _, f := range part.Flows {
		switch {
		case f.ID < 0 || int(f.ID) > len(l.Flows) || f.Parent < NoParent || f.Parent >= f.ID:
			return errReference
		case int(f.ID) == len(l.Flows):
			l.Flows = append(l.Flows, f)
		default:
			l.Flows[f.ID] = f
		}
	}
	for _, u := range part.Updates {
		if u.Name < 0 || int(u.Name) >= len(l.Names) {
			return errReference
		}
	}
	for _, d := range part.Duties {
		if d.Flow < 0 || int(d.Flow) >= len(l.Flows) {
			return errReference
		}
	}
	return nil
}
