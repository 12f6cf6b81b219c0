package shelf

import (
	"slices"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A shelf does not know who asks. So when it is full, whatever has come by the friend who has brought most makes way.

// tally has an amount for each friend, and last for the router itself.
type tally [route.MaxFriends + 1]int

func sourceOf(end *flow.End) int {
	if friend, _, remote := end.Link(); remote {
		return int(friend)
	}
	return route.MaxFriends
}

func (t *tally) greediest() int { return slices.Index(t[:], slices.Max(t[:])) }

// places are transfers of one kind that are under way, oldest first.
type places struct {
	taken []*place
	tally tally
}

type place struct {
	source int
	end    *flow.End
	task   *sched.Task        // from follow
	give   func() (bytes int) // sends the piece; nil unless that only waits for its turn
}

// take adds a transfer, and ends another if that makes more than most.
func (ps *places) take(p *place, most int) {
	ps.taken = append(ps.taken, p)
	ps.tally[p.source]++
	if len(ps.taken) > most {
		source := ps.tally.greediest()
		oldest := ps.taken[slices.IndexFunc(ps.taken, func(p *place) bool { return p.source == source })]
		oldest.end.Close()
		oldest.task.Run()
	}
}

func (ps *places) leave(p *place) {
	ps.taken = slices.DeleteFunc(ps.taken, func(other *place) bool { return other == p })
	ps.tally[p.source]--
}
