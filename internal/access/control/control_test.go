package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/network"
)

// fake is a router with one port, which echoes.
type fake struct {
	Router
	t      *testing.T
	asked  chan struct{}
	gaveUp chan struct{}
}

func (fake) Status(context.Context) (Status, error) { return Status{Routes: 7}, nil }

func (f fake) WaitSaved(ctx context.Context, block string) error {
	if block == "old" {
		return fmt.Errorf("old: %w", ErrSuperseded)
	}
	close(f.asked)
	<-ctx.Done()
	close(f.gaveUp)
	return ctx.Err()
}

func (fake) Claims(_ context.Context, blocks []claim.Address) ([]claim.Claim, error) {
	claims := make([]claim.Claim, len(blocks))
	for i := range blocks {
		copy(claims[i][:], blocks[i][:])
	}
	return claims, nil
}

func (f fake) Dial(_ context.Context, _, host string, _ uint16) (Stream, error) {
	near, far := connPair(f.t)
	go func() {
		if _, err := io.Copy(far, far); err != nil || host == "breaks" {
			far.Abort()
		}
		far.Close()
	}()
	return near, nil
}

func connPair(t *testing.T) (near, far *Conn) {
	dir := t.TempDir()
	listener, err := ListenSocket(network.Machine, dir)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	a, err := dialSocket(t.Context(), network.Machine, dir)
	if err != nil {
		t.Fatal(err)
	}
	b, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return newConn(a, bufio.NewReader(a)), newConn(b, bufio.NewReader(b))
}

func serve(t *testing.T, dir string) (Client, fake) {
	socket, err := ListenSocket(network.Machine, dir)
	if err != nil {
		t.Fatal(err)
	}
	router, stopped := fake{t: t, asked: make(chan struct{}), gaveUp: make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(stopped)
		Serve(t.Context(), socket, router)
	}()
	t.Cleanup(func() { <-stopped })
	return NewClient(dir), router
}

func TestSocketIsPrivateAtAnyDepth(t *testing.T) {
	for _, depth := range []int{0, 100} {
		dir := filepath.Join(t.TempDir(), strings.Repeat("deep/", depth))
		if err := os.MkdirAll(filepath.Join(dir, socketFolder), 0o755); err != nil {
			t.Fatal(err)
		}
		if _, err := NewClient(dir).Status(t.Context()); !errors.Is(err, ErrNotRunning) {
			t.Errorf("before the start: %v", err)
		}
		client, _ := serve(t, dir)
		if status, err := client.Status(t.Context()); err != nil || status.Routes != 7 {
			t.Errorf("got %+v, %v", status, err)
		}
		if info, _ := os.Stat(filepath.Join(dir, socketFolder)); info.Mode().Perm() != 0o700 && runtime.GOOS != "windows" {
			t.Errorf("the socket's folder has mode %v", info.Mode())
		}
	}
}

// expiring is a context whose end counts as a deadline that has passed.
type expiring struct{ context.Context }

func (e expiring) Err() error {
	if e.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func TestErrorsAndCancellationCross(t *testing.T) {
	client, router := serve(t, t.TempDir())
	if err := client.WaitSaved(t.Context(), "old"); !errors.Is(err, ErrSuperseded) {
		t.Errorf("got %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		<-router.asked // a router that never hears the request has nothing to give up
		time.AfterFunc(300*time.Millisecond, cancel)
	}()
	if err := client.WaitSaved(expiring{ctx}, "new"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	<-router.gaveUp
}

func TestClaimsComeInOrderAcrossBatches(t *testing.T) {
	client, _ := serve(t, t.TempDir())
	blocks := make([]claim.Address, 3*claimsBatch+1)
	for i := range blocks {
		blocks[i] = claim.Address{byte(i), byte(i >> 8)}
	}
	claims, err := client.Claims(t.Context(), blocks)
	if err != nil || len(claims) != len(blocks) {
		t.Fatalf("got %d claims, %v", len(claims), err)
	}
	for i := range blocks {
		if !bytes.HasPrefix(claims[i][:], blocks[i][:]) {
			t.Fatalf("claim %d is another block's", i)
		}
	}
}

func TestStreamTellsAnEndFromABreak(t *testing.T) {
	client, _ := serve(t, t.TempDir())
	sent := bytes.Repeat([]byte("0123456789"), 50_000)
	for host, want := range map[string]error{"works": nil, "breaks": ErrReset} {
		stream, err := client.Dial(t.Context(), "tcp", host, 7)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			_, _ = stream.Write(sent)
			_ = stream.CloseWrite()
		}()
		if got, err := io.ReadAll(stream); !errors.Is(err, want) || want == nil && !bytes.Equal(got, sent) {
			t.Errorf("%s: got %d bytes and %v, want %v", host, len(got), err, want)
		}
		stream.Close()
	}
}

func TestConnIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (a, b net.Conn, stop func(), err error) {
		near, far := connPair(t)
		return near, far, func() { near.Abort(); far.Abort() }, nil
	})
}

func TestDatagramsSurviveTimeouts(t *testing.T) {
	near, far := connPair(t)
	defer near.Abort()
	defer far.Abort()
	out, in := Datagrams(near), Datagrams(far)
	_ = out.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	for err := error(nil); err == nil; {
		_, err = out.Write(make([]byte, 50_001))
	}
	_ = out.SetWriteDeadline(time.Time{})
	go func() { _, _ = out.Write([]byte("last")) }()
	for got := make([]byte, MaxDatagram); ; {
		n, err := in.Read(got)
		if string(got[:n]) == "last" {
			return
		}
		if n != 50_001 || err != nil {
			t.Fatalf("got %d bytes, %v", n, err)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add([]byte(`{"version":1,"op":"claims","blocks":["AAAA",""]}` + "\n"))
	f.Add([]byte(`{"version":2,"op":"status"}` + "\n"))
	f.Add([]byte(`{"version":1,"op":"dial","network":"tcp","name":"a.wick","port":80}` + "\n\x00\x02hi\x00\x00"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		conn := newConn(nil, bufio.NewReaderSize(bytes.NewReader(sent), maxRequest))
		req, err := readRequest(conn.in)
		if err == nil && (req.Version != Version || len(unpackBlocks(req.Blocks)) != len(req.Blocks)) {
			t.Fatalf("accepted %+v", req)
		}
		if _, err := io.ReadAll(conn); err == nil && !bytes.Contains(sent, []byte{0, 0}) {
			t.Fatal("a stream ended without its end mark")
		}
	})
}

func FuzzDatagrams(f *testing.F) {
	f.Add([]byte("\x00\x02hi\x00\x00\xff\xffcut"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		conn := &datagramConn{in: bufio.NewReaderSize(bytes.NewReader(sent), 2+MaxDatagram)}
		var framed []byte
		datagram := make([]byte, MaxDatagram)
		for n, err := conn.Read(datagram); err == nil; n, err = conn.Read(datagram) {
			framed = append(binary.BigEndian.AppendUint16(framed, uint16(n)), datagram[:n]...)
		}
		if !bytes.HasPrefix(sent, framed) {
			t.Errorf("read %q", framed)
		}
	})
}
