package sockets

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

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
		Family, State, _, _       uint8
		ID                        socketID
		_, Unread, _, User, Inode uint32
	}
)

// Find returns the socket that would get what is sent to a local address. For TCP, the sender's address comes second.
func Find(network string, at, from netip.AddrPort) (s Socket, found bool) {
	return FindOn(0, network, at, from)
}

// FindOn also finds a socket that is bound to the interface with some index.
func FindOn(index int, network string, at, from netip.AddrPort) (s Socket, found bool) {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Interface: uint32(index), Cookie: ^uint64(0)}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if at.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	if network == "udp" {
		request.Protocol = unix.IPPROTO_UDP
	}
	for i, end := range []netip.AddrPort{at, from} {
		binary.BigEndian.PutUint16(request.ID.Ports[i][:], end.Port())
		copy(request.ID.Addresses[i][:], end.Addr().Unmap().AsSlice())
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return s, false
	}
	defer unix.Close(fd)
	message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if unix.Sendto(fd, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return s, false
	}
	var reply diagReply
	message = make([]byte, binary.Size(reply))
	n, _, err := unix.Recvfrom(fd, message, unix.MSG_DONTWAIT)
	if err == nil {
		_, err = binary.Decode(message[:n], binary.NativeEndian, &reply)
	}
	if err != nil || reply.Type != unix.SOCK_DIAG_BY_FAMILY {
		return s, false
	}
	s = Socket{
		Bound: netip.AddrFrom16(reply.ID.Addresses[0]).Unmap(), User: reply.User, Inode: reply.Inode,
		Listens: reply.State == unix.BPF_TCP_LISTEN, Unread: reply.Unread,
	}
	if reply.Family == unix.AF_INET {
		s.Bound = netip.AddrFrom4([4]byte(reply.ID.Addresses[0][:]))
	}
	return s, true
}
