//go:build linux

// Package tun gives unmodified programs the mesh as a Linux network interface.
//
// No packet crosses the mesh. TCP, UDP and ping end here and go on as mesh streams, so neither the
// kernel's fingerprint nor any source address leaves the machine, and nothing can come in unasked.
package tun

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/conversation"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream"
)

// Every member has the same addresses, in the block whose hash is zero: nobody can hold that one.
var (
	Local    = netip.MustParseAddr("fd77::1")
	Resolver = netip.MustParseAddr("fd77::53")
)

var nameServer = netip.AddrPortFrom(Resolver, dnsPort)

const (
	// mtu spares UDP from fragmentation, and TCP from many small packets.
	mtu = 65535
	// dialTimeout outlasts the repair of a failure on the path.
	dialTimeout = time.Minute
	// lastWords is how long the interface outlives its context, so that programs get their resets.
	lastWords = 250 * time.Millisecond
	maxPings  = 64
)

// Router is the part of control.Router that the interface uses.
type Router interface {
	Dial(ctx context.Context, network, host string, port uint16) (control.Stream, error)
	Ping(ctx context.Context, host string) (time.Duration, error)
}

// Interface is a network interface that routes all of claim.Prefix.
type Interface struct {
	device  *os.File
	index   int
	router  Router
	names   names
	tcp     tcpPairs
	udp     conversation.Table[talk]
	pings   chan struct{} // a semaphore
	workers sync.WaitGroup
}

// Open creates the interface.
func Open(name string, router Router, expand discreet.Expand) (*Interface, error) {
	device, err := createDevice(name)
	if err != nil {
		return nil, err
	}
	made, err := net.InterfaceByName(name)
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return &Interface{
		device: device, index: made.Index, router: router, names: names{expand: expand, known: map[netip.Addr]*lookup{}}, pings: make(chan struct{}, maxPings),
		tcp: tcpPairs{sides: map[ends]*side{}},
	}, nil
}

// Serve carries traffic until ctx ends, and then removes the interface.
func (i *Interface) Serve(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer i.device.Close()
	defer i.workers.Wait()
	defer i.udp.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = i.device.SetReadDeadline(time.Now().Add(lastWords)) })
	i.endLeftovers()
	buffer := make([]byte, mtu)
	for {
		n, err := i.device.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		} else if err != nil {
			return err
		}
		i.handle(ctx, buffer[:n])
	}
}

func (i *Interface) handle(ctx context.Context, raw []byte) {
	p, ok := parse(raw)
	// Any other source would be a neighbour's traffic that this machine forwards.
	if !ok || p.source().Addr() != Local || !claim.Prefix.Contains(p.destination().Addr()) {
		return
	}
	switch {
	case p.protocol() == protocolTCP:
		i.sendTCP(ctx, p)
	case p.protocol() == protocolUDP && p.destination() == nameServer:
		if reply := i.names.answer(p.datagram()); reply != nil {
			i.write(p.udpReply(reply))
		}
	case p.protocol() == protocolUDP:
		i.sendUDP(ctx, p)
	case p.isEchoRequest():
		i.ping(ctx, p.clone())
	}
}

// ping answers an echo request once the block's holder has answered the router.
func (i *Interface) ping(ctx context.Context, request packet) {
	select {
	case i.pings <- struct{}{}:
	default:
		return
	}
	i.workers.Go(func() {
		defer func() { <-i.pings }()
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		visit, _, err := i.visitOf(request)
		if err == nil {
			_, err = i.router.Ping(ctx, visit.Host)
		}
		if err != nil {
			i.write(request.unreachable(codeNoAddress))
			return
		}
		i.write(request.echoReply())
	})
}

// dial opens the stream that a program's first packet asks for, or tells the program why not.
func (i *Interface) dial(ctx context.Context, network string, visit discreet.Visit, first packet) (control.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, found := i.socketOf(first)
	stream, err := i.router.Dial(stream.WithVisit(ctx, fmt.Sprint("interface ", socket.User, found)), network, visit.Host, first.destination().Port())
	if errors.Is(err, control.ErrRefused) {
		i.write(first.unreachable(codeNoPort))
	} else if err != nil {
		i.write(first.unreachable(codeNoAddress))
	}
	return stream, err
}

// write hands a packet to the kernel, which never blocks. A failure is a lost packet.
func (i *Interface) write(raw []byte) { _, _ = i.device.Write(raw) }
