package network

import (
	"net/netip"

	"lanternwick.org/wick/internal/access/sockets"
)

func (machine) Listens(kind string, at netip.AddrPort) bool {
	_, found := sockets.Find(kind, at, at) // TCP and UDP disagree on which end is ours
	return found
}
