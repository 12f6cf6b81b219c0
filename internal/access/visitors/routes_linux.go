package visitors

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// loopbackIndex is that of lo in every network namespace.
const loopbackIndex = 1

// shortages are what a crowd could cause, so they must not bring visitors back to loopback.
var shortages = []syscall.Errno{unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS}

// Routed reports whether an address has a local route that answers from loopback. One of the machine's own addresses would answer from itself.
func Routed(ip netip.Addr) (bool, error) {
	answer, err := askKernel(unix.RTM_GETROUTE, 0, unix.RtMsg{}, netip.PrefixFrom(ip, ip.BitLen()), map[uint16][]byte{})
	if errno, failed := errors.AsType[syscall.Errno](err); failed && !slices.Contains(shortages, errno) {
		return false, nil // there is no route at all, or a sandbox forbids the question
	} else if err != nil {
		return false, err
	}
	var route unix.RtMsg
	if _, err := binary.Decode(answer.Data, binary.NativeEndian, &route); err != nil || route.Type != unix.RTN_LOCAL {
		return false, err
	}
	attributes, err := syscall.ParseNetlinkRouteAttr(answer)
	for _, a := range attributes {
		if source, _ := netip.AddrFromSlice(a.Value); a.Attr.Type == unix.RTA_PREFSRC {
			return source.IsLoopback(), nil
		}
	}
	return false, err
}

// Route gives the addresses of one family such a route. No interface gets them.
func Route(ip netip.Addr) error {
	if err := changeRoute(unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_REPLACE, ip); err != nil {
		return err
	}
	routed, err := Routed(ip)
	if err == nil && !routed {
		return fmt.Errorf("%s is one of this machine's own addresses, or has another route", ip)
	}
	return err
}

func unroute(ip netip.Addr) error {
	if err := changeRoute(unix.RTM_DELROUTE, 0, ip); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

func changeRoute(kind, flags uint16, family netip.Addr) error {
	to, source := routed6, netip.IPv6Loopback()
	if family.Is4() {
		to, source = routed4, netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	route := unix.RtMsg{Table: unix.RT_TABLE_LOCAL, Protocol: unix.RTPROT_BOOT, Scope: unix.RT_SCOPE_HOST, Type: unix.RTN_LOCAL}
	attributes := map[uint16][]byte{unix.RTA_PREFSRC: source.AsSlice(), unix.RTA_OIF: binary.NativeEndian.AppendUint32(nil, loopbackIndex)}
	_, err := askKernel(kind, flags|unix.NLM_F_ACK, route, to, attributes)
	return err
}

// askKernel sends one message about the route to a range. The attributes' sizes are multiples of four.
func askKernel(kind, flags uint16, route unix.RtMsg, to netip.Prefix, attributes map[uint16][]byte) (*syscall.NetlinkMessage, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	route.Family, route.Dst_len, attributes[unix.RTA_DST] = unix.AF_INET6, uint8(to.Bits()), to.Addr().AsSlice()
	if to.Addr().Is4() {
		route.Family = unix.AF_INET
	}
	body, _ := binary.Append(nil, binary.NativeEndian, route) // all these sizes are fixed
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		body, _ = binary.Append(body, binary.NativeEndian, unix.RtAttr{Len: uint16(unix.SizeofRtAttr + len(attributes[name])), Type: name})
		body = append(body, attributes[name]...)
	}
	head, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: flags | unix.NLM_F_REQUEST})
	if _, err := unix.Write(fd, append(head, body...)); err != nil {
		return nil, err
	}
	answer := make([]byte, 1024)
	n, err := unix.Read(fd, answer) // the kernel has answered during the write
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(answer[:n])
	if err != nil || len(messages) == 0 {
		return nil, unix.EBADMSG
	}
	if m := messages[0]; m.Header.Type == unix.NLMSG_ERROR {
		if code := int32(binary.NativeEndian.Uint32(m.Data)); code != 0 {
			return nil, syscall.Errno(-code)
		}
	}
	return &messages[0], nil
}
