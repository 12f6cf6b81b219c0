package udp

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/network"
)

var kinds = map[string]func(*net.UDPConn) Socket{"native": newSocket, "portable": func(conn *net.UDPConn) Socket { return newPortable(conn) }}

// end is a running socket whose turns arrive on channels.
type end struct {
	Socket
	datagrams chan Datagram
	rings     chan struct{}
}

func open(t testing.TB, kind func(*net.UDPConn) Socket, address string) *end {
	conn, err := ListenPlain(network.Machine, address)
	if err != nil {
		t.Skipf("this machine cannot listen on %s: %v", address, err)
	}
	e := &end{kind(conn.(*net.UDPConn)), make(chan Datagram, 1024), make(chan struct{}, 16)}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		e.Run(func(batch []Datagram, rang bool) {
			for _, d := range batch {
				e.datagrams <- Datagram{d.From, bytes.Clone(d.Data), d.Waited}
			}
			if rang {
				e.rings <- struct{}{}
			}
		})
	}()
	t.Cleanup(func() {
		e.Close()
		<-stopped
	})
	return e
}

func (e *end) queue(to netip.AddrPort, data []byte) {
	buffer := e.Buffer()
	e.Send(to, buffer[:copy(buffer, data)])
}

func next[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(10 * time.Second):
		t.Fatal("nothing arrived")
	}
	return value
}

// Runs are cut wherever the size or the destination changes, and any mistake
// there moves a boundary.
func TestDatagramsKeepTheirBounds(t *testing.T) {
	for senderName, senderKind := range kinds {
		for receiverName, receiverKind := range kinds {
			t.Run(senderName+" to "+receiverName, func(t *testing.T) {
				sender := open(t, senderKind, "127.0.0.1:0")
				receivers := []*end{open(t, receiverKind, "127.0.0.1:0"), open(t, receiverKind, "127.0.0.1:0")}
				source := rand.NewChaCha8([32]byte{1})
				random := rand.New(source)
				for range 40 {
					var sent [2][][]byte
					to, size := 0, 1472
					for range 1 + random.IntN(80) {
						if random.IntN(10) == 0 {
							to = 1 - to
						}
						if random.IntN(8) == 0 {
							size = []int{1, 32, 700, 1472}[random.IntN(4)]
						}
						data := make([]byte, size)
						_, _ = source.Read(data)
						sender.queue(receivers[to].Addr(), data)
						sent[to] = append(sent[to], data)
					}
					sender.Flush()
					for i, receiver := range receivers { // random bytes may all look patient, and give any size
						sender.queue(receiver.Addr(), []byte("wake"))
						sent[i] = append(sent[i], []byte("wake"))
					}
					sender.Flush()
					for i, receiver := range receivers {
						for _, want := range sent[i] {
							if got := next(t, receiver.datagrams); got.From != sender.Addr() || !bytes.Equal(got.Data, want) {
								t.Fatalf("got %d bytes from %v, want %d from %v", len(got.Data), got.From, len(want), sender.Addr())
							}
						}
					}
				}
			})
		}
	}
}

func TestWildcardTakesBothFamilies(t *testing.T) {
	for name, kind := range kinds {
		for _, loopback := range []string{"127.0.0.1:0", "[::1]:0"} {
			t.Run(name+" "+loopback, func(t *testing.T) {
				friend, wildcard := open(t, kind, loopback), open(t, kind, ":0")
				friend.queue(netip.AddrPortFrom(friend.Addr().Addr(), wildcard.Addr().Port()), []byte("hello"))
				friend.Flush()
				from := next(t, wildcard.datagrams).From
				if from != friend.Addr() {
					t.Fatalf("from %v, want %v", from, friend.Addr())
				}
				wildcard.queue(from, []byte("answer"))
				wildcard.Flush()
				if got := next(t, friend.datagrams); string(got.Data) != "answer" {
					t.Fatalf("got %q", got.Data)
				}
			})
		}
	}
}

func TestUnsendableDatagramsSpareTheRest(t *testing.T) {
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			sender, receiver := open(t, kind, "127.0.0.1:0"), open(t, kind, "127.0.0.1:0")
			otherFamily := netip.AddrPortFrom(netip.IPv6Loopback(), receiver.Addr().Port())
			sender.queue(otherFamily, []byte("lost"))
			sender.queue(otherFamily, []byte("lost"))
			sender.queue(receiver.Addr(), []byte("kept"))
			sender.Flush()
			if got := next(t, receiver.datagrams); string(got.Data) != "kept" {
				t.Fatalf("got %q", got.Data)
			}
		})
	}
}

func TestAlarmRingsAgainAndCanBeBroughtForward(t *testing.T) {
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			e := open(t, kind, "127.0.0.1:0")
			for _, wait := range []time.Duration{20 * time.Millisecond, 0, -time.Second, time.Millisecond} {
				begun := time.Now()
				e.WakeIn(time.Hour)
				e.WakeIn(wait)
				for next(t, e.rings); time.Since(begun) < wait; { // one early ring is harmless
					next(t, e.rings)
				}
			}
		})
	}
}
