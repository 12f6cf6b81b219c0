// Package e2e tests wick as members use it, through the command line and the proxy. A test has real processes
// and sockets if it needs other programs or the kernel's behaviour, and otherwise runs in virtual time.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/harness/memnet"
	"lanternwick.org/wick/internal/harness/seeded"
)

const (
	// repairPromise is the longest outage that one failure may cause.
	repairPromise = 30 * time.Second
	// patience ends a test that is stuck.
	patience = 3 * time.Minute
)

var given = flag.String("wick", "", "the wick `program` to test, instead of building one")

func TestMain(m *testing.M) {
	// These tests wait much, for timers and for the disk. Two at a time come near Go's time limit.
	if runtime.NumCPU() < 4 {
		_ = flag.Set("test.parallel", "4") // which exists, and the command line may still set
	}
	program.SpareRoutes = "yes"
	m.Run()
	launch.RemoveWick()
}

// wick returns the path of the program under test.
func wick(t testing.TB) string {
	if *given != "" {
		return *given
	}
	path, err := launch.Wick()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// world is one test's mesh.
type world struct {
	testing.TB
	ctx  context.Context
	host localmesh.Host
	mesh localmesh.Mesh
	// addedDelay is added to that of each shaped link.
	addedDelay atomic.Int64
}

// tunnelDelay is how long a datagram takes in virtual time.
const tunnelDelay = 5 * time.Millisecond

// A bubble is a test whose worlds are in memory.
type bubble struct {
	*testing.T
	farther time.Duration // added to tunnelDelay
}

// inVirtualTime runs a test whose routers and commands are goroutines. It must open sockets only by way of its world.
func inVirtualTime(t *testing.T, test func(t testing.TB)) {
	memnet.InVirtualTime(t, func(t *testing.T) { test(bubble{T: t}) })
}

// inMemory returns the insides of a running router in virtual time.
func inMemory(r *localmesh.Router) *memhost.Process { return r.Process.(*memhost.Process) }

func hostFor(t testing.TB) localmesh.Host {
	switch test := t.(type) {
	case bubble:
		host := memhost.New(tunnelDelay + test.farther)
		t.Cleanup(host.Close)
		return host
	case *testing.T:
		if long.SkipHeavy() {
			t.Skip("real processes take long")
		} else if seeded.Searching() {
			t.Skip("real processes have no seed")
		}
		test.Parallel()
	}
	return localmesh.Real(wick(t))
}

func newWorld(t testing.TB, routers int, links [][2]int) *world {
	return newWorldOn(t, hostFor(t), routers, links) // a cold build must not use up the patience
}

func newWorldOn(t testing.TB, host localmesh.Host, routers int, links [][2]int) *world {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	w := &world{TB: t, ctx: ctx, host: host}
	mesh, err := localmesh.New(ctx, host, t.TempDir(), routers, links)
	w.check(err)
	w.mesh = mesh
	t.Cleanup(func() {
		if t.Failed() {
			w.logStatuses()
		}
		mesh.Kill()
		for _, r := range mesh {
			if t.Failed() {
				t.Logf("log of %s:\n%s", r.Name, r.Log())
			}
		}
	})
	w.check(mesh.AwaitFriends(ctx))
	return w
}

// logStatuses shows what the running routers think. Without a seed, a failure may never come again.
func (w *world) logStatuses() {
	w.Logf("the test ended at %s", time.Now().UTC().Format(time.RFC3339Nano))
	for _, r := range w.mesh {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		if status, err := r.Status(ctx); err == nil {
			text, _ := json.Marshal(status) // as which it has come
			w.Logf("status of %s: %s", r.Name, text)
		}
		cancel()
	}
}

// newRing makes a mesh that no two failures split, and returns two routers that are far apart.
func newRing(t testing.TB, routers int) (w *world, owner, reader *localmesh.Router) {
	w = newWorld(t, routers, localmesh.Ring(routers, 1, 2))
	return w, w.mesh[0], w.mesh[routers/2]
}

func newPair(t testing.TB) (w *world, owner, reader *localmesh.Router) {
	w = newWorld(t, 2, [][2]int{{0, 1}})
	return w, w.mesh[0], w.mesh[1]
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) run(r *localmesh.Router, args ...string) string {
	w.Helper()
	out, err := r.Wick(w.ctx, args...)
	w.check(err)
	return out
}

// A site is a member's web server with one document.
type site struct {
	*httptest.Server
	document []byte
	visits   atomic.Int64
	resume   chan struct{} // /halting stops midway until this is closed
	host     string
}

// newSite's document is 1 MiB, and differs from seed to seed.
func (w *world) newSite(seed byte) *site {
	s := &site{document: make([]byte, 1<<20), resume: make(chan struct{})}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(s.document)
	s.Server = &httptest.Server{Listener: w.openPort(), Config: &http.Server{Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		half := len(s.document) / 2
		_, _ = out.Write(s.document[:half])
		if r.URL.Path == "/halting" {
			out.(http.Flusher).Flush()
			select {
			case <-s.resume:
			case <-w.ctx.Done():
			}
		}
		_, _ = out.Write(s.document[half:])
	})}}
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.visits.Add(1)
		}
	}
	s.Start()
	w.Cleanup(s.Close)
	return s
}

// publish hosts a new site under the block named "library".
func (w *world) publish(owner *localmesh.Router, claimFlags ...string) *site {
	w.Helper()
	s := w.newSite(0)
	host, err := owner.Host(w.ctx, "library", s.Listener.Addr(), claimFlags...)
	w.check(err)
	s.host = host
	return s
}

// fetch gets the site's document at the first try, within the repair promise.
func (w *world) fetch(reader *localmesh.Router, s *site) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, repairPromise)
	defer cancel()
	got, err := reader.Get(ctx, "socks5h", "http://"+s.host+"/")
	w.check(err)
	if !bytes.Equal(got, s.document) {
		w.Fatalf("%s got %d bytes that are not the document", reader.Name, len(got))
	}
}

// A download is a fetch that the site has halted midway.
type download struct {
	*world
	site *site
	body io.Reader
	path localmesh.Mesh // the routers that carried the first half
}

func (w *world) beginDownload(reader *localmesh.Router, s *site) *download {
	w.Helper()
	d := &download{world: w, site: s}
	half := make([]byte, len(s.document)/2)
	request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+s.host+"/halting", nil)
	w.check(err)
	d.path, err = w.mesh.Carriers(w.ctx, len(half), func() error {
		response, err := reader.Browser("socks5h").Do(request)
		if err == nil {
			w.Cleanup(func() { response.Body.Close() })
			d.body = io.MultiReader(bytes.NewReader(half), response.Body)
			_, err = io.ReadFull(response.Body, half)
		}
		return err
	})
	w.check(err)
	d.path = slices.DeleteFunc(d.path, func(r *localmesh.Router) bool { return r == reader })
	return d
}

// finish lets the site go on, and expects the rest on the same connection.
func (d *download) finish() {
	d.Helper()
	close(d.site.resume)
	got, err := io.ReadAll(d.body)
	d.check(err)
	if !bytes.Equal(got, d.site.document) {
		d.Fatalf("the download ended with %d bytes that are not the document", len(got))
	}
}

// recovers checks the promise for a failure: the download goes on, and a new
// fetch works, in time.
func (d *download) recovers(reader *localmesh.Router, fail func()) {
	d.Helper()
	failed := time.Now()
	fail()
	d.fetch(reader, d.site)
	fetched := time.Since(failed)
	d.finish()
	d.Logf("after the failure: a new fetch took %v, the download ended at %v", fetched, time.Since(failed))
	if time.Since(failed) > repairPromise {
		d.Fatalf("the outage was longer than %v", repairPromise)
	}
}

// A tcpConn is real or in memory.
type tcpConn interface {
	net.Conn
	CloseWrite() error
}

// openPort opens a program's port.
func (w *world) openPort() net.Listener {
	listener, err := w.host.Network().Listen(w.ctx, net.ListenConfig{}, "tcp", "127.0.0.1:0")
	w.check(err)
	w.Cleanup(func() { listener.Close() })
	return listener
}

// serveTCP runs a program that handles each connection.
func (w *world) serveTCP(handle func(tcpConn)) string {
	listener := w.openPort()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				handle(conn.(tcpConn))
			}()
		}
	}()
	return listener.Addr().String()
}

// forwardPorts counts the ports tried for forwards.
var forwardPorts atomic.Int64

// forward returns a local address that leads to a port of host. It is below the range from which
// systems give ports to sockets, so none is given this one between the command's check and the router's bind.
func (w *world) forward(r *localmesh.Router, host, port string, flags ...string) string {
	w.Helper()
	const lowest, count = 10_000, 20_000
	for {
		address := fmt.Sprintf("127.0.0.1:%d", lowest+(int64(os.Getpid())*50+forwardPorts.Add(1))%count)
		_, err := r.Wick(w.ctx, append([]string{"forward", "add", address, net.JoinHostPort(host, port)}, flags...)...)
		if err != nil && strings.Contains(err.Error(), "choose another local port") {
			continue
		}
		w.check(err)
		// A router that lost the port after all only says so, and the test would talk to a stranger.
		if status, err := r.Status(w.ctx); err != nil || len(status.Problems) > 0 {
			w.Fatal(err, status.Problems)
		}
		return address
	}
}

func (w *world) dial(address string) tcpConn {
	w.Helper()
	conn, err := w.mesh[0].DialLocal(w.ctx, "tcp", address)
	w.check(err)
	w.Cleanup(func() { conn.Close() })
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	return conn.(tcpConn)
}

// tool runs another program. In virtual time its output is not read, since a pipe would let real time order the goroutines.
func (w *world) tool(program string, args ...string) []byte {
	w.Helper()
	command := launch.Command(w.ctx, program, args...)
	if _, virtual := w.TB.(bubble); virtual {
		command.Stderr = os.Stderr
		w.check(command.Run())
		return nil
	}
	out, err := launch.Output(command)
	w.check(err)
	return []byte(out)
}

// tells runs a command that must succeed, and expects some words in its output.
func (w *world) tells(r *localmesh.Router, want string, args ...string) {
	w.Helper()
	got, err := r.Output(w.ctx, args...)
	w.check(err)
	if !strings.Contains(strings.Join(strings.Fields(got), " "), want) {
		w.Fatalf("wick %v says %q, without %q", args, got, want)
	}
}
