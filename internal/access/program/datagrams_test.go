package program

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

func TestAVisitorByUDPOutlastsASilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visitor, stream := net.Pipe()
		socket, program := net.Pipe()
		defer visitor.Close()
		go joinDatagrams(stream, closesAsASocket{socket})
		time.Sleep(time.Hour)
		_, sent := control.Datagrams(visitor).Write([]byte("x"))
		if _, err := program.Read(make([]byte, 1)); sent != nil || err != nil {
			t.Error(sent, err)
		}
	})
}

type closesAsASocket struct{ net.Conn }

func (c closesAsASocket) Read(p []byte) (n int, err error) {
	if n, err = c.Conn.Read(p); err != nil {
		err = net.ErrClosed
	}
	return n, err
}

type refusesAsASocket struct{ closesAsASocket }

func (refusesAsASocket) Write([]byte) (int, error) { return 0, syscall.ECONNREFUSED }

func TestAVisitorByUDPOutlastsARestartButNotAProgramThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visitor, stream := net.Pipe()
		socket, _ := net.Pipe()
		defer visitor.Close()
		go joinDatagrams(stream, refusesAsASocket{closesAsASocket{socket}})
		var sent int
		for ; sent < 30; sent++ {
			if _, err := control.Datagrams(visitor).Write([]byte("x")); err != nil {
				break
			}
			time.Sleep(time.Second)
		}
		if sent < 4 || sent > 10 {
			t.Errorf("the visit has lasted %d s", sent)
		}
	})
}

// refusesAtTimes refuses the datagrams that begin with 1.
type refusesAtTimes struct{ closesAsASocket }

func (refusesAtTimes) Write(p []byte) (int, error) {
	if p[0] == 1 {
		return 0, syscall.ECONNREFUSED
	}
	return len(p), nil
}

func TestTheRestartsOfASilentProgramDoNotAddUp(t *testing.T) {
	// Another machine may report only one refusal a second.
	for tenths, lasts := range map[int]bool{70: true, 30: true, 11: false} {
		synctest.Test(t, func(t *testing.T) {
			visitor, stream := net.Pipe()
			socket, _ := net.Pipe()
			defer visitor.Close()
			go joinDatagrams(stream, refusesAtTimes{closesAsASocket{socket}})
			var err error
			for sent := 0; sent < 300 && err == nil; sent++ {
				datagram := []byte{0}
				if sent%tenths == 0 {
					datagram[0] = 1
				}
				_, err = control.Datagrams(visitor).Write(datagram)
				time.Sleep(time.Second / 10)
			}
			if lasts != (err == nil) {
				t.Errorf("with one of %d datagrams refused, the last gave %v", tenths, err)
			}
		})
	}
}
