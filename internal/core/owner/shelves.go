package owner

import (
	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/shelf"
)

// UseShelves says whether the router's crowded blocks may keep pieces at doors.
func (o *Owner) UseShelves(use bool) {
	o.usesShelves = use
	for _, b := range o.order {
		b.planShelves()
	}
}

// planShelves gives shelves only to a block that is behind the guard. The pieces of a less hidden one would show which guard its router has.
func (b *block) planShelves() {
	b.holder.Shelves = nil
	if b.Legs == 2 && b.o.usesShelves {
		b.holder.Shelves = &shelf.Mesh{Upload: b.o.upload, Draw: b.o.drawShelf, Whole: b.o.meshIsWhole}
	}
}

func (o *Owner) upload(by *flow.Bundle, door channel.Peer, hello []byte) *channel.Channel {
	for _, guard := range o.carriers.guards {
		if c := guard.Upload(by, door, leg.Shelf, hello); c != nil {
			return c
		}
	}
	return nil
}

// drawShelf leaves the draw to the guard. Anyone can announce a door that only the routers within a
// chosen distance hear of, so draws from this router's own table would tell its readers where it is.
func (o *Owner) drawShelf(by *flow.Bundle, drawn func(channel.Peer)) {
	for _, guard := range o.carriers.guards {
		shelf.Draw(o.loop, func(hello []byte) *channel.Channel {
			return guard.Upload(by, o.Dialer.Peer(guard.Door()), leg.Shelf, hello)
		}, drawn)
	}
}

func (o *Owner) meshIsWhole() bool { return !o.Census.CutOff() && !o.Census.InIsland() }
