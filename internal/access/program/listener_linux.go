package program

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"
)

// listenerAt asks the kernel which socket would get what is sent to a local address, and returns the address that
// it is bound to. Unlike a connection, this leaves the program undisturbed.
func listenerAt(network string, at netip.AddrPort) (netip.Addr, presence) {
	if bound, found := diagnose(network, at); found {
		return bound, present
	}
	if network == "udp" && tellsOfUDP() {
		return netip.Addr{}, absent
	}
	return netip.Addr{}, unknown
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

// The messages of sock_diag(7).
type (
	socketID struct {
		Ports     [2][2]byte
		Addresses [2][16]byte
		Interface uint32
		Cookie    uint64
	}
	diagRequest struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}
	diagReply struct {
		unix.NlMsghdr
		Family, _, _, _ uint8
		ID              socketID
	}
)

func diagnose(network string, at netip.AddrPort) (bound netip.Addr, found bool) {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Cookie: ^uint64(0)}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if at.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	if network == "udp" {
		request.Protocol = unix.IPPROTO_UDP
	}
	for end := range 2 { // TCP and UDP disagree on which end is ours
		binary.BigEndian.PutUint16(request.ID.Ports[end][:], at.Port())
		copy(request.ID.Addresses[end][:], at.Addr().AsSlice())
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return bound, false
	}
	defer unix.Close(socket)
	message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if unix.Sendto(socket, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return bound, false
	}
	var reply diagReply
	n, _, err := unix.Recvfrom(socket, message[:binary.Size(reply)], unix.MSG_DONTWAIT)
	if err == nil {
		_, err = binary.Decode(message[:n], binary.NativeEndian, &reply)
	}
	if err != nil || reply.Type != unix.SOCK_DIAG_BY_FAMILY {
		return bound, false
	}
	if reply.Family == unix.AF_INET {
		return netip.AddrFrom4([4]byte(reply.ID.Addresses[0][:])), true
	}
	return netip.AddrFrom16(reply.ID.Addresses[0]).Unmap(), true
}
