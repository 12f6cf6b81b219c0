package owner

import (
	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/shelf"
)

// UseShelves says whether the router's crowded blocks may keep pieces at doors.
func (o *Owner) UseShelves(use bool) {
	o.noShelves = !use
	for _, b := range o.order {
		b.planShelves()
	}
}

// planShelves gives shelves only to a block that is behind the guard. The pieces of a less hidden one would show which guard its router has.
func (b *block) planShelves() {
	b.holder.Shelves = nil
	if b.Legs == 2 && !b.o.noShelves {
		b.holder.Shelves = &shelf.Mesh{Upload: b.o.upload, Draw: b.o.drawShelf, Whole: b.o.meshIsWhole}
	}
}

func (o *Owner) upload(by *flow.Bundle, door claim.Address, hello []byte) *channel.Channel {
	for _, guard := range o.carriers.guards {
		if c := guard.Upload(by, door, leg.Shelf, hello); c != nil {
			return c
		}
	}
	return nil
}

func (o *Owner) meshIsWhole() bool { return !o.Census.CutOff() && !o.Census.InIsland() }

// drawShelf draws evenly from all doors that have a route, the router's own and its guard included. Readers
// see thousands of draws, so any door that was left out, or that only this router remembers, would point to it.
func (o *Owner) drawShelf() (claim.Address, bool) {
	doors := o.Census.Reachable()
	if len(doors) == 0 {
		return claim.Address{}, false
	}
	door := doors[o.rand.IntN(len(doors))].Address
	return door, o.DoorSets.Serves(door)
}
