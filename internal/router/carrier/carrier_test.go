package carrier

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/network"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type arrival struct {
	from tunnel.Way
	data []byte
}

// end is a Set that listens on loopback, and has one friend.
type end struct {
	*Set
	t        *testing.T
	way      tunnel.Way // to it
	arrivals chan arrival
}

func newEnd(t *testing.T) *end {
	e := &end{t: t, arrivals: make(chan arrival, 1000)}
	e.Set = New(network.Machine, func(from tunnel.Way, datagrams [][]byte) {
		for _, datagram := range datagrams {
			e.arrivals <- arrival{from, slices.Clone(datagram)}
		}
	})
	t.Cleanup(e.Close)
	e.Bind(netip.MustParseAddr("127.0.0.1"))
	check(t, e.Listen(0))
	e.way = tunnel.Way{Address: e.listener.Addr().(*net.TCPAddr).AddrPort(), Carrier: tunnel.Dialled}
	e.SetFriend(1, [32]byte{9})
	e.SetFriend(0, [32]byte{1})
	return e
}

func (e *end) expect(data []byte) tunnel.Way {
	e.t.Helper()
	select {
	case got := <-e.arrivals:
		if !bytes.Equal(got.data, data) {
			e.t.Fatalf("got %d bytes, and not the %d that were sent", len(got.data), len(data))
		}
		return got.from
	case <-time.After(20 * time.Second):
		e.t.Fatal("nothing came")
		return tunnel.Way{}
	}
}

var hello = bytes.Repeat([]byte{1}, 64)

func TestDatagramsPassBothWaysWhole(t *testing.T) {
	a, b := newEnd(t), newEnd(t)
	source := rand.NewChaCha8([32]byte{})
	var datagrams [][]byte
	for size := tunnel.MaxDatagram; size > 0; size -= 7 {
		datagram := make([]byte, size)
		_, _ = source.Read(datagram)
		datagrams = append(datagrams, datagram)
		a.Send(0, b.way, datagram)
	}
	for _, datagram := range datagrams {
		b.Send(0, b.expect(datagram), datagram)
	}
	for _, datagram := range datagrams {
		if from := a.expect(datagram); from != b.way {
			t.Fatalf("it came from %v", from)
		}
	}
}

// opening returns what a friend first sends on a connection.
func opening(t *testing.T) []byte {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	newEnd(t).Send(0, tunnel.Way{Address: listener.Addr().(*net.TCPAddr).AddrPort(), Carrier: tunnel.Dialled}, hello)
	conn, err := listener.Accept()
	check(t, err)
	defer conn.Close()
	data := make([]byte, 4096)
	n, err := conn.Read(data)
	check(t, err)
	return data[:n]
}

func TestNoBitOrLengthIsFixed(t *testing.T) {
	const tries = 64
	lengths := map[int]bool{}
	var ones, zeros [saltSize + headSize + lengthSize + 64 + tagSize]byte
	for range tries {
		data := opening(t)
		lengths[len(data)] = true
		for i := range ones {
			ones[i] |= data[i]
			zeros[i] |= ^data[i]
		}
	}
	for i := range ones {
		if ones[i]&zeros[i] != 0xff {
			t.Errorf("byte %d has a fixed bit", i)
		}
	}
	if len(lengths) < tries/2 {
		t.Errorf("only %d lengths", len(lengths))
	}
}

func TestAStrangerGetsNeitherAByteNorAnEarlyClose(t *testing.T) {
	long.Test(t)
	b, recorded := newEnd(t), opening(t)
	damaged := slices.Clone(recorded)
	damaged[len(damaged)-1]++
	for name, words := range map[string][]byte{
		"nothing": nil, "a web request": []byte("GET / HTTP/1.0\r\n\r\n"), "a megabyte": make([]byte, 1<<20),
		"a recording": recorded, "a damaged recording": damaged, "a recording and more": append(slices.Clone(recorded), make([]byte, 1<<20)...),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn, err := net.Dial("tcp", b.way.Address.String())
			check(t, err)
			defer conn.Close()
			_, err = conn.Write(words)
			check(t, err)
			check(t, conn.SetReadDeadline(time.Now().Add(quietAfter+time.Second)))
			if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("read %d bytes: %v", n, err)
			}
		})
	}
}

func TestACrowdOfStrangersNeitherBlocksNorEndsAFriendsConnection(t *testing.T) {
	a, b := newEnd(t), newEnd(t)
	crowd := func(meanwhile func()) (first net.Conn) {
		for i := range 2 * maxStrangers {
			conn, err := net.Dial("tcp", b.way.Address.String())
			check(t, err)
			t.Cleanup(func() { conn.Close() })
			if i == 0 {
				first = conn
			}
			meanwhile()
		}
		return first
	}
	crowd(func() {})
	a.Send(0, b.way, hello)
	from := b.expect(hello)
	b.Send(0, from, hello)
	a.expect(hello)
	speak := func() { // as a tunnel does, or quietAfter would end the connection on a slow machine
		a.Send(0, b.way, hello)
		if now := b.expect(hello); now != from {
			t.Fatalf("the friend had to call again, from %v", now)
		}
		b.Send(0, from, hello)
		a.expect(hello)
	}
	if _, err := crowd(speak).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the oldest stranger: %v", err)
	}
	b.Send(0, from, hello)
	a.expect(hello)
}

func TestASparePortIsReplaced(t *testing.T) {
	a := newEnd(t)
	friend, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer friend.Close()
	way := tunnel.Way{Address: friend.LocalAddr().(*net.UDPAddr).AddrPort(), Carrier: tunnel.SparePort}
	first, second := a.OpenSpare(0), a.OpenSpare(0)
	a.Send(0, way, hello)
	_, from, err := friend.ReadFromUDPAddrPort(make([]byte, 100))
	check(t, err)
	_, err = friend.WriteToUDPAddrPort(hello, from)
	check(t, err)
	if back := a.expect(hello); back != way || from.Port() != second || first == second {
		t.Errorf("ports %d and %d; sent from %v, answered from %v", first, second, from, back)
	}
}

func FuzzFriendsRecords(f *testing.F) {
	f.Add(append(appendDatagram(nil, hello), 0, 0, 0))
	f.Fuzz(func(t *testing.T, content []byte) {
		datagrams, _ := split(content, nil)
		var again []byte
		for _, datagram := range datagrams {
			again = appendDatagram(again, datagram)
		}
		if !bytes.HasPrefix(content, again) {
			t.Error("the datagrams are not what the record holds")
		}
	})
}
