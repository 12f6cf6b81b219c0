package warm

import (
	"slices"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/workload"
)

const (
	// Round is the unit in which a stored state counts; see docs/stored-formats.md.
	Round workload.Millis = 10 * 60 * 1000
	// A mesh with Hours has kept them for historyDays.
	historyDays = 7
)

// UptimeNote tells a report's reader of Recall.
const UptimeNote = "Routers started from disks on which the lab had put a week's memory of doors, from the sleepers' hours."

// Uptime is who was joined to whom in each round of the days before a run, which were all alike.
type Uptime struct {
	islands [][]workload.Island // by router, the latest round first
	routers map[claim.Address]int
}

// NewUptime follows a workload's Hours. routers gives the router of every door.
func NewUptime(w *workload.Workload, routers map[claim.Address]int) *Uptime {
	u := &Uptime{islands: make([][]workload.Island, len(w.Routers)), routers: routers}
	for ago := Round; ago <= workload.Day; ago += Round {
		for r, island := range w.IslandsBefore(ago) {
			u.islands[r] = append(u.islands[r], island)
		}
	}
	return u
}

// Recall returns a router's stored state, which may be nil, as it would be after those days. Of the doors that it
// remembers and the open ones, it then remembers those that it was ever joined to.
func (u *Uptime) Recall(router int, state []byte, open []claim.Address) ([]byte, error) {
	return node.ReviseMemory(state, func(m *census.Memory) {
		doors := slices.Clone(open)
		for _, k := range m.Known {
			doors = append(doors, k.Door)
		}
		slices.SortFunc(doors, claim.Address.Compare)
		*m = census.Memory{}
		for !m.Mature() {
			m.Rounds++
		}
		for _, door := range slices.Compact(doors) {
			if at, known := u.routers[door]; known {
				if k, met := u.count(router, at); met {
					k.Door = door
					m.Known = append(m.Known, k)
				}
			}
		}
	})
}

// count goes back through the rounds in which a router was on, until a door's route came or went.
func (u *Uptime) count(router, door int) (k census.Known, met bool) {
	for round, island := range u.islands[router] {
		switch joined := island == u.islands[door][round]; {
		case island == workload.Nowhere:
		case joined && k.Missed > 0 || !joined && k.Lasted > 0:
			return k, true
		case joined:
			k.Lasted++
		default:
			k.Missed++
		}
	}
	k.Lasted *= historyDays
	return k, k.Lasted > 0
}
