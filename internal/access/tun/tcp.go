//go:build linux

package tun

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

// The kernel runs both ends of a program's TCP connection. For each one we connect a socket of our own
// to partner, and pass each side's packets to the other as if they came from the address it dialled.
// The two SYNs are passed on as SYN-ACKs. So nothing listens, and a firewall sees two outgoing connections.
var partner = netip.MustParseAddrPort("[fd77::2]:1")

const (
	maxConnections = 4096
	// tcpLinger keeps a finished pair while the kernel may still be delivering its last bytes.
	// It is longer than the longest gap between window probes.
	tcpLinger = 5 * time.Minute
)

// side is one socket of a pair.
type side struct {
	ends  ends
	syn   packet // nil until it has sent one
	other *side  // nil while the mesh is being dialled
	done  bool
	used  time.Time
}

type tcpPairs struct {
	mu    sync.Mutex
	sides map[ends]*side
	open  int
	swept time.Time
}

func (i *Interface) sendTCP(ctx context.Context, p packet) {
	i.tcp.mu.Lock()
	defer i.tcp.mu.Unlock()
	from := i.tcp.sides[p.ends()]
	if from != nil && from.syn != nil && p.isSYN() && p.sequence() != from.syn.sequence() {
		i.tcp.forget(from) // its port has gone to a new connection
		from = nil
	}
	switch {
	case from == nil && p.isSYN() && p.destination() != partner && i.tcp.open < maxConnections && ctx.Err() == nil:
		i.tcp.sweep()
		i.tcp.open++
		program := &side{ends: p.ends(), syn: p.clone()}
		i.tcp.sides[program.ends] = program
		i.workers.Go(func() { i.carryTCP(ctx, program) })
	case from == nil:
		if p.isACK() {
			i.write(p.reset())
		}
	case from.other == nil:
	case p.isSYN():
		if from.syn == nil {
			from.syn = p.clone()
		}
		if from.other.syn != nil {
			i.write(from.syn.synACK(from.other.syn))
			i.write(from.other.syn.synACK(from.syn))
		}
	default:
		if from.done {
			from.used = time.Now()
			from.other.used = from.used
		}
		p.readdress(from.other.ends.service, from.other.ends.program)
		i.write(p)
	}
}

// carryTCP answers the program's SYN only once the mesh has, so that connect() means what it says.
func (i *Interface) carryTCP(ctx context.Context, program *side) {
	defer i.tcp.finish(program)
	if program.ends.service == nameServer {
		if conn, err := i.accept(ctx, program); err == nil {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			i.names.answerStream(conn)
		}
		return
	}
	visit, _, err := i.visitOf(program.syn)
	if err != nil {
		i.write(program.syn.unreachable(codeNoAddress))
		return
	}
	stream, err := i.dial(ctx, "tcp", visit, program.syn)
	if err != nil {
		return
	}
	conn, err := i.accept(ctx, program)
	if err != nil {
		stream.Abort()
		return
	}
	defer context.AfterFunc(ctx, func() { relay.Abort(conn); stream.Abort() })()
	relay.Join(visit.Filter(relay.Guard(conn), stream))
}

// accept returns our end of a program's connection, or tells the program that there is none.
func (i *Interface) accept(ctx context.Context, program *side) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, socket syscall.RawConn) error {
		port, err := bindLocal(socket)
		if err == nil {
			i.tcp.pair(program, ends{netip.AddrPortFrom(Local, port), partner})
		}
		return err
	}}
	conn, err := dialer.DialContext(ctx, "tcp6", partner.String())
	if err != nil {
		i.write(program.syn.unreachable(codeNoAddress))
	}
	return conn, err
}

// bindLocal gives a socket its port before it connects, so that no other can be taken for it.
func bindLocal(socket syscall.RawConn) (port uint16, err error) {
	failure := socket.Control(func(fd uintptr) {
		if err = syscall.Bind(int(fd), &syscall.SockaddrInet6{Addr: Local.As16()}); err != nil {
			return
		}
		var bound syscall.Sockaddr
		if bound, err = syscall.Getsockname(int(fd)); err == nil {
			port = uint16(bound.(*syscall.SockaddrInet6).Port)
		}
	})
	if failure != nil {
		return 0, failure
	}
	return port, err
}

func (t *tcpPairs) pair(program *side, ours ends) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if earlier := t.sides[ours]; earlier != nil {
		t.forget(earlier)
	}
	program.other = &side{ends: ours, other: program}
	if t.sides[program.ends] == program {
		t.sides[ours] = program.other
	}
}

func (t *tcpPairs) finish(program *side) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open--
	if program.other == nil {
		t.forget(program)
		return
	}
	for _, s := range []*side{program, program.other} {
		s.done, s.used = true, time.Now()
	}
}

func (t *tcpPairs) forget(one *side) {
	for _, s := range []*side{one, one.other} {
		if s != nil && t.sides[s.ends] == s {
			delete(t.sides, s.ends)
		}
	}
}

func (t *tcpPairs) sweep() {
	if time.Since(t.swept) < tcpLinger {
		return
	}
	t.swept = time.Now()
	for _, s := range t.sides {
		if s.done && t.swept.Sub(s.used) > tcpLinger {
			t.forget(s)
		}
	}
}
