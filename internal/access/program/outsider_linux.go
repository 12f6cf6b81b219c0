package program

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// shortages are what a crowd could cause, so they must not bring visitors back to loopback.
var shortages = []syscall.Errno{unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS}

// routedHome reports whether root has given an address a local route that answers from loopback, as
// packaging/debian/wick-visitors.service does. One of the machine's own addresses would answer from itself.
func routedHome(ip netip.Addr) (bool, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if errno, failed := errors.AsType[syscall.Errno](err); failed && !slices.Contains(shortages, errno) {
		return false, nil // a sandbox forbids the question
	} else if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	size := ip.BitLen() / 8
	question := struct {
		unix.NlMsghdr
		unix.RtMsg
		unix.RtAttr
	}{
		unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + unix.SizeofRtMsg + unix.SizeofRtAttr + size), Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST},
		unix.RtMsg{Family: unix.AF_INET6, Dst_len: uint8(ip.BitLen())},
		unix.RtAttr{Len: uint16(unix.SizeofRtAttr + size), Type: unix.RTA_DST},
	}
	if ip.Is4() {
		question.Family = unix.AF_INET
	}
	request, _ := binary.Append(nil, binary.NativeEndian, question) // its size is fixed
	if _, err := unix.Write(fd, append(request, ip.AsSlice()...)); err != nil {
		return false, err
	}
	answer := make([]byte, 1024)
	n, err := unix.Read(fd, answer) // the kernel has answered during the write
	if err != nil {
		return false, err
	}
	messages, err := syscall.ParseNetlinkMessage(answer[:n])
	if err != nil || len(messages) == 0 || messages[0].Header.Type != unix.RTM_NEWROUTE { // else there is no route at all
		return false, err
	}
	var route unix.RtMsg
	if _, err := binary.Decode(messages[0].Data, binary.NativeEndian, &route); err != nil || route.Type != unix.RTN_LOCAL {
		return false, err
	}
	attributes, err := syscall.ParseNetlinkRouteAttr(&messages[0])
	for _, a := range attributes {
		if source, _ := netip.AddrFromSlice(a.Value); a.Attr.Type == unix.RTA_PREFSRC {
			return source.IsLoopback(), nil
		}
	}
	return false, err
}
