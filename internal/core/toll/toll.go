// Package toll spreads routes over the mesh. Shortest paths pile onto a few routers with middling lines, so such a
// router adds a toll to the cost of all its links, until the routes that remain suit its uplink.
//
// A toll follows from the routing table and the uplink alone. It counts no bytes and no flows, so neither a site's
// visitors nor a stranger's idle flows can move a route by it. See journal/tolls.md.
package toll

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// Pace is the mean time from one route.Table.Refresh to the next.
	Pace = 5 * time.Minute
	// A toll moves by one in so many paces, by when the router's friends have shown what its last step did.
	pacesPerStep = 3
	// Settling is how many paces the tolls of a new mesh need.
	Settling = pacesPerStep * (route.MaxToll + 4)
	// Noticeable is the least toll that shows in a friend's metrics. One less may be a link's cost that its ends round differently.
	Noticeable = 2

	// A router wants kbitPerCrossing of uplink for each unit of route.Table.Crossing. That is a few times what
	// Lanternwick's traffic puts there, since the estimate may be half the truth, and a line that is half full has queues.
	kbitPerCrossing = 17_000
	// A toll falls only if the routes that it would bring back leave this share of the uplink, so it does not swing.
	spare = 0.1
	// In a mesh with fewer than plentyOfDoors, many have opened to make up a number, and each stands for fewer routers.
	plentyOfDoors = 128
)

// Config connects a Keeper to the rest of a router.
type Config struct {
	Loop       *sched.Loop
	Rand       *rand.Rand
	Table      *route.Table
	Census     *census.Census
	Pace       time.Duration
	UplinkKbit func() int
	// Changed says that the State has changed.
	Changed func()
}

// State is what a router stores.
type State struct {
	Toll uint8 // what it adds to the cost of each link, up to route.MaxToll
	Amid bool  // a friend's is Noticeable
}

// Keeper sets one router's toll.
type Keeper struct {
	Config
	State
	paces int
	task  sched.Task
}

// New returns a keeper that goes on from a stored state.
func New(config Config, stored State) *Keeper {
	k := &Keeper{Config: config, State: State{min(stored.Toll, route.MaxToll), stored.Amid}}
	k.task.Run = k.run
	k.wait()
	return k
}

// wait draws each time anew, so that neighbours do not all step together and overshoot.
func (k *Keeper) wait() {
	k.Loop.At(&k.task, k.Loop.Now()+sched.Between(k.Rand, k.Pace/2, k.Pace*3/2))
}

func (k *Keeper) run() {
	k.wait()
	if !k.Census.OnlineFor(0) {
		return
	}
	if k.paces++; k.paces%pacesPerStep == 0 {
		doors := k.Census.Pool() // in which one member's mint of doors counts for little
		present, cheaper := k.Table.Crossing(doors, int(k.Toll))
		next := State{
			Toll: uint8(Next(int(k.Toll), present, cheaper, len(doors), k.UplinkKbit())),
			Amid: k.Table.FriendsToll(doors, int(k.Toll)) >= Noticeable,
		}
		if next != k.State {
			k.State = next
			k.Changed()
		}
	}
	k.Table.Refresh(k.Loop.Now())
}

// Next returns the toll after one step, given what route.Table.Crossing says of so many doors.
func Next(toll int, present, cheaper float64, doors, uplinkKbit int) int {
	return step(toll, wanted(present, doors), wanted(cheaper, doors), float64(uplinkKbit))
}

// wanted returns the uplink in kbit/s that a crossing calls for, in a mesh with so many doors.
func wanted(crossing float64, doors int) float64 {
	share := min(float64(doors)/plentyOfDoors, 1)
	return kbitPerCrossing * crossing * share * share
}

// step returns the next toll, given the uplinks that are wanted now and with a toll of one less.
func step(toll int, present, cheaper, uplink float64) int {
	switch {
	case present > uplink:
		return min(toll+1, route.MaxToll)
	case cheaper < (1-spare)*uplink:
		return max(toll-1, 0)
	}
	return toll
}
