package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/conversation"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/udp"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
)

func (d *Daemon) openForward(f home.Forward) opener {
	if !f.UDP {
		return d.overTCP(func(ctx context.Context, listener net.Listener) { d.forwardConnections(ctx, listener, f) })
	}
	return func(address string) (*localPort, error) {
		socket, err := d.sockets.ListenUDP(address)
		if err != nil {
			return nil, err
		}
		udp.TellAsked(socket)
		return &localPort{socket, socket.LocalAddr(), func(ctx context.Context) { d.forwardDatagrams(ctx, socket, f) }}, nil
	}
}

// sshBanner is how every ssh client begins. Its login name and keys follow encrypted, so the router could not take them out.
const sshBanner = "SSH-"

func sshRefusal(f home.Forward) error {
	return fmt.Errorf("ssh has been refused at the forward %s, since its usual settings would tell the site your login name and public keys:"+
		` see "wick connect --help", or add the forward again with --ssh if you give ssh settings of its own`, f.Listen)
}

// withoutSSH is a stream to a site that takes no bytes which begin with sshBanner.
type withoutSSH struct {
	relay.Wrapper
	refuse func()
	begun  []byte // up to the length of sshBanner
}

func (c *withoutSSH) Write(p []byte) (int, error) {
	if c.begun = append(c.begun, p[:min(len(p), len(sshBanner)-len(c.begun))]...); string(c.begun) == sshBanner {
		c.refuse()
		c.Abort()
		return 0, stream.ErrReset
	}
	return c.Conn.Write(p)
}

func (d *Daemon) forwardConnections(ctx context.Context, listener net.Listener, f home.Forward) {
	defer d.problems.keep("ssh "+f.Listen, nil)
	relay.Accept(ctx, listener, func(ctx context.Context, local net.Conn) {
		remote, err := d.Open(stream.WithVisit(ctx, f.Listen+" "+relay.Caller(local)), f.Host, f.Port)
		if err != nil {
			relay.Abort(local)
			return
		}
		if f.SSH {
			relay.Join(local, remote)
			return
		}
		relay.Join(local, &withoutSSH{Wrapper: relay.Wrapper{Conn: remote}, refuse: func() {
			d.problems.keep("ssh "+f.Listen, sshRefusal(f))
			relay.Abort(local)
		}})
	})
}

func (d *Daemon) forwardDatagrams(ctx context.Context, socket network.UDPConn, f home.Forward) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	// A socket on all addresses must answer from the one that was asked, or the program drops the answer.
	type ends struct {
		program netip.AddrPort
		asked   netip.Addr
	}
	var conversations conversation.Table[ends]
	defer conversations.Wait()
	dial := func(ctx context.Context) (control.Stream, error) { return d.Dial(ctx, "udp", f.Host, f.Port) }
	buffer, told := make([]byte, control.MaxDatagram), make([]byte, 128)
	for {
		n, toldSize, _, program, err := socket.ReadMsgUDPAddrPort(buffer, told)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue // it only reports a lost datagram
		}
		asked := udp.Asked(told[:toldSize])
		conversations.Send(ctx, ends{program, asked}, buffer[:n], func() conversation.Ends {
			return conversation.Ends{Dial: dial, Reply: func(datagram []byte) { udp.Answer(socket, datagram, asked, program) }}
		})
	}
}
