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
