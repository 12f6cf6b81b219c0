package localmesh

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/harness/launch"
)

// pollGap is the pause between two looks at a router's status.
const pollGap = 25 * time.Millisecond

// Router is one router's directory and, while it runs, its process.
type Router struct {
	control.Client
	Name, Dir string
	Listen    string // the tunnels' address
	Proxy     string // as of the last Start

	Process Process // nil unless Start has run it

	host      Host
	forgetful bool
}

// Forgetful returns the running router as a reader whose every request begins a new visit, and so may reach any holder.
func (r *Router) Forgetful() *Router {
	reader := *r
	reader.forgetful = true
	return &reader
}

func (r *Router) add(ctx context.Context, friend *Router) error {
	card, err := friend.Wick(ctx, "card")
	if err == nil {
		_, err = r.Wick(ctx, "friend", "add", friend.Name, card)
	}
	return err
}

// Wick runs one command on the router and returns the last line of its output.
func (r *Router) Wick(ctx context.Context, args ...string) (string, error) {
	out, err := r.Output(ctx, args...)
	return launch.LastLine(out), err
}

// Output runs one command on the router and returns all of its output.
func (r *Router) Output(ctx context.Context, args ...string) (string, error) {
	return r.host.Command(ctx, append([]string{"--dir", r.Dir}, args...)...)
}

// Command makes a wick command for a router on a Real host.
func (r *Router) Command(ctx context.Context, args ...string) *exec.Cmd {
	return launch.Command(ctx, string(r.host.(Real)), append([]string{"--dir", r.Dir}, args...)...)
}

// Log returns all that the router's processes have printed.
func (r *Router) Log() string {
	text, _ := os.ReadFile(r.Dir + ".log") // empty before the first Start
	return string(text)
}

// Start runs the router and waits until it answers.
func (r *Router) Start(ctx context.Context) (err error) {
	if r.Process, err = r.host.Start(r.Dir, r.Dir+".log"); err != nil {
		return err
	}
	return r.Attach(ctx)
}

// Attach waits until the router answers, whoever has started it.
func (r *Router) Attach(ctx context.Context) error {
	return r.Await(ctx, func(s control.Status) bool {
		r.Listen, r.Proxy = s.Listen, s.Proxy
		return true
	})
}

// Await waits until the router's status is as wanted.
func (r *Router) Await(ctx context.Context, wanted func(control.Status) bool) error {
	var exited <-chan struct{}
	if r.Process != nil {
		exited = r.Process.Exited()
	}
	for {
		status, err := r.Status(ctx)
		if err == nil && wanted(status) {
			return nil
		}
		select {
		case <-exited:
			return fmt.Errorf("%s has stopped:\n%s", r.Name, r.Log())
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w", r.Name, ctx.Err())
		case <-time.After(pollGap):
		}
	}
}

// Signal sends the router's process a signal.
func (r *Router) Signal(signal os.Signal) error { return r.Process.Signal(signal) }

// Exited is closed once the router's process has ended.
func (r *Router) Exited() <-chan struct{} { return r.Process.Exited() }

// Kill ends the router's process without warning, if it has one.
func (r *Router) Kill() {
	if r.Process != nil {
		r.Process.Kill()
		r.Process = nil
	}
}

// Browser returns an HTTP client that goes through the router's proxy, with a
// new connection for each request. The scheme is "socks5h" or "http".
func (r *Router) Browser(scheme string) *http.Client {
	proxy := func(*http.Request) (*url.URL, error) {
		address := &url.URL{Scheme: scheme, Host: r.Proxy}
		if r.forgetful {
			address.User = url.UserPassword(rand.Text(), "any")
		}
		return address, nil
	}
	return &http.Client{Transport: &http.Transport{Proxy: proxy, DialContext: r.DialLocal, DisableKeepAlives: true}}
}

// DialLocal connects to an address of the router's machine.
func (r *Router) DialLocal(ctx context.Context, kind, address string) (net.Conn, error) {
	return r.host.Network().Dial(ctx, net.Dialer{}, kind, address)
}

// Get fetches a whole document through the router's proxy.
func (r *Router) Get(ctx context.Context, scheme, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := r.Browser(scheme).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
}

// Host claims a block, publishes a local address on its port 80, and returns
// the host name once the block can be reached.
func (r *Router) Host(ctx context.Context, block string, site net.Addr, claimFlags ...string) (string, error) {
	host, err := r.Wick(ctx, append([]string{"claim", block}, claimFlags...)...)
	if err != nil {
		return "", err
	}
	serve := []string{"serve", block, "80", site.String()}
	if runtime.GOOS != "linux" || program.SpareRoutes == "" { // so that it needs no root, and changes no route
		serve = append(serve, "--insist=local")
	}
	if _, err := r.Wick(ctx, serve...); err != nil {
		return "", err
	}
	return host, r.AwaitReachable(ctx, host)
}

// AwaitReachable waits until the router says that readers can reach it at host.
func (r *Router) AwaitReachable(ctx context.Context, host string) error {
	return r.Await(ctx, func(s control.Status) bool {
		return slices.ContainsFunc(s.Blocks, func(b control.Block) bool { return b.Host == host && b.Reachable })
	})
}
