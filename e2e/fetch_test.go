package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func TestFetchAcrossTheMesh(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, legs := range []string{"0", "1", "2"} {
		t.Run(legs+" legs", func(t *testing.T) {
			w, owner, reader := newRing(t, 10)
			s := w.publish(owner, "--legs", legs)
			for _, r := range w.mesh {
				w.fetch(r, s)
			}
			w.run(reader, "ping", "-c", "1", s.host)
		})
	}
}

func TestTwoRouters(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	w.fetch(reader, s)
	w.fetch(owner, s)

	w.run(reader, "nickname", "add", "books", s.host)
	for _, scheme := range []string{"socks5h", "http"} {
		for _, host := range []string{strings.ToUpper(s.host), "www." + s.host + ".", "books.wick"} {
			if got, err := reader.Get(w.ctx, scheme, "http://"+host+"/"); err != nil || !bytes.Equal(got, s.document) {
				t.Errorf("%s through %s: got %d bytes, %v", host, scheme, len(got), err)
			}
		}
	}
	for _, r := range w.mesh {
		if log := r.Log(); strings.Contains(log, s.host[:20]) || strings.Contains(log, "library") {
			t.Errorf("the log of %s names the block:\n%s", r.Name, log)
		}
	}
}

func TestOnlyPublishedPortsOfMeshNamesAnswer(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	s.visits.Store(0) // "wick serve" has looked for private pages
	_, localPort, _ := net.SplitHostPort(s.Listener.Addr().String())
	refused := func(host, want string) {
		t.Helper()
		if _, err := reader.Get(w.ctx, "http", "http://"+host+"/"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a page that says %q", host, err, want)
		}
		if _, err := reader.Get(w.ctx, "socks5h", "http://"+host+"/"); err == nil {
			t.Errorf("%s answered through SOCKS", host)
		}
	}
	refused(s.host+":"+localPort, "nothing is published")
	refused("127.0.0.1:"+localPort, "only .wick")
	refused("localhost:"+localPort, "only .wick")
	refused(s.host[1:]+".wick", "24 or 66 letters")
	w.run(owner, "unserve", "library", "80")
	refused(s.host, "nothing is published")
	if visits := s.visits.Load(); visits != 0 {
		t.Errorf("the site had %d visits", visits)
	}
}

func TestForwardCarriesAnyProtocol(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	// This server speaks first, and answers only after the client's half-close.
	w.run(owner, "serve", "library", "25", w.serveTCP(func(conn tcpConn) {
		_, _ = io.WriteString(conn, conn.RemoteAddr().String()+"\n")
		all, _ := io.ReadAll(conn)
		_, _ = conn.Write(all)
	}))
	conn := w.dial(w.forward(reader, s.host, "25"))
	var seenAs string
	_, err := fmt.Fscanln(conn, &seenAs)
	w.check(err)
	if runtime.GOOS == "linux" && !netip.MustParsePrefix("127.77.0.0/16").Contains(netip.MustParseAddrPort(seenAs).Addr()) {
		t.Errorf("the visitor came from %s", seenAs)
	}
	_, err = conn.Write(s.document)
	w.check(errors.Join(err, conn.CloseWrite()))
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, s.document) {
		t.Errorf("got %d bytes back, %v", len(got), err)
	}
}

func TestUDPService(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	echo, err := net.ListenPacket("udp", "127.0.0.1:0")
	w.check(err)
	defer echo.Close()
	go func() {
		datagram := make([]byte, control.MaxDatagram)
		for n, from, err := echo.ReadFrom(datagram); err == nil; n, from, err = echo.ReadFrom(datagram) {
			_, _ = echo.WriteTo(datagram[:n], from)
		}
	}()
	w.run(owner, "serve", "library", "7", echo.LocalAddr().String(), "--udp")

	stream, err := reader.Dial(w.ctx, "udp", s.host, 7)
	w.check(err)
	defer stream.Close()
	conns, forward := []net.Conn{control.Datagrams(stream)}, w.forward(reader, s.host, "7", "--udp")
	for range 2 {
		conn, err := net.Dial("udp", forward)
		w.check(err)
		defer conn.Close()
		w.check(conn.SetDeadline(time.Now().Add(repairPromise)))
		conns = append(conns, conn)
	}
	got := make([]byte, control.MaxDatagram)
	for _, size := range []int{1, 0, 1400, 9000} {
		for _, conn := range conns {
			_, err := conn.Write(s.document[:size])
			w.check(err)
			if n, err := conn.Read(got); err != nil || !bytes.Equal(got[:n], s.document[:size]) {
				t.Fatalf("sent %d bytes, got %d, %v", size, n, err)
			}
		}
	}
}

// A response without a length ends when its connection does, so only a reset
// tells the reader that it was cut off.
func TestBrokenDownloadNeverLooksComplete(t *testing.T) {
	long.Test(t)
	t.Parallel()
	type scene struct {
		w             *world
		owner, reader *localmesh.Router
		server        tcpConn
	}
	for name, fail := range map[string]func(scene){
		"the server resets":         func(s scene) { s.w.check(errors.Join(s.server.(*net.TCPConn).SetLinger(0), s.server.Close())) },
		"the owner's router stops":  func(s scene) { s.w.check(s.owner.Signal(syscall.SIGTERM)) },
		"the reader's router dies":  func(s scene) { s.reader.Kill() },
		"the reader's router stops": func(s scene) { s.w.check(s.reader.Signal(syscall.SIGTERM)) },
		"the owner's router dies and returns": func(s scene) {
			s.owner.Kill()
			s.w.check(s.owner.Start(s.w.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, owner, reader := newPair(t)
			s, servers := w.publish(owner), make(chan tcpConn, 1)
			w.run(owner, "serve", "library", "81", w.serveTCP(func(conn tcpConn) {
				_, _ = io.WriteString(conn, "half")
				servers <- conn
				<-w.ctx.Done()
			}))
			conn := w.dial(w.forward(reader, s.host, "81"))
			_, err := io.ReadFull(conn, make([]byte, len("half")))
			w.check(err)
			fail(scene{w, owner, reader, <-servers})
			if _, err := io.ReadAll(conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("the reader got %v instead of a reset", err)
			}
		})
	}
}

func TestDemo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	out, err := exec.CommandContext(t.Context(), wick(t), "demo").CombinedOutput()
	if err != nil || strings.Count(string(out), "fetched all") != 2 {
		t.Fatalf("%v\n%s", err, out)
	}
}
