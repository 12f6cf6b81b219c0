//go:build linux

package tun

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"lanternwick.org/wick/internal/stream/sockets"
)

// pingSocket returns a socket that may have sent an echo request, unless one of another user may have too.
func pingSocket(id uint16) (_ sockets.Socket, found bool) {
	own := uint32(os.Geteuid())
	senders := socketsIn("/proc/net/icmp6", id)
	if senders == nil {
		// Any raw socket can send any request, and one of root's may be that of a setuid program.
		senders = socketsIn("/proc/net/raw6", protocolICMP)
		if !slices.ContainsFunc(senders, func(s sockets.Socket) bool { return s.User == own }) || heldForAnother(senders) {
			return sockets.Socket{}, false
		}
	}
	return senders[0], !slices.ContainsFunc(senders, func(s sockets.Socket) bool { return s.User != own && s.User != 0 })
}

// socketsIn returns those in one of the system's tables that have some port.
func socketsIn(path string, port uint16) (found []sockets.Socket) {
	const localAt, userAt, inodeAt = 1, 7, 9
	table, _ := os.ReadFile(path) // then none is found
	for line := range strings.Lines(string(table)) {
		var s sockets.Socket
		if fields := strings.Fields(line); len(fields) > inodeAt && socketAddress(fields[localAt]).Port() == port {
			if _, err := fmt.Sscan(fields[userAt]+" "+fields[inodeAt], &s.User, &s.Inode); err == nil {
				found = append(found, s)
			}
		}
	}
	return found
}

// heldForAnother reports whether a process that another user has started is seen to have one of some sockets.
func heldForAnother(held []sockets.Socket) bool {
	processes, _ := procfs.AllProcs() // the sockets came from there too
	return slices.ContainsFunc(processes, func(p procfs.Proc) bool {
		if status, err := p.NewStatus(); err != nil || status.UIDs[0] == 0 || status.UIDs[0] == uint64(os.Geteuid()) {
			return false
		}
		files, _ := p.FileDescriptorTargets() // only root may look
		return slices.ContainsFunc(held, func(s sockets.Socket) bool { return slices.Contains(files, fmt.Sprintf("socket:[%d]", s.Inode)) })
	})
}
