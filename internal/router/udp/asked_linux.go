package udp

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/network"
)

// TellAsked has a socket report the address to which each datagram was sent. A socket that cannot leaves the choice of a source to the system.
func TellAsked(socket network.UDPConn) {
	conn, ok := socket.(*net.UDPConn)
	if !ok {
		return
	}
	_ = rawConn(conn).Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	})
}

// Asked returns the address to answer a datagram from, given its control messages. It is not valid if the system should choose.
func Asked(control []byte) (local netip.Addr) {
	messages, _ := unix.ParseSocketControlMessage(control) // then there are none
	for _, m := range messages {
		switch h := m.Header; {
		case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO && len(m.Data) >= unix.SizeofInet4Pktinfo:
			return netip.AddrFrom4([4]byte(m.Data[4:])) // the machine's own, also for a broadcast
		case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO && len(m.Data) >= unix.SizeofInet6Pktinfo:
			local = netip.AddrFrom16([16]byte(m.Data)).Unmap()
		}
	}
	return local
}

func sourceMessage(local netip.Addr) []byte {
	if local.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
}

// Answer sends a datagram from the address that was Asked, or if that fails, from any. A failure is a lost datagram.
func Answer(conn network.UDPConn, datagram []byte, from netip.Addr, to netip.AddrPort) {
	if system, ok := conn.(*net.UDPConn); ok && from.IsValid() {
		if _, _, err := system.WriteMsgUDPAddrPort(datagram, sourceMessage(from), to); err == nil {
			return
		}
	}
	_, _ = conn.WriteToUDPAddrPort(datagram, to)
}
