//go:build linux

package tun

import (
	"os"

	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/sockets"
)

// The machine's other users can see every address that is in use, and must not get the secret link that goes with one.

// visitOf returns the visit that a program's first packet begins, and whether that uses a secret link.
func (i *Interface) visitOf(first packet) (_ discreet.Visit, secret bool, _ error) {
	visit, err := i.names.visit(first.destination().Addr())
	link, _ := claim.ParseLink(visit.Host) // an address has no secret
	secret = !link.Bare()
	if secret && i.anotherUsers(first) {
		return visit.Bare(), false, err
	}
	return visit, secret, err
}

// anotherUsers reports whether a packet may have come from neither the router's user nor root.
// A program may send a datagram and end at once, and then nothing says whose that was.
func (i *Interface) anotherUsers(p packet) bool {
	s, found := i.socketOf(p)
	return !found || s.User != 0 && int(s.User) != os.Geteuid()
}

func (i *Interface) socketOf(p packet) (_ sockets.Socket, found bool) {
	if p.isEchoRequest() {
		return pingSocket(p.echoID())
	}
	network, first, second := "tcp", p.source(), p.destination()
	if p.protocol() == protocolUDP {
		network, first, second = "udp", second, first
	}
	return sockets.FindOn(i.index, network, first, second)
}
