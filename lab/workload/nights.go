package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Day is how often Hours repeat.
const Day Millis = 24 * hour

const (
	hour Millis = 3600 * 1000
	// A sleeper is on for awakeFor, from a local time of its own around wakesAt.
	wakesAt, wakesSpread, awakeFor = 9 * hour, 2 * hour, 8 * hour
)

// Hours is when a router has been on each day before the run. What it does during the run is up to the events.
type Hours struct {
	Router int
	Wakes  Millis // after the time of day of time 0
	Awake  Millis // how long it then stays on
}

func (h *Hours) fields() []any { return []any{&h.Router, &h.Wakes, &h.Awake} }

// UnmarshalJSON reads [router, wakes_ms, awake_ms].
func (h *Hours) UnmarshalJSON(data []byte) error { return unmarshalTuple(data, h.fields()) }

// MarshalJSON is the inverse of UnmarshalJSON.
func (h *Hours) MarshalJSON() ([]byte, error) { return json.Marshal(h.fields()) }

func timeOfDay(t Millis) Millis { return (t%Day + Day) % Day }

// at returns whether the router is on at a time, which may be before 0, and how long that will last.
func (h *Hours) at(t Millis) (awake bool, left Millis) {
	since := timeOfDay(t - h.Wakes)
	if since < h.Awake {
		return true, h.Awake - since
	}
	return false, Day - since
}

func (w *Workload) validateHours() error {
	var routers []int
	for _, h := range w.Hours {
		if routers = append(routers, h.Router); !within(h.Wakes, 0, Day-1) || !within(h.Awake, 1, Day-1) {
			return errors.New("hours: wakes_ms and awake_ms must be under a day, and awake_ms above 0")
		}
	}
	if err := w.validateRouterList(routers); err != nil {
		return fmt.Errorf("hours: %w", err)
	}
	return nil
}

// IslandsBefore gives each router's island so long before time 0, as the Hours have it.
func (w *Workload) IslandsBefore(ago Millis) []Island {
	state := NewState(w)
	for _, h := range w.Hours {
		if awake, _ := h.at(-ago); !awake {
			state.Apply(Event{Do: Pause, Router: h.Router})
		}
	}
	return state.Islands()
}

// Nights describes routers that are on only by day.
type Nights struct {
	Percent int    // of all routers
	Clock   Millis // router 0's time of day as the load begins
	// Zones is how many hours the last router's clock is ahead of that. Numbers that are close are close in the world.
	Zones int
	// Speed is how many times faster than life the hours pass during the run.
	Speed int
	// StalePercent is the share of beacons that changed during a sleep which began before the run.
	StalePercent int
}

// AddNights gives Hours to routers that have no event of their own, and has them keep those during the run.
func (w *Workload) AddNights(n Nights) {
	w.putOff()
	random := rand.New(rand.NewPCG(uint64(len(w.Routers)), uint64(len(w.Links))))
	for _, r := range slices.Sorted(slices.Values(w.idleRouters(random, n.Percent))) {
		ahead := Millis(int64(n.Zones) * int64(hour) * int64(r) / int64(len(w.Routers)))
		h := Hours{Router: r, Wakes: timeOfDay(wakesAt + Millis(random.NormFloat64()*float64(wakesSpread)) - ahead - n.Clock), Awake: awakeFor}
		w.Hours = append(w.Hours, h)
		awake, passed := h.at(0)
		w.addTurns(r, !awake, n.StalePercent, RepairLimit+passed/Millis(n.Speed), func() Millis {
			awake = !awake
			return map[bool]Millis{true: h.Awake, false: Day - h.Awake}[awake] / Millis(n.Speed)
		})
	}
	w.sortEvents()
}
