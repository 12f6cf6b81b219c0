package program

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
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
		Family, _, _, _      uint8
		ID                   socketID
		_, _, _, User, Inode uint32
	}
)

func diagnose(network string, at netip.AddrPort) (s socket, found bool) {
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
	s = socket{netip.AddrFrom16(reply.ID.Addresses[0]).Unmap(), reply.User, reply.Inode}
	if reply.Family == unix.AF_INET {
		s.bound = netip.AddrFrom4([4]byte(reply.ID.Addresses[0][:]))
	}
	return s, true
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
