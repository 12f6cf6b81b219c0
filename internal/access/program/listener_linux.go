package program

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/prometheus/procfs"

	"lanternwick.org/wick/internal/access/sockets"
)

// listenerAt asks the kernel which socket would get what is sent to a local address.
// Unlike a connection, this leaves the program undisturbed.
func listenerAt(network string, at netip.AddrPort) (socket, presence) {
	if s, found := diagnose(network, at); found {
		return s, present
	}
	if network == "udp" && tellsOfUDP() {
		return socket{}, absent
	}
	return socket{}, unknown
}

// tellsOfUDP is false for a kernel without that module, which answers as if there were no socket.
var tellsOfUDP = sync.OnceValue(func() bool {
	own, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(localhost[0], 0)))
	if err != nil {
		return false
	}
	defer own.Close()
	_, found := diagnose("udp", own.LocalAddr().(*net.UDPAddr).AddrPort())
	return found
})

func diagnose(network string, at netip.AddrPort) (socket, bool) {
	s, found := sockets.Find(network, at, at) // TCP and UDP disagree on which end is ours
	return socket{s.Bound, s.User, s.Inode}, found
}

// holder returns the name of the program that has a socket, or "" if this user may not know.
func (s socket) holder() string {
	processes, _ := procfs.AllProcs() // without /proc there are none
	for _, process := range processes {
		if files, _ := process.FileDescriptorTargets(); slices.Contains(files, fmt.Sprintf("socket:[%d]", s.inode)) {
			name, _ := process.Comm()
			return name
		}
	}
	return ""
}
