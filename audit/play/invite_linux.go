package play

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/audit/record"
)

// raceTime is how long guests go on trying after one of them has joined.
const raceTime = 8 * time.Second

func (r *router) invite(ctx context.Context) (err error) {
	made := record.Invitation{Begin: r.clock.now(), Router: r.id, Lasts: 24 * time.Hour}
	r.invitation, err = r.wick(ctx, "invite", "guest", "--days", "1", "--at", r.forward())
	made.End = r.clock.now()
	r.record.Add(record.Entry{Invitation: &made})
	return err
}

func (r *router) withdraw(ctx context.Context) error {
	begin := r.clock.now()
	_, err := r.wick(ctx, "friend", "remove", "guest")
	r.record.Add(record.Entry{Invitation: &record.Invitation{Begin: begin, End: r.clock.now(), Router: r.id, Withdrawn: true}})
	return err
}

// beJoined has some new routers try the invitation at once. They are no part of the plan's mesh, and end with their try.
func (r *router) beJoined(ctx context.Context, count int) error {
	r.hosting.Lock()
	defer r.hosting.Unlock()
	var work sync.WaitGroup
	defer work.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var heard, joined atomic.Int64
	if err := errors.Join(r.tapUDP(ctx, &work, &heard), r.tapTCP(ctx, &work, &heard)); err != nil {
		return err
	}
	var guests []*router
	for range count {
		guest, err := r.startGuest(ctx, &work)
		if err != nil {
			return err
		}
		guests = append(guests, guest)
	}
	begin := r.clock.now()
	trying, giveUp := context.WithTimeout(ctx, calm)
	defer giveUp()
	var tries sync.WaitGroup
	for _, guest := range guests {
		tries.Go(func() {
			if _, err := guest.wick(trying, "join", r.invitation); err == nil {
				joined.Add(1)
				time.AfterFunc(raceTime, giveUp)
			}
		})
	}
	tries.Wait()
	r.record.Add(record.Entry{Joining: &record.Joining{Begin: begin, End: r.clock.now(), Router: r.id, Guests: count, Joined: int(joined.Load()), Heard: int(heard.Load())}})
	return nil
}

// startGuest runs a router without friends until ctx ends.
func (m *machine) startGuest(ctx context.Context, work *sync.WaitGroup) (*router, error) {
	guest := m.newRouter(m.plan.Routers + int(m.guests.Add(1)))
	if _, err := guest.wick(ctx, "init", "--network", "audit", "--listen", m.private(tunnelPorts+guest.id).String(), "--proxy", guest.proxy()); err != nil {
		return nil, err
	}
	command := guest.command(ctx, nil, "run")
	if err := command.Start(); err != nil {
		return nil, err
	}
	work.Go(func() { _ = command.Wait() }) // it is killed
	for limit := m.clock.now() + startLimit; sleep(ctx, pollGap) && m.clock.now() < limit; {
		if _, err := os.Stat(filepath.Join(guest.dir, "run", "control.sock")); err == nil {
			return guest, nil
		}
	}
	return nil, fmt.Errorf("guest %d does not start", guest.id)
}

// tapUDP leads from the address in the invitation to the router, and counts the bytes that come back.
func (r *router) tapUDP(ctx context.Context, work *sync.WaitGroup, heard *atomic.Int64) error {
	front, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(r.forward())))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { front.Close() })
	work.Go(func() {
		backs := map[netip.AddrPort]*net.UDPConn{}
		eachDatagram(front, func(data []byte, guest netip.AddrPort) {
			if backs[guest] == nil {
				back, err := net.ListenUDP("udp", &net.UDPAddr{IP: r.tunnels().Addr().AsSlice()})
				if err != nil {
					return
				}
				backs[guest] = back
				context.AfterFunc(ctx, func() { back.Close() })
				go eachDatagram(back, func(data []byte, _ netip.AddrPort) {
					heard.Add(int64(len(data)))
					_, _ = front.WriteToUDPAddrPort(data, guest) // links lose datagrams
				})
			}
			_, _ = backs[guest].WriteToUDPAddrPort(data, r.tunnels())
		})
	})
	return nil
}

func eachDatagram(socket *net.UDPConn, take func([]byte, netip.AddrPort)) {
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		take(buffer[:n], from)
	}
}

// tapTCP does the same for connections.
func (r *router) tapTCP(ctx context.Context, work *sync.WaitGroup, heard *atomic.Int64) error {
	listener, err := net.Listen("tcp", r.forward())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	pass := func(front net.Conn) {
		defer front.Close()
		back, err := net.Dial("tcp", r.tunnels().String())
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(back, front) // the guest sees a failure
			back.Close()
		}()
		_, _ = io.Copy(front, readerFunc(func(p []byte) (int, error) {
			n, err := back.Read(p)
			heard.Add(int64(n))
			return n, err
		}))
	}
	work.Go(func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			go pass(front)
		}
	})
	return nil
}
