package daemon

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/conversation"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/member/home"
)

func (d *Daemon) openForward(f home.Forward) opener {
	if !f.UDP {
		return d.overTCP(func(ctx context.Context, listener net.Listener) { d.forwardConnections(ctx, listener, f) })
	}
	return func(address string) (*localPort, error) {
		socket, err := net.ListenPacket("udp", address)
		if err != nil {
			return nil, err
		}
		return &localPort{socket, socket.LocalAddr(), func(ctx context.Context) { d.forwardDatagrams(ctx, socket.(*net.UDPConn), f) }}, nil
	}
}

func (d *Daemon) forwardConnections(ctx context.Context, listener net.Listener, f home.Forward) {
	relay.Accept(ctx, listener, func(ctx context.Context, local net.Conn) {
		remote, err := d.open(ctx, f.Host, f.Port)
		if err != nil {
			relay.Abort(local)
			return
		}
		relay.Join(local, remote)
	})
}

func (d *Daemon) forwardDatagrams(ctx context.Context, socket *net.UDPConn, f home.Forward) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	var conversations conversation.Table[netip.AddrPort]
	defer conversations.Wait()
	dial := func(ctx context.Context) (control.Stream, error) { return d.Dial(ctx, "udp", f.Host, f.Port) }
	buffer := make([]byte, control.MaxDatagram)
	for {
		n, program, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue // it only reports a lost datagram
		}
		conversations.Send(ctx, program, buffer[:n], func() conversation.Ends {
			return conversation.Ends{Dial: dial, Reply: func(datagram []byte) { _, _ = socket.WriteToUDPAddrPort(datagram, program) }}
		})
	}
}
