package udp

import (
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternwick.org/wick/internal/network"
)

// portable is a Socket made of the standard library: one call per datagram.
type portable struct {
	conn  network.UDPConn
	alarm *time.Timer
	out   [MaxDatagram]byte
}

func newPortable(conn network.UDPConn) Socket {
	return &portable{conn: conn, alarm: time.NewTimer(math.MaxInt64)}
}

func (s *portable) Buffer() []byte         { return s.out[:] }
func (s *portable) Flush()                 {}
func (s *portable) WakeIn(d time.Duration) { s.alarm.Reset(max(d, time.Microsecond)) } // virtual time must move on
func (s *portable) Addr() netip.AddrPort   { return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }
func (s *portable) Close() error           { return s.conn.Close() }

func (s *portable) Send(to netip.AddrPort, datagram []byte) {
	_, _ = s.conn.WriteToUDPAddrPort(datagram, to)
}

func (s *portable) Run(turn func([]Datagram, bool)) {
	var turning sync.Mutex
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		in, batch := make([]byte, MaxDatagram), make([]Datagram, 1)
		for {
			n, from, err := s.conn.ReadFromUDPAddrPort(in)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil { // Windows reports ICMP errors and oversized datagrams here
				batch[0] = Datagram{From: unmap(from), Data: in[:n]}
				turning.Lock()
				turn(batch, false)
				turning.Unlock()
			}
		}
	}()
	for {
		select {
		case <-closed:
			return
		case <-s.alarm.C:
			turning.Lock()
			turn(nil, true)
			turning.Unlock()
		}
	}
}
