package reader

import (
	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/session"
)

// AskShelf calls a door that a site has named, through the entry that the site knows already.
// It must not depend on the router's own table, since a site could ask which doors that has, and so where it is.
func (r *Reader) AskShelf(block claim.Address, service session.Service, door channel.Peer, hello []byte) *channel.Channel {
	usable := r.DoorSets.Entries.Usable()
	if len(usable) == 0 || r.Holds(block) || r.hidesEntry(service, usable[0].Door()) {
		return nil
	}
	return usable[0].ControlAt(door, flow.Clear, leg.Shelf, hello)
}

// hidesEntry reports whether a service must not learn the entry. One of a block's holders must not learn another's way.
func (r *Reader) hidesEntry(service session.Service, entry claim.Address) bool {
	return r.ByHerald || service.AmongHolders() || entry == r.Dialer.Self
}
