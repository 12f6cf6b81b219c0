// Package netstack runs one TCP connection, in user space, over a reliable carrier of IPv6 packets.
//
// Each connection has a stack of its own, so nothing (ports, sequence numbers, timestamps) links two of them.
package netstack

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	// mtu makes the fixed initial window of ten segments 320 KiB, so most documents fit in one flight.
	mtu = 32 << 10
	// bufferSize covers 30 Mbit/s over a round trip of a second.
	bufferSize = 4 << 20
	// minRTO is long because the carrier loses nothing: an early resend only doubles the load.
	minRTO = 10 * time.Second
	// linger is how long a closed connection may take to deliver what was written to it.
	linger = 2 * time.Minute
	// settle lets the stack work through the carrier's last packets.
	settle = time.Second

	nic = 1
)

// ErrCarrierEnded reports that the carrier ended before the TCP handshake did.
var ErrCarrierEnded = errors.New("the session ended before the connection was made")

// Conn is a TCP connection over a carrier. CloseWrite half-closes it.
type Conn struct {
	*gonet.TCPConn
	host     *host
	endpoint tcpip.Endpoint
	events   *waiter.Queue
	closing  sync.Once
}

// Dial connects to remote, an IPv6 address and port, from a random address.
// It owns the carrier from now on, and closes it on failure too.
func Dial(ctx context.Context, carrier net.Conn, remote netip.AddrPort) (*Conn, error) {
	h, err := newHost(carrier)
	if err != nil {
		return nil, err
	}
	h.start()
	events := new(waiter.Queue)
	endpoint, err := h.connect(ctx, events, remote)
	if err != nil {
		h.abandon()
		return nil, err
	}
	return h.adopt(events, endpoint), nil
}

// Accept waits for the connection that the other end of the carrier dials, to whatever address and port.
// It owns the carrier from now on, and closes it on failure too.
func Accept(ctx context.Context, carrier net.Conn) (*Conn, error) {
	h, err := newHost(carrier)
	if err != nil {
		return nil, err
	}
	accepted := make(chan *Conn, 1)
	var first sync.Once
	forwarder := tcp.NewForwarder(h.stack, bufferSize, 1, func(request *tcp.ForwarderRequest) {
		defer request.Complete(false)
		first.Do(func() {
			events := new(waiter.Queue)
			if endpoint, err := request.CreateEndpoint(events); err == nil {
				accepted <- h.adopt(events, endpoint)
			}
		})
	})
	h.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, forwarder.HandlePacket)
	h.start()
	select {
	case conn := <-accepted:
		return conn, nil
	case <-h.ended:
		err = ErrCarrierEnded
	case <-ctx.Done():
		err = ctx.Err()
	}
	h.abandon()
	return nil, err
}

// Close returns at once. What was written is still delivered, and then the carrier is closed.
func (c *Conn) Close() error {
	c.closing.Do(func() {
		entry, hungUp := waiter.NewChannelEntry(waiter.EventHUp | waiter.EventErr)
		c.events.EventRegister(&entry)
		_ = c.TCPConn.Close() // never fails
		go func() {
			defer c.host.stop()
			defer c.events.EventUnregister(&entry)
			// The stack does not announce every last state, so look now and then too.
			poll := time.NewTicker(settle)
			defer poll.Stop()
			for giveUp := time.Now().Add(linger); !c.finished() && time.Now().Before(giveUp); {
				select {
				case <-hungUp:
				case <-poll.C:
				case <-c.host.ended:
					return
				}
			}
		}()
	})
	return nil
}

// Abort closes the connection so that the other end sees a reset.
func (c *Conn) Abort() {
	c.closing.Do(func() {
		c.endpoint.Abort()
		c.host.stop()
	})
}

func (c *Conn) finished() bool {
	state := tcp.EndpointState(c.endpoint.State())
	return state == tcp.StateClose || state == tcp.StateTimeWait || state == tcp.StateError
}

// host is a stack whose one link is a carrier.
type host struct {
	stack   *stack.Stack
	link    *link
	carrier net.Conn
	ended   chan struct{} // the carrier has nothing more to read
	stopped chan struct{}
}

func newHost(carrier net.Conn) (*host, error) {
	h := &host{
		stack: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv6.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
		}),
		link: newLink(), carrier: carrier, ended: make(chan struct{}), stopped: make(chan struct{}),
	}
	rto, noRACK := tcpip.TCPMinRTOOption(minRTO), tcpip.TCPRecovery(0)
	for _, err := range []tcpip.Error{
		h.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPSendBufferSizeRangeOption{Min: mtu, Default: bufferSize, Max: bufferSize}),
		h.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: mtu, Default: bufferSize, Max: bufferSize}),
		h.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &rto),
		h.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &noRACK),
		h.stack.CreateNIC(nic, h.link),
		h.stack.SetPromiscuousMode(nic, true),
		h.stack.SetSpoofing(nic, true),
	} {
		if err != nil {
			h.abandon()
			return nil, fmt.Errorf("set up user-space TCP: %s", err)
		}
	}
	h.stack.AddRoute(tcpip.Route{Destination: header.IPv6EmptySubnet, NIC: nic})
	return h, nil
}

func (h *host) start() {
	go func() {
		h.link.receive(h.carrier)
		close(h.ended)
	}()
	go func() {
		h.link.send(h.carrier, h.stopped)
		_ = h.carrier.Close()
	}()
}

// stop ends the stack, and closes the carrier once the last packets are out.
func (h *host) stop() {
	h.stack.Destroy()
	_ = h.carrier.SetWriteDeadline(time.Now().Add(linger))
	close(h.stopped)
}

// abandon is stop without waiting for the carrier.
func (h *host) abandon() {
	_ = h.carrier.Close()
	h.stop()
}

func (h *host) connect(ctx context.Context, events *waiter.Queue, remote netip.AddrPort) (tcpip.Endpoint, error) {
	endpoint, failure := h.stack.NewEndpoint(tcp.ProtocolNumber, ipv6.ProtocolNumber, events)
	if failure != nil {
		return nil, errors.New(failure.String())
	}
	entry, connected := waiter.NewChannelEntry(waiter.WritableEvents)
	events.EventRegister(&entry)
	defer events.EventUnregister(&entry)

	throwaway := [16]byte{0xfd}
	_, _ = rand.Read(throwaway[1:]) // never fails
	if failure = endpoint.Bind(tcpip.FullAddress{NIC: nic, Addr: tcpip.AddrFrom16(throwaway)}); failure == nil {
		failure = endpoint.Connect(tcpip.FullAddress{Addr: tcpip.AddrFrom16(remote.Addr().As16()), Port: remote.Port()})
	}
	var err error
	if _, started := failure.(*tcpip.ErrConnectStarted); started {
		select {
		case <-connected:
			failure = endpoint.LastError()
		case <-h.ended:
			err = ErrCarrierEnded
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err == nil && failure != nil {
		err = errors.New(failure.String())
	}
	if err != nil {
		endpoint.Close()
		return nil, err
	}
	return endpoint, nil
}

// adopt wraps a connected endpoint, and resets it if the carrier ends first.
func (h *host) adopt(events *waiter.Queue, endpoint tcpip.Endpoint) *Conn {
	c := &Conn{TCPConn: gonet.NewTCPConn(events, endpoint), host: h, endpoint: endpoint, events: events}
	go func() {
		select {
		case <-h.ended:
		case <-h.stopped:
			return
		}
		select {
		case <-time.After(settle):
		case <-h.stopped:
			return
		}
		if !c.finished() {
			endpoint.Abort()
		}
	}()
	return c
}
