package daemon

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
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

// slowBy gives a router a clock that is slow by so many seconds.
func slowBy(seconds *atomic.Int64) Options {
	return Options{Configure: func(c *node.Config) { c.Unix = func() int64 { return time.Now().Unix() - seconds.Load() } }}
}

// boardAndVisitor returns a router that only waits to be dialled, and a friend who has a tunnel to it.
func boardAndVisitor(t *testing.T, slow *atomic.Int64) (board, visitor *router) {
	board, visitor = start(t, newDir(t), slowBy(slow)), start(t, newDir(t), Options{})
	visitor.befriend(board, board.status().Listen)
	board.befriend(visitor)
	eventually(t, "the tunnel is up", func() bool { return board.status().Friends[0].Up })
	return board, visitor
}

func storedDates(t *testing.T, r *router) toldAddresses {
	told, err := loadJSON[[]toldAddresses](r.dir.Path(toldFile))
	check(t, err)
	return told[0]
}

func TestAFriendAtANewAddressGetsThroughToARouterWhoseClockWasSetRight(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		var slow atomic.Int64
		slow.Store(7 * 24 * 60 * 60)
		board, visitor := boardAndVisitor(t, &slow)
		visitor.stop()
		board.stop()
		told := storedDates(t, board)
		told.Addresses, told.Dates.Address = nil, netip.MustParseAddr("192.0.2.1")
		check(t, storeJSON(board.dir.Path(toldFile), []toldAddresses{told}))

		board, visitor = start(t, board.dir, Options{}), start(t, visitor.dir, Options{})
		check(t, visitor.change(func(s *home.State) { s.Friend("friend").Addresses = []string{board.status().Listen} }))
		if time.Sleep(70 * time.Second); !board.status().Friends[0].Up {
			t.Error("the friend is locked out")
		}
	})
}

func TestAStepOfTheClockIsStoredBeforeThePowerCanFail(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		var slow atomic.Int64
		slow.Store(3600)
		board, _ := boardAndVisitor(t, &slow)
		time.Sleep(time.Minute)
		before := storedDates(t, board).Dates.Lead
		slow.Store(0)
		time.Sleep(6 * time.Minute) // for new keys
		if step := before - storedDates(t, board).Dates.Lead; step < 3598 || step > 3602 {
			t.Errorf("the stored lead has fallen by %d s", step)
		}
	})
}
