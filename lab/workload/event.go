package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// Action is what an event does.
type Action string

// The actions of a file.
const (
	Kill      Action = "kill"
	Restart   Action = "restart"
	Pause     Action = "pause"
	Resume    Action = "resume"
	Cut       Action = "cut"
	Restore   Action = "restore"
	Partition Action = "partition"
	Heal      Action = "heal"
	Flap      Action = "flap"
	Stutter   Action = "stutter"
	Narrow    Action = "narrow"
	Recover   Action = "recover"
	Claim     Action = "claim"
	Rival     Action = "rival"
	Forge     Action = "forge"
)

// Steps replaces each Flap with these.
const (
	FlapDown Action = "flap-down"
	FlapUp   Action = "flap-up"
)

// Disk is what a restarted router finds on its disk.
type Disk string

// The disks of a Restart.
const (
	DiskKept  Disk = "kept"
	DiskOld   Disk = "old"
	DiskEmpty Disk = "empty"
)

// Event is one entry of the timeline. Only the fields of its action mean anything.
type Event struct {
	At     Millis
	Do     Action
	Router int
	Link   int
	Block  int
	Disk   Disk
	// StalePercent makes a Restart follow a long sleep; see StaleBlocks.
	StalePercent int
	From         *int // Cut: if set, only what this router sends is dropped
	Side         []int
	Down         Millis
	Up           Millis
	Count        int
	RateKbit     int
}

// fields maps the keys of e's action to where they are kept. It is nil for an unknown action.
func (e *Event) fields() map[string]any {
	fields := map[string]any{"at_ms": &e.At, "do": &e.Do}
	switch e.Do {
	case Kill, Pause, Resume, Recover:
		fields["router"] = &e.Router
	case Restart:
		fields["router"], fields["disk"], fields["stale_percent"] = &e.Router, &e.Disk, &e.StalePercent
	case Cut:
		fields["link"], fields["from"] = &e.Link, &e.From
	case Restore:
		fields["link"] = &e.Link
	case Partition:
		fields["side"] = &e.Side
	case Heal:
	case Flap:
		fields["router"], fields["count"] = &e.Router, &e.Count
		fields["down_ms"], fields["up_ms"] = &e.Down, &e.Up
	case Stutter:
		fields["router"], fields["down_ms"], fields["up_ms"] = &e.Router, &e.Down, &e.Up
	case Narrow:
		fields["router"], fields["rate_kbit"] = &e.Router, &e.RateKbit
	case Claim, Rival, Forge:
		fields["block"], fields["router"] = &e.Block, &e.Router
	default:
		return nil
	}
	return fields
}

// UnmarshalJSON refuses keys that the action does not have, and missing ones.
func (e *Event) UnmarshalJSON(data []byte) error {
	var head struct{ Do Action }
	if err := json.Unmarshal(data, &head); err != nil {
		return err
	}
	*e = Event{Do: head.Do}
	fields := e.fields()
	if fields == nil {
		return fmt.Errorf("event %.80s: unknown action %q", data, e.Do)
	}
	if err := unmarshalObject(data, fields, "from", "stale_percent"); err != nil {
		return fmt.Errorf("event %.80s: %w", data, err)
	}
	return nil
}

// MarshalJSON writes only the keys of e's action.
func (e *Event) MarshalJSON() ([]byte, error) {
	fields := e.fields()
	if e.From == nil {
		delete(fields, "from")
	}
	if e.StalePercent == 0 {
		delete(fields, "stale_percent")
	}
	return json.Marshal(fields)
}

// IsFailure reports whether e takes a router or link away.
func (e Event) IsFailure() bool {
	return e.Ails() || slices.Contains([]Action{Kill, Pause, Cut, Partition, Flap, FlapDown}, e.Do)
}

// String describes e for people.
func (e Event) String() string {
	switch e.Do {
	case Cut, Restore:
		return fmt.Sprintf("%s link %d", e.Do, e.Link)
	case Partition:
		return fmt.Sprintf("partition off %d routers", len(e.Side))
	case Heal:
		return "heal"
	case Restart:
		return fmt.Sprintf("restart router %d (%s disk)", e.Router, e.Disk)
	case Claim, Rival, Forge:
		return fmt.Sprintf("%s block %d at router %d", e.Do, e.Block, e.Router)
	default:
		return fmt.Sprintf("%s router %d", e.Do, e.Router)
	}
}

func (w *Workload) sortEvents() {
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

// Steps is the timeline in the order of play, with each Flap replaced by its FlapDowns and FlapUps.
func (w *Workload) Steps() []Event {
	var steps []Event
	for _, e := range w.Events {
		if e.Do != Flap {
			steps = append(steps, e)
			continue
		}
		for i := range e.Count {
			at := e.At + Millis(i)*(e.Down+e.Up)
			steps = append(steps, Event{At: at, Do: FlapDown, Router: e.Router}, Event{At: at + e.Down, Do: FlapUp, Router: e.Router})
		}
	}
	slices.SortStableFunc(steps, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return steps
}

// RepairLimit is how soon after a lone failure reachable blocks must route again.
const RepairLimit Millis = 30_000

// AgreementLimit is how long a router may be joined to rival claims without naming the winner.
const AgreementLimit Millis = 60_000

// LoneFailures lists the failures of one router or link with no other failure or heal within
// RepairLimit on either side, and that much of the run left. An ailment is none, since no promise covers it.
func (w *Workload) LoneFailures() []Event {
	upsets := slices.DeleteFunc(w.Steps(), func(e Event) bool { return !e.IsFailure() && e.Do != Heal })
	var lone []Event
	for i, e := range upsets {
		quietBefore := i == 0 || e.At-upsets[i-1].At >= RepairLimit
		quietAfter := i == len(upsets)-1 || upsets[i+1].At-e.At >= RepairLimit
		if quietBefore && quietAfter && e.Do != Partition && e.Do != Heal && !e.Ails() && e.At+RepairLimit <= w.Duration {
			lone = append(lone, e)
		}
	}
	return lone
}

// WatchedBlocks lists, in ascending order, the blocks whose claim may change during the run: those
// of claim, rival and forge events, and those held by a router that restarts with an empty disk.
func (w *Workload) WatchedBlocks() []int {
	var watched []int
	emptied := map[int]bool{}
	for _, e := range w.Events {
		switch {
		case e.Do == Claim || e.Do == Rival || e.Do == Forge:
			watched = append(watched, e.Block)
		case e.Do == Restart && e.Disk == DiskEmpty:
			emptied[e.Router] = true
		}
	}
	for i, b := range w.Blocks {
		if slices.ContainsFunc(b.Holders, func(h int) bool { return emptied[h] }) {
			watched = append(watched, i)
		}
	}
	slices.Sort(watched)
	return slices.Compact(watched)
}
