package memnet

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/stream/relay"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connected(t *testing.T, caller, called network.Network) (near, far net.Conn) {
	listener, err := called.Listen(t.Context(), net.ListenConfig{}, "tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	near, err = caller.Dial(t.Context(), net.Dialer{}, "tcp", listener.Addr().String())
	check(t, err)
	far, err = listener.Accept()
	check(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestAConnIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		p := New(0).Process()
		near, far := connected(t, p, p)
		return near, far, p.Kill, nil
	})
}

func TestConnectionsEndAsRealOnesDo(t *testing.T) {
	for name, end := range map[string]func(near, far net.Conn){
		"closed":      func(_, far net.Conn) { far.Close() },
		"half closed": func(_, far net.Conn) { _ = relay.CloseWrite(far) },
		"reset":       func(_, far net.Conn) { relay.Break(far) },
		"closed with bytes unread": func(near, far net.Conn) {
			_, _ = io.WriteString(near, "ab")
			_, _ = far.Read(make([]byte, 1))
			far.Close()
		},
	} {
		play := func(sockets network.Network) string {
			near, far := connected(t, sockets, sockets)
			_, _ = io.WriteString(far, "last words")
			end(near, far)
			got, err := io.ReadAll(near)
			return fmt.Sprintf("%q, reset %v", got, errors.Is(err, syscall.ECONNRESET))
		}
		if twin, system := play(New(0).Process()), play(network.Machine); twin != system {
			t.Errorf("%s: in memory %s, but really %s", name, twin, system)
		}
	}
}

func TestAKilledProcessResetsItsConnectionsAndFreesItsPorts(t *testing.T) {
	m := New(0)
	a, b := m.Process(), m.Process()
	near, _ := connected(t, a, b)
	_, err := b.ListenUDP(":7")
	check(t, err)
	if _, err := a.ListenUDP("127.0.0.1:7"); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a port that is taken gave %v", err)
	}
	b.Kill()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) || b.Sockets() != 0 {
		t.Errorf("it has %d sockets, and its peer read %v", b.Sockets(), err)
	}
	_, err = a.ListenUDP("127.0.0.1:7")
	check(t, err)
}

func TestDatagramsComeLateAndInOrderUnlessCutOff(t *testing.T) {
	InVirtualTime(t, func(t *testing.T) {
		const delay = 20 * time.Millisecond
		m, to := New(delay), netip.MustParseAddrPort("127.0.0.2:7")
		sender := m.Process()
		in, err := m.Process().ListenUDP(to.String())
		check(t, err)
		out, err := sender.ListenUDP(":0")
		check(t, err)
		began := time.Now()
		for _, text := range []string{"a", "b", "lost", "c"} {
			sender.CutOff(text == "lost")
			_, err = out.WriteToUDPAddrPort([]byte(text), to)
			check(t, err)
		}
		check(t, in.SetDeadline(began.Add(time.Minute)))
		var got strings.Builder
		for buffer := make([]byte, 9); err == nil; {
			var n int
			n, err = in.Read(buffer)
			if got.Write(buffer[:n]); n > 0 && time.Since(began) != delay {
				t.Errorf("%q took %v", buffer[:n], time.Since(began))
			}
		}
		if got.String() != "abc" {
			t.Errorf("got %q", got.String())
		}
	})
}
