package daemon

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
)

func TestARestartedRouterIgnoresARecordedHello(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		recorder, err := socketsOf(t).ListenUDP("127.0.0.1:0")
		check(t, err)
		defer recorder.Close()
		own, friend := start(t, newDir(t), Options{}), start(t, newDir(t), Options{})
		friend.befriend(own, recorder.LocalAddr().String())
		hello := make([]byte, tunnel.MaxDatagram)
		size, err := recorder.Read(hello)
		check(t, err)

		check(t, friend.change(func(s *home.State) { s.Friend("friend").Addresses = []string{own.status().Listen} }))
		own.befriend(friend)
		eventually(t, "the tunnel is up", func() bool { return own.status().Friends[0].Up })
		friend.stop()
		own.stop()

		own = start(t, own.dir, Options{})
		stranger, err := socketsOf(t).Dial(t.Context(), net.Dialer{}, "udp", own.status().Listen)
		check(t, err)
		defer stranger.Close()
		_, err = stranger.Write(hello[:size])
		check(t, err)
		check(t, stranger.SetReadDeadline(time.Now().Add(time.Second)))
		if _, err := stranger.Read(hello); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the recording drew an answer (%v)", err)
		}
	})
}

func TestARestartedRouterIgnoresAHelloFromWhileItWasOff(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		own, friend := start(t, newDir(t), Options{}), start(t, newDir(t), Options{})
		friend.befriend(own, own.status().Listen)
		own.befriend(friend)
		eventually(t, "the tunnel is up", func() bool { return own.status().Friends[0].Up })
		own.stop()

		recorder, err := socketsOf(t).ListenUDP("127.0.0.2:0")
		check(t, err)
		defer recorder.Close()
		check(t, friend.change(func(s *home.State) { s.Friend("friend").Addresses = []string{recorder.LocalAddr().String()} }))
		hello := make([]byte, tunnel.MaxDatagram)
		size, err := recorder.Read(hello)
		check(t, err)
		friend.stop()

		own = start(t, own.dir, Options{})
		_, err = recorder.WriteToUDPAddrPort(hello[:size], netip.MustParseAddrPort(own.status().Listen))
		check(t, err)
		check(t, recorder.SetReadDeadline(time.Now().Add(time.Second)))
		for err == nil {
			var from netip.AddrPort
			if _, from, err = recorder.ReadFromUDPAddrPort(hello); from.String() == own.status().Listen {
				t.Fatal("the recording drew an answer")
			}
		}
	})
}
