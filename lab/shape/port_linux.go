package shape

import (
	"errors"
	"net"
)

// ReservePort returns a port for routers to open, each at its RouterIP. All meshes on a machine share those
// addresses, so each must take its port from here. It is held on 127.0.0.1, for TCP and UDP, until it is released.
func ReservePort() (port uint16, release func(), err error) {
	for range 100 {
		tcp, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return 0, nil, err
		}
		if udp, err := net.ListenPacket("udp4", tcp.Addr().String()); err == nil {
			return tcp.Addr().(*net.TCPAddr).AddrPort().Port(), func() { tcp.Close(); udp.Close() }, nil
		}
		tcp.Close()
	}
	return 0, nil, errors.New("no port is free for both TCP and UDP")
}
