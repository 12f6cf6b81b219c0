//go:build linux

// Package homenet tests real routers on the networks that members have at home, built from network namespaces.
// The tests need root, and skip without it.
package homenet

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/mesh"
)

// promised is how long healing may take.
const promised = 30 * time.Second

func TestMain(m *testing.M) {
	m.Run()
	launch.RemoveWick()
}

// archive is larger than all buffers on the way, so half of it is still at the owner when half has been read.
var archive = sync.OnceValue(func() []byte {
	data := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
})

const page = "a page from home\n"

type router struct {
	*home
	dir     string
	process *launch.Process
}

// startRouter runs a router with default settings, whose card has the given address, or else the computer's own.
func (h *home) startRouter(address string) *router {
	r := &router{home: h, dir: filepath.Join(h.t.TempDir(), "wick")}
	if address == "" {
		r.wick("init")
	} else {
		r.wick("init", "--address", address+":"+tunnelPort)
	}
	r.process = r.background("run")
	return r
}

func (r *router) command(args ...string) *exec.Cmd {
	program, err := launch.Wick()
	must(r.t, err)
	command := launch.Command(context.Background(), program, args...)
	// Without a PATH, "wick tun" cannot reconfigure the real machine's resolver.
	command.Env = []string{"WICK_DIR=" + r.dir}
	return command
}

// wick runs a command, and returns its last line of results.
func (r *router) wick(args ...string) string {
	r.t.Helper()
	return launch.LastLine(r.output(r.command(args...)))
}

func (r *router) background(args ...string) *launch.Process { return r.start(r.command(args...)) }

// eventually fails the test unless try succeeds within the promised time.
func eventually(t *testing.T, what string, try func(context.Context) error) {
	t.Helper()
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), promised)
	defer cancel()
	var before error
	for err := try(ctx); err != nil; before, err = err, try(ctx) {
		if ctx.Err() != nil {
			t.Fatalf("%s: %v (the try before: %v)", what, err, before)
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("%s: %.1f s", what, time.Since(began).Seconds())
}

// site is a folder that one router publishes and its friend reads.
type site struct {
	*testing.T
	owner, reader *router
	host          string
}

// share makes two routers friends, and returns once the reader has fetched a page from the owner.
func share(owner, reader *router) *site {
	s := &site{T: owner.t, owner: owner, reader: reader}
	owner.wick("friend", "add", "reader", reader.wick("card"))
	reader.wick("friend", "add", "owner", owner.wick("card"))
	folder := s.TempDir()
	must(s.T, os.WriteFile(filepath.Join(folder, "index.html"), []byte(page), 0o600))
	must(s.T, os.WriteFile(filepath.Join(folder, "archive"), archive(), 0o600))
	s.host = owner.wick("claim", "site", "--wait", promised.String())
	owner.wick("serve", "site", "80", folder)
	s.fetchPage("first page")
	return s
}

func (s *site) get(ctx context.Context, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.host+path, nil)
	must(s.T, err)
	reply, err := (&http.Transport{DialContext: mesh.Router{Dir: s.reader.dir}.Dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	return reply.Body, nil
}

func (s *site) fetchPage(what string) {
	s.Helper()
	eventually(s.T, what, func(ctx context.Context) error {
		body, err := s.get(ctx, "/")
		if err != nil {
			return err
		}
		defer body.Close()
		text, err := io.ReadAll(body)
		if err == nil && string(text) != page {
			s.Fatalf("%s is %q", what, text)
		}
		return err
	})
}

// download fetches the archive over one connection, and calls midway after half of it.
func (s *site) download(midway func()) {
	s.Helper()
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	stalled := time.AfterFunc(promised, cancel)
	body, err := s.get(ctx, "/archive")
	must(s.T, err)
	defer body.Close()
	var longest time.Duration
	want, got := archive(), make([]byte, 1<<16)
	for at := 0; at < len(want); at += len(got) {
		if at == len(want)/2 {
			stalled.Stop()
			midway()
		}
		stalled.Reset(promised)
		began := time.Now()
		if _, err := io.ReadFull(body, got); err != nil || !bytes.Equal(got, want[at:][:len(got)]) {
			s.Fatalf("the download is wrong or stuck at byte %d: %v", at, err)
		}
		longest = max(longest, time.Since(began))
	}
	stalled.Stop()
	s.Logf("longest pause in the download: %.1f s", longest.Seconds())
}

// friend returns the state of the router's one tunnel.
func (r *router) friend() control.Friend {
	status, err := control.NewClient(r.dir).Status(r.t.Context())
	must(r.t, err)
	return status.Friends[0]
}
