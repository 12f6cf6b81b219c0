package browser

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// hideAddressChanges has the kernel tell a child of this process no more of the machine's addresses and links, and reports
// whether that is done. The child keeps its last view of them, so nothing is done while the machine is offline.
// A system that forbids this only keeps Chromium's pause: journal/outside-the-mesh.md.
func hideAddressChanges(pid int) (done bool) {
	if !isOnline() {
		return false
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return false
	}
	defer unix.Close(process)
	open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // none, if that is forbidden
	for _, entry := range open {
		number, _ := strconv.Atoi(entry.Name()) // the kernel's own
		if info, err := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", pid, number)); err != nil || info.Mode()&os.ModeSocket == 0 {
			continue // closing a file would release our own locks on it
		}
		if socket, err := unix.PidfdGetfd(process, number, 0); err == nil {
			done = leaveRoutingGroups(socket) || done
			_ = unix.Close(socket)
		}
	}
	return done
}

func isOnline() bool {
	devices, _ := net.Interfaces() // none counts as offline
	return slices.ContainsFunc(devices, func(device net.Interface) bool {
		all, _ := device.Addrs() // likewise
		return device.Flags&(net.FlagRunning|net.FlagLoopback|net.FlagPointToPoint) == net.FlagRunning && slices.ContainsFunc(all, func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.IsGlobalUnicast()
		})
	})
}

// leaveRoutingGroups reports whether a socket has heard the kernel's news of addresses, links or routes, and no longer does.
func leaveRoutingGroups(socket int) (left bool) {
	name, _ := unix.Getsockname(socket) // nil after an error
	bound, isNetlink := name.(*unix.SockaddrNetlink)
	protocol, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	if !isNetlink || err != nil || protocol != unix.NETLINK_ROUTE || bound.Groups == 0 {
		return false
	}
	return unix.Bind(socket, &unix.SockaddrNetlink{Pid: bound.Pid}) == nil
}
