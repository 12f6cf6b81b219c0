package hide

import (
	"cmp"
	"slices"

	"lanternwick.org/wick/internal/core/route"
)

const (
	// A door has room for minRoom guests and as many tethers, and for roomPerBlock
	// more for each block that the mesh has to a door. That is 32 times the average need.
	minRoom      = 1 << 14
	roomPerBlock = 256
	maxRoom      = 1 << 17
	// The oldest of a full door's lodgers, up to this part of its room, never go.
	seniorPart = 4
	// A full door frees this part of its room at once, since choosing takes a sort.
	shedPart = 16
)

// lodger is a guest or a tether: something that takes room at a door.
type lodger interface {
	// standing returns its place in the order of arrival, and the guest that it is or belongs to.
	standing() (arrival uint64, g *guest)
}

func (g *guest) standing() (uint64, *guest)  { return g.arrival, g }
func (t *tether) standing() (uint64, *guest) { return t.arrival, t.guest }

func (d *door) nextArrival() uint64 {
	d.arrivals++
	return d.arrivals
}

// holds reports whether count guests or tethers fit.
func (d *door) holds(count int) bool { return count <= minRoom || count <= d.room() }

func (d *door) room() int {
	doors := max(len(d.h.survey.pool()), 1)
	return min(minRoom+roomPerBlock*d.h.Table.Stats().Claims/doors, maxRoom)
}

func (d *door) makeRoomForGuest() {
	if d.holds(len(d.guests) + 1) {
		return
	}
	var guests []*guest
	for _, g := range d.guests {
		guests = append(guests, g)
	}
	for _, g := range surplus(guests, d.room()) {
		g.forget()
	}
}

// makeRoomForTether leaves legs open, since a closed one would come straight
// back. A guest that is present learns of the loss by its next keepalive.
func (d *door) makeRoomForTether() {
	if d.holds(d.tethers + 1) {
		return
	}
	var tethers []*tether
	for _, g := range d.guests {
		for _, t := range g.tethers {
			tethers = append(tethers, t)
		}
	}
	for _, t := range surplus(tethers, d.room()) {
		if t.drop(); t.guest.leg == nil && len(t.guest.tethers) == 0 {
			t.guest.forget()
		}
	}
}

// surplus chooses who must leave a full door. Guests cost nothing to invent, so
// only what a stranger cannot choose counts: who came first, and by which friend.
// The seniors stay. The others go from the friends with the most, the absent
// first and then the oldest, so that a newcomer always gets in.
func surplus[L lodger](lodgers []L, room int) []L {
	type entry struct {
		lodger  L
		arrival uint64
		guest   *guest
		place   int // among those of its friend
	}
	entries := make([]entry, len(lodgers))
	for i, l := range lodgers {
		entries[i].lodger = l
		entries[i].arrival, entries[i].guest = l.standing()
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.arrival, b.arrival) })
	juniors, placed := entries[room/seniorPart:], map[route.Friend]int{}
	for _, present := range []bool{true, false} {
		for i := range slices.Backward(juniors) {
			if e := &juniors[i]; (e.guest.leg != nil) == present {
				e.place = placed[e.guest.via]
				placed[e.guest.via]++
			}
		}
	}
	slices.SortFunc(juniors, func(a, b entry) int {
		return cmp.Or(cmp.Compare(b.place, a.place), cmp.Compare(a.arrival, b.arrival))
	})
	leaving := make([]L, len(lodgers)-room+room/shedPart)
	for i := range leaving {
		leaving[i] = juniors[i].lodger
	}
	return leaving
}
