package play

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/audit/plan"
)

const wireQueue = 1024

// A wire is one router's end of a link. The router takes it for its friend,
// and it passes datagrams to and from the wire at the friend's end.
type wire struct {
	plan.Link
	socket      *net.UDPConn
	address     netip.AddrPort
	router, far netip.AddrPort
	plugged     *atomic.Bool  // the router's switch for all its wires
	sent        *atomic.Int64 // the router's count of bytes
	cuts        atomic.Int32  // of what the router sends
	lastSent    atomic.Int64  // when the router last sent anything, by sinceBoot
}

type datagram struct {
	due  time.Time
	data []byte
}

func (m *machine) openWires(ctx context.Context) error {
	for i, link := range m.plan.Links {
		end := func(pair, side int) netip.AddrPort {
			return m.public(m.machineOf(link.Ends[side]), wirePorts+2*pair+side)
		}
		for side, id := range link.Ends {
			if m.machineOf(id) != m.Index {
				continue
			}
			socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(end(i, side)))
			if err != nil {
				return err
			}
			_ = socket.SetReadBuffer(4 << 20) // a smaller one only loses more
			context.AfterFunc(ctx, func() { socket.Close() })
			r := m.routers[id/len(m.Hosts)]
			w := &wire{Link: link, socket: socket, address: end(i, side), router: r.tunnels(), far: end(i, 1-side), plugged: &r.plugged, sent: &r.sent}
			m.wires[[2]int{id, link.Ends[1-side]}] = w
			go w.run()
			if link.TCPOnly {
				if err := w.passTCP(ctx, end(len(m.plan.Links)+i, side), end(len(m.plan.Links)+i, 1-side)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (w *wire) run() {
	delayed := make(chan datagram, wireQueue)
	defer close(delayed)
	go func() {
		for d := range delayed {
			time.Sleep(time.Until(d.due))
			_, _ = w.socket.WriteToUDPAddrPort(d.data, w.far) // links lose datagrams
		}
	}()
	path, buffer := line{Link: w.Link}, make([]byte, 1<<16)
	for {
		n, from, err := w.socket.ReadFromUDPAddrPort(buffer)
		switch {
		case err != nil:
			return
		case !w.plugged.Load() || w.TCPOnly:
		case from == w.far:
			_, _ = w.socket.WriteToUDPAddrPort(buffer[:n], w.router)
		case from == w.router && w.cuts.Load() == 0 && rand.Float64() >= w.Loss && len(delayed) < wireQueue:
			if due, fits := path.carry(time.Now(), n); fits {
				w.sent.Add(int64(n))
				w.lastSent.Store(int64(sinceBoot()))
				delayed <- datagram{due, bytes.Clone(buffer[:n])}
			}
		}
	}
}
