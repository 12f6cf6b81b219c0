//go:build linux

package tun

import (
	"os"

	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/access/sockets"
	"lanternwick.org/wick/internal/core/claim"
)

// shutOut keeps the secret links that the interface remembers from the machine's other users, who can see every address in use.
func shutOut(first packet, visit discreet.Visit) bool {
	link, err := claim.ParseLink(visit.Host)
	return err == nil && !link.Bare() && first.anotherUsers()
}

// anotherUsers reports whether a packet came from a socket of neither the router's user nor root.
// A socket that has been closed since is nobody's, and can get no answer.
func (p packet) anotherUsers() bool {
	network, first, second := "tcp", p.source(), p.destination()
	if p.protocol() == protocolUDP {
		network, first, second = "udp", second, first
	}
	s, found := sockets.Find(network, first, second)
	return found && s.User != 0 && int(s.User) != os.Geteuid()
}
