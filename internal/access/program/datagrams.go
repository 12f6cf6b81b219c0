package program

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream/relay"
)

const (
	// restartWait is how long a program may refuse datagrams and keep its visitors.
	restartWait = 5 * time.Second
	// refusalWait is how late a refusal may come. Another machine may report only one a second.
	refusalWait = 2 * time.Second
)

// An absence is a time in which a program has refused every datagram.
type absence struct {
	mu        sync.Mutex
	since     time.Time // zero if it has answered since the last refusal
	unrefused time.Time // when the first datagram after that refusal left
}

func (a *absence) passing(fromProgram bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if fromProgram {
		a.since = time.Time{}
	} else if a.unrefused.IsZero() {
		a.unrefused = time.Now()
	}
}

// refused returns how long the absence has lasted.
func (a *absence) refused() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if wasBack := !a.unrefused.IsZero() && time.Since(a.unrefused) > refusalWait; wasBack || a.since.IsZero() {
		a.since = time.Now()
	}
	a.unrefused = time.Time{}
	return time.Since(a.since)
}

// joinDatagrams passes datagrams between a visitor's stream and a UDP socket, for as long as the visitor keeps the stream.
// It resets that if the program has gone, so that the visitor can go to another holder.
func joinDatagrams(stream, socket net.Conn) {
	hangUp := func() { _, _ = stream.Close(), socket.Close() }
	var away absence
	pass := func(to, from net.Conn) {
		defer hangUp()
		datagram := make([]byte, control.MaxDatagram)
		for {
			n, err := from.Read(datagram)
			if err == nil {
				away.passing(from == socket)
				_, err = to.Write(datagram[:n]) // a broken stream shows in its Read too
			} else if from != socket || errors.Is(err, net.ErrClosed) {
				return // the socket's other errors only report lost datagrams
			}
			if errors.Is(err, syscall.ECONNREFUSED) && away.refused() >= restartWait {
				relay.Abort(stream)
			}
		}
	}
	framed := control.Datagrams(stream)
	var back sync.WaitGroup
	back.Go(func() { pass(framed, socket) })
	pass(socket, framed)
	back.Wait()
}
