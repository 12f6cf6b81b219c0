package engine

import (
	"net/netip"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/router/udp"
)

// wire is the node's way to the current socket.
type wire struct {
	udp.Socket
	sent *Traffic
}

func (w *wire) Send(to netip.AddrPort, datagram []byte) {
	w.sent.add(datagram)
	w.Socket.Send(to, datagram)
}

// Traffic is what has passed in one direction, by any carrier.
type Traffic struct{ Datagrams, Bytes uint64 }

func (t *Traffic) add(datagram []byte) {
	t.Datagrams++
	t.Bytes += uint64(len(datagram))
}

// CountSent counts a datagram that leaves by another carrier than the socket. It runs under the lock.
func (e *Engine) CountSent(datagram []byte) { e.counts.Sent.add(datagram) }

// Bind moves the tunnels to a new socket, and closes the old one. Friends follow as they would any change of address.
func (e *Engine) Bind(socket udp.Socket) error {
	e.mu.Lock()
	old := e.wire.Socket
	e.wire.Socket, e.alarmAt = socket, sched.Never
	e.node.Tunnels().SetPort(e.Now(), socket.Addr().Port(), netip.AddrPort{})
	e.flush(e.Now())
	e.mu.Unlock()
	go socket.Run(e.turn)
	if old != nil {
		return old.Close()
	}
	return nil
}

// Addr is the socket's address, or invalid before the first Bind. It runs under the lock, or where no Bind can.
func (e *Engine) Addr() netip.AddrPort {
	if e.wire.Socket == nil {
		return netip.AddrPort{}
	}
	return e.wire.Addr()
}
