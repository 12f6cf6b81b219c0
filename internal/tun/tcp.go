//go:build linux

package tun

import (
	"context"
	"fmt"
	"net/netip"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"lanternwick.org/wick/internal/relay"
)

// tcpEnd ends programs' TCP connections in a user-space stack.
type tcpEnd struct {
	owner *Interface
	stack *stack.Stack
	link  *channel.Endpoint
	ctx   context.Context
}

func newTCPEnd(owner *Interface) (*tcpEnd, error) {
	t := &tcpEnd{owner: owner, link: channel.New(1024, mtu, ""), ctx: context.Background(), stack: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
	})}
	t.link.LinkEPCapabilities = stack.CapabilityRXChecksumOffload
	t.link.AddNotify(t)
	sack, noRACK := tcpip.TCPSACKEnabled(true), tcpip.TCPRecovery(0)
	for _, err := range []tcpip.Error{
		t.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &sack),
		t.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &noRACK),
		t.stack.CreateNIC(1, t.link), t.stack.SetPromiscuousMode(1, true), t.stack.SetSpoofing(1, true),
	} {
		if err != nil {
			return nil, fmt.Errorf("set up user-space TCP: %s", err)
		}
	}
	t.stack.AddRoute(tcpip.Route{Destination: header.IPv6EmptySubnet, NIC: 1})
	t.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(t.stack, 0, 1024, t.open).HandlePacket)
	return t, nil
}

// WriteNotify passes the stack's packets to the kernel.
func (t *tcpEnd) WriteNotify() {
	if p := t.link.Read(); p != nil {
		view := p.ToView()
		t.owner.write(view.AsSlice())
		view.Release()
		p.DecRef()
	}
}

func (t *tcpEnd) run(ctx context.Context) {
	<-ctx.Done()
	t.stack.Destroy()
}

func (t *tcpEnd) handle(_ context.Context, p packet) {
	in := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(p)})
	t.link.InjectInbound(ipv6.ProtocolNumber, in)
	in.DecRef()
}

func (t *tcpEnd) open(request *tcp.ForwarderRequest) {
	id := request.ID()
	stream, err := t.owner.router.Dial(t.ctx, "tcp", netip.AddrFrom16(id.LocalAddress.As16()).String(), id.LocalPort)
	if err != nil {
		request.Complete(true)
		return
	}
	events := new(waiter.Queue)
	endpoint, failure := request.CreateEndpoint(events)
	request.Complete(failure != nil)
	if failure != nil {
		stream.Abort()
		return
	}
	relay.Join(resettable{gonet.NewTCPConn(events, endpoint), endpoint}, stream)
}

type resettable struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
}

func (r resettable) Abort() { r.endpoint.Abort() }
