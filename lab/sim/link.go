package sim

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

// socketBuffer is how many datagrams wait for a paused router.
const socketBuffer = 256

// link changes only while the mesh stands still, so both ends may read it.
type link struct {
	number  int
	ends    [2]*port
	working bool // both routers run, and packets pass both ways
	idealLink
}

// port is a router's end of a link.
type port struct {
	workload.End
	id     tunnel.PeerID
	router *Router
	link   *link
	far    *port
	passes bool // what this end sends
	line   shape.Line
	idealPort
}

func (s *Sim) connect() {
	s.links = make([]link, len(s.Workload.Links))
	for number, ends := range s.Workload.Ends() {
		r := s.routers[number]
		r.ports, r.uplinkKbit = make([]port, len(ends)), s.Workload.ConfiguredKbit(ends)
		r.knownKbit = s.Workload.KnownKbit(ends)
		uplink := shape.UplinkOf(s.Workload, ends)
		for i, end := range ends {
			p, l := &r.ports[i], &s.links[end.Link]
			*p = port{End: end, id: tunnel.PeerID(i), router: r, link: l, passes: true, line: shape.LineOf(s.Workload, s.Seed, end.Link, number, uplink)}
			p.chance = *rand.NewPCG(s.Seed, uint64(end.Link)<<32|uint64(number))
			if first := l.ends[0]; first == nil {
				l.number, l.ends[0] = end.Link, p
			} else {
				l.ends[1], p.far, first.far = p, first, p
			}
		}
	}
}

// update follows a change of the workload's state.
func (l *link) update(s *Sim) {
	working := true
	for _, p := range l.ends {
		p.passes = s.state.Passes(l.number, p.router.Number)
		p.line.Follow(s.state, p.router.Number, p.Friend)
		working = working && p.passes && s.state.Running(p.router.Number)
	}
	if working != l.working {
		l.working = working
		if s.Ideal {
			l.announce(s)
		}
	}
}

func (p *port) roundTrip() time.Duration { return delay(p.Out) + delay(p.In) }

// address is where a router finds the friend at this port.
func (p *port) address() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+p.id))
}

// datagram is a UDP packet on its way.
type datagram struct {
	to      *port
	arrived time.Duration // as a kernel stamps it, however late its router reads it
	size    int
	bytes   [tunnel.MaxDatagram]byte
}

var datagrams = sync.Pool{New: func() any { return new(datagram) }}

// wire carries a router's datagrams over the workload's links.
type wire struct {
	router *Router
	next   *datagram
}

func (w *wire) Buffer() []byte {
	if w.next == nil {
		w.next = datagrams.Get().(*datagram)
	}
	return w.next.bytes[:]
}

func (w *wire) Send(to netip.AddrPort, bytes []byte) {
	r := w.router
	p := &r.ports[to.Port()-1]
	if !p.passes {
		r.packets.Cut++
		return
	}
	switch arrival, fate := p.line.Send(r.now, len(bytes)); fate {
	case shape.Arrives:
		r.packets.Carried++
		r.packets.Bytes += int64(len(bytes))
		w.next.to, w.next.size, w.next.arrived = p.far, len(bytes), max(arrival, r.now+1)
		r.sim.engine.Post(r.Number, p.Friend, w.next.arrived, w.next)
		w.next = nil
	case shape.Lost:
		r.packets.Lost++
	case shape.Overflows:
		r.packets.Overflowed++
	case shape.TooLarge:
		r.packets.TooLarge++
	}
}

func (d *datagram) Happen(now time.Duration) {
	r := d.to.router
	if r.paused && len(r.backlog) < socketBuffer {
		r.backlog = append(r.backlog, d)
		return
	}
	if !r.enter(now) {
		datagrams.Put(d)
		return
	}
	if r.unread = append(r.unread, d); !tunnel.IsPatient(d.bytes[:d.size]) {
		r.readSocket()
		r.flush()
	}
}

// readSocket takes the datagrams that have come since the router last woke.
func (r *Router) readSocket() {
	for _, d := range r.unread {
		r.node.Tunnels().ReceiveAfter(r.now, r.now-d.arrived, d.to.address(), d.bytes[:d.size])
		datagrams.Put(d)
	}
	clear(r.unread)
	r.unread = r.unread[:0]
}
