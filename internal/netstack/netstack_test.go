package netstack

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"
)

var service = netip.MustParseAddrPort("[fd77::1]:80")

type watchedCarrier struct {
	net.Conn
	closed chan struct{}
}

func (w watchedCarrier) Close() error {
	defer close(w.closed)
	return w.Conn.Close()
}

func connect(t *testing.T, near, far net.Conn) (client, server *Conn) {
	t.Helper()
	accepted := make(chan *Conn)
	go func() {
		conn, _ := Accept(t.Context(), far)
		accepted <- conn
	}()
	client, err := Dial(t.Context(), near, service)
	if server = <-accepted; err != nil || server == nil {
		t.Fatalf("dial: %v, accepted: %v", err, server)
	}
	return client, server
}

func TestBytesArriveAndCarriersClose(t *testing.T) {
	for _, size := range []int{0, 50 << 10, 40 << 20} {
		a, b := net.Pipe()
		near, far := watchedCarrier{a, make(chan struct{})}, watchedCarrier{b, make(chan struct{})}
		client, server := connect(t, near, far)
		document := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(document)
		go func() {
			_, _ = io.Copy(io.Discard, server)
			_, _ = server.Write(document)
			_ = server.Close()
		}()
		_, _ = client.Write([]byte("GET"))
		_ = client.CloseWrite()
		if size == 50<<10 {
			time.Sleep(3 * settle) // the carrier ends while the document waits to be read
		}
		if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, document) {
			t.Fatalf("read %d of %d bytes: %v", len(got), size, err)
		}
		_ = client.Close()
		<-near.closed
		<-far.closed
	}
}

func TestBrokenCarrierIsAnErrorNotAnEnd(t *testing.T) {
	near, far := net.Pipe()
	client, server := connect(t, near, far)
	defer server.Close()
	defer client.Close()
	_ = far.Close()
	if _, err := io.ReadAll(client); err == nil {
		t.Fatal("a cut connection looked complete")
	}
}

func TestDialFailsWithTheCarrier(t *testing.T) {
	near, far := net.Pipe()
	_ = far.Close()
	if _, err := Dial(t.Context(), near, service); !errors.Is(err, ErrCarrierEnded) {
		t.Fatalf("got %v", err)
	}
}
