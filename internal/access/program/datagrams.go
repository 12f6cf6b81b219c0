package program

import (
	"errors"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

// udpIdle is how long a UDP visitor lasts without a datagram either way.
const udpIdle = 5 * time.Minute

// joinDatagrams passes datagrams between a visitor's stream and a UDP socket.
func joinDatagrams(stream, socket net.Conn) {
	hangUp := func() { _, _ = stream.Close(), socket.Close() }
	idle := time.AfterFunc(udpIdle, hangUp)
	defer idle.Stop()
	pass := func(to, from net.Conn) {
		defer hangUp()
		datagram := make([]byte, control.MaxDatagram)
		for {
			n, err := from.Read(datagram)
			if err == nil {
				idle.Reset(udpIdle)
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
