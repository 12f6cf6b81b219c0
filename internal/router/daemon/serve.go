package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// targetWait is how long a published program may take to accept.
	targetWait = 20 * time.Second
	// udpIdle is how long a UDP visitor lasts without a datagram either way.
	udpIdle = 5 * time.Minute
)

// port names one service of one block.
type port struct {
	block   claim.Address
	service session.Service
}

// accept is called by the node, under the lock.
func (d *Daemon) accept(stream *session.Stream) {
	p := port{stream.Block(), stream.Service()}
	handle := d.handlerFor(p)
	if handle == nil || d.running.Err() != nil {
		stream.Refuse()
		return
	}
	d.counters.Accepted++
	d.early.note(stream.EarlyStamp())
	c := d.newConn(p.block, p.service)
	c.attach(stream)
	d.workers.Go(func() {
		if d.awaitEarlyMark(stream) && d.descriptors.admit() == nil {
			handle(c)
		} else {
			c.Abort()
		}
	})
}

// handlerFor returns nil unless the port is published.
func (d *Daemon) handlerFor(p port) func(*conn) {
	b := d.blocks[p.block]
	if b == nil {
		return nil
	}
	for _, s := range b.Services {
		switch {
		case publishedAs(s) != p.service:
		case s.Folder != "":
			return func(c *conn) {
				tagKey := claim.Derive(b.Key, "wick folder tags 1")
				folder.Handler{Path: s.Folder, TagKey: tagKey[:]}.Serve(c)
			}
		case s.UDP:
			return func(c *conn) { d.passOn(c, "udp", s.Target, joinDatagrams) }
		default:
			return func(c *conn) { d.passOn(c, "tcp", s.Target, relay.Join) }
		}
	}
	if l := d.listeners[p]; l != nil {
		return l.offer
	}
	return nil
}

func publishedAs(s home.Service) session.Service {
	if s.UDP {
		return session.Service{Kind: session.UDP, Port: s.Port}
	}
	return session.Service{Kind: session.TCP, Port: s.Port}
}

// passOn connects a visitor to a published program.
func (d *Daemon) passOn(visitor *conn, network, target string, join func(visitor, program net.Conn)) {
	dialling, giveUp := context.WithCancel(d.running)
	visitor.WhenEvicted(giveUp)
	program, err := dialAsVisitor(dialling, network, target)
	giveUp()
	if err != nil {
		d.log.Debug("a published program did not accept a visitor", "error", err)
		visitor.end(net.ErrClosed, (*session.Stream).Refuse)
		return
	}
	defer context.AfterFunc(d.running, func() { relay.Abort(program) })()
	join(visitor, program)
}

// visitorPrefix is where visitors seem to come from, because programs trust
// 127.0.0.1 with their admin pages. The machine's real address would be worse:
// a program might repeat it to the visitor.
var visitorPrefix = [2]byte{127, 77}

// anyLoopback reports whether the system lets us send from all of 127/8.
var anyLoopback = sync.OnceValue(func() bool {
	probe, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(visitorAddress()))
	return err == nil && probe.Close() == nil
})

// visitorAddress is random, so that a busy service does not run out of ports.
func visitorAddress() netip.AddrPort {
	ip := [4]byte{visitorPrefix[0], visitorPrefix[1], byte(rand.N(256)), byte(1 + rand.N(254))}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), 0)
}

func dialAsVisitor(ctx context.Context, network, target string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: targetWait}
	if host, number, _ := net.SplitHostPort(target); host == "localhost" {
		target = net.JoinHostPort("127.0.0.1", number)
	}
	to, _ := netip.ParseAddrPort(target)
	if to.Addr().IsLoopback() {
		dialer.Control = keepBuffersSmall
	}
	if to.Addr().Is4() && to.Addr().IsLoopback() && anyLoopback() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(visitorAddress())
		if network == "udp" {
			dialer.LocalAddr = net.UDPAddrFromAddrPort(visitorAddress())
		}
	}
	program, err := dialer.DialContext(ctx, network, target)
	if err != nil {
		return nil, err
	}
	return relay.Guard(program), nil
}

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
