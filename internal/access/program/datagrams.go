package program

import (
	"errors"
	"net"
	"sync"

	"lanternwick.org/wick/internal/access/control"
)

// joinDatagrams passes datagrams between a visitor's stream and a UDP socket, for as long as the visitor keeps the stream.
func joinDatagrams(stream, socket net.Conn) {
	hangUp := func() { _, _ = stream.Close(), socket.Close() }
	pass := func(to, from net.Conn) {
		defer hangUp()
		datagram := make([]byte, control.MaxDatagram)
		for {
			n, err := from.Read(datagram)
			if err == nil {
				_, _ = to.Write(datagram[:n]) // a broken stream shows in its Read too
			} else if from != socket || errors.Is(err, net.ErrClosed) {
				return // the socket's other errors only report lost datagrams
			}
		}
	}
	framed := control.Datagrams(stream)
	var back sync.WaitGroup
	back.Go(func() { pass(framed, socket) })
	pass(socket, framed)
	back.Wait()
}
