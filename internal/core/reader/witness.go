package reader

import (
	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/witness"
)

// Witnesses returns the remembered doors that can be asked for the time, and how many are remembered.
// There are none in an island, which one friend could fill. The router's own door counts only if it is the mesh's only one.
func (r *Reader) Witnesses() (reachable []claim.Address, known int) {
	if c := r.Census; len(r.DoorSets.Entries.Usable()) == 0 || !c.OnlineFor(0) || !c.Settled() && !c.Mature() || c.InIsland() {
		return nil, 0
	}
	for _, k := range r.Census.Known {
		if k.Door == r.Dialer.Self && len(r.Census.Known) > 1 {
			continue
		}
		known++
		if r.Census.Reaches(k.Door) && r.DoorSets.Joins(r.DoorSets.Entries.Usable()[0], k.Door) {
			reachable = append(reachable, k.Door)
		}
	}
	return reachable, known
}

// AskTime sends a control to a door, through the entry in use.
func (r *Reader) AskTime(door claim.Address, task *sched.Task) witness.Question {
	c := r.DoorSets.Entries.Usable()[0].Control(door, flow.Best, leg.AskReply, nil)
	if c == nil {
		return nil
	}
	c.End.Watch(task)
	return question{c}
}

type question struct{ *channel.Channel }

func (q question) Answer() (unix int64, ok bool) {
	reply, ok := q.Next()
	return leg.ReadBulletin(reply).Unix, ok
}

func (q question) Close() { q.End.Close() }
