package program

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/relay"
)

// restartWait is how long a program may refuse datagrams and keep its visitors.
const restartWait = 5 * time.Second

// joinDatagrams passes datagrams between a visitor's stream and a UDP socket, for as long as the visitor keeps the stream.
// It resets that if the program has gone, so that the visitor can go to another holder.
func joinDatagrams(stream, socket net.Conn) {
	hangUp := func() { _, _ = stream.Close(), socket.Close() }
	var refusing atomic.Pointer[time.Time] // since when, without an answer
	note := func(err error) {
		if errors.Is(err, syscall.ECONNREFUSED) {
			if since := refusing.Load(); since == nil {
				refusing.Store(new(time.Now()))
			} else if time.Since(*since) >= restartWait {
				relay.Abort(stream)
			}
		}
	}
	pass := func(to, from net.Conn) {
		defer hangUp()
		datagram := make([]byte, control.MaxDatagram)
		for {
			n, err := from.Read(datagram)
			if err == nil {
				if from == socket {
					refusing.Store(nil)
				}
				_, err = to.Write(datagram[:n]) // a broken stream shows in its Read too
			} else if from != socket || errors.Is(err, net.ErrClosed) {
				return // the socket's other errors only report lost datagrams
			}
			note(err)
		}
	}
	framed := control.Datagrams(stream)
	var back sync.WaitGroup
	back.Go(func() { pass(framed, socket) })
	pass(socket, framed)
	back.Wait()
}
