// Package memnet is a machine's network in memory. Nothing in it blocks in the kernel,
// so whole routers, their commands and their members' programs can run under testing/synctest.
package memnet

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/stream/sockets"
)

// firstFreePort is where the ports for address ":0" begin.
const firstFreePort = 32768

// A Machine has one space of addresses, in which every IP address is its own.
type Machine struct {
	mu        sync.Mutex // guards the machine, and all its processes and sockets
	delay     time.Duration
	lastPort  uint16
	listeners map[netip.AddrPort]*listener
	sockets   map[netip.AddrPort]*packetConn
}

// New returns a machine on which each datagram takes delay to arrive. TCP takes no time, as between programs on one computer.
func New(delay time.Duration) *Machine {
	return &Machine{delay: delay, lastPort: firstFreePort, listeners: map[netip.AddrPort]*listener{}, sockets: map[netip.AddrPort]*packetConn{}}
}

// A Process is a network.Network whose sockets can fail together.
type Process struct {
	machine *Machine
	open    map[socket]int // each with its number
	opened  int
	killed  bool
	cutOff  bool
}

// A socket can be taken from its process. That runs under the lock.
type socket interface{ destroy() }

// Process returns a new process.
func (m *Machine) Process() *Process { return &Process{machine: m, open: map[socket]int{}} }

// Kill resets all of the process's connections, and lets it open no more.
func (p *Process) Kill() {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	p.killed = true
	// The map's own order would follow addresses, which no seed decides.
	for _, s := range slices.SortedFunc(maps.Keys(p.open), func(a, b socket) int { return p.open[a] - p.open[b] }) {
		s.destroy()
	}
}

// CutOff says whether the process's datagrams are lost both ways, and new connections to or from it go unanswered unless they stay within 127.0.0.1.
func (p *Process) CutOff(cut bool) {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	p.cutOff = cut
}

// Sockets counts those that are open.
func (p *Process) Sockets() int {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	return len(p.open)
}

// Listener implements network.Network.
func (p *Process) Listener(kind string, at netip.AddrPort) (sockets.Socket, network.Presence) {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	if kind == "udp" {
		return listenerAt(p.machine.sockets, at)
	}
	return listenerAt(p.machine.listeners, at)
}

func listenerAt[S any](taken map[netip.AddrPort]*S, at netip.AddrPort) (sockets.Socket, network.Presence) {
	if find(taken, at) == nil {
		return sockets.Socket{}, network.Absent
	} else if taken[at] == nil {
		return sockets.Socket{Bound: netip.IPv4Unspecified()}, network.Present
	}
	return sockets.Socket{Bound: at.Addr()}, network.Present
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

func parse(address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if named, ok := map[string]string{"": "0.0.0.0", "::": "0.0.0.0", "localhost": "127.0.0.1"}[host]; ok {
		host = named
	}
	return netip.ParseAddrPort(net.JoinHostPort(host, port))
}

// bind finds the address for a new socket among those of one kind.
func bind[S any](p *Process, taken map[netip.AddrPort]*S, address string) (netip.AddrPort, error) {
	at, err := parse(address)
	switch {
	case err != nil:
		return at, err
	case p.killed:
		return at, net.ErrClosed
	case at.Port() == 0:
		return p.machine.freePort(at.Addr()), nil
	}
	for other := range taken {
		if other.Port() == at.Port() && (other == at || other.Addr().IsUnspecified() || at.Addr().IsUnspecified()) {
			return at, failure("listen", syscall.EADDRINUSE)
		}
	}
	return at, nil
}

// freePort takes the ports in turn. A test that uses them all up fails.
func (m *Machine) freePort(ip netip.Addr) netip.AddrPort {
	m.lastPort++
	if m.lastPort == 0 {
		panic(fmt.Sprintf("memnet: over %d sockets", 1<<16-firstFreePort))
	}
	return netip.AddrPortFrom(ip, m.lastPort)
}

// find returns the socket that takes what is sent to an address, or nil.
func find[S any](taken map[netip.AddrPort]*S, to netip.AddrPort) *S {
	if s := taken[to]; s != nil {
		return s
	}
	return taken[netip.AddrPortFrom(netip.IPv4Unspecified(), to.Port())]
}

// failure has the form of package net's errors.
func failure(op string, cause error) error {
	if errno, ok := cause.(syscall.Errno); ok { //nolint:errorlint // it is never wrapped yet
		cause = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "memory", Err: cause}
}
