// Package demo shows the main job on a small mesh of real processes.
package demo

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

const (
	routers = 12
	// pageSize is that of a long document, and stands out among heartbeats.
	pageSize = 50 << 10
	// showTime bounds the whole story.
	showTime = 2 * time.Minute
)

//go:embed page.html
var pageText string

// Options configure Run.
type Options struct {
	Wick string    // the wick program; "" = this one
	Out  io.Writer // where the story is told
	Stay bool      // keep the mesh up afterwards, until ctx ends
}

type show struct {
	out           io.Writer
	mesh          localmesh.Mesh
	owner, reader *localmesh.Router
	page, url     string
}

// Run starts a mesh, hosts a page, and fetches it before and after a failure.
func Run(ctx context.Context, options Options) (err error) {
	if options.Wick == "" {
		if options.Wick, err = os.Executable(); err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp("", "wick-demo")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	story, cancel := context.WithTimeout(ctx, showTime)
	defer cancel()

	s := &show{out: options.Out, page: strings.Repeat(" ", pageSize-len(pageText)) + pageText}
	s.say("Starting %d routers on this machine, each with four friends.", routers)
	if s.mesh, err = localmesh.New(story, localmesh.Real(options.Wick), dir, routers, localmesh.Ring(routers, 1, 2)); err != nil {
		return err
	}
	defer s.mesh.Kill()
	s.owner, s.reader = s.mesh[0], s.mesh[routers/2]
	site, err := s.serve(ctx)
	if err != nil {
		return err
	}
	if err := s.tell(story, site); err != nil {
		return err
	}
	if !options.Stay {
		s.say("\nTo try it yourself with curl or a browser, run: wick demo --stay")
		return nil
	}
	s.say("\nTry it yourself:\n")
	s.say("    %s browse --dir %s %s", options.Wick, s.reader.Dir, s.url)
	s.say("    curl -x socks5h://%s %s", s.reader.Proxy, s.url)
	s.say("    %s status --dir %s", options.Wick, s.owner.Dir) // after "go run", wick is not on PATH
	s.say("\nPress Ctrl-C to stop the routers and remove their files.")
	<-ctx.Done()
	return nil
}

func (s *show) say(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

// serve is the owner's ordinary web server.
func (s *show) serve(ctx context.Context) (net.Addr, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	page := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, s.page) })
	go relay.Accept(ctx, listener, func(ctx context.Context, conn net.Conn) { server.ServeHTTP(ctx, conn, page) })
	return listener.Addr(), nil
}

func (s *show) tell(ctx context.Context, site net.Addr) error {
	if err := s.mesh.AwaitFriends(ctx); err != nil {
		return err
	}
	s.say("All tunnels are up. %s claims a site and publishes a page there.", s.owner.Name)
	host, err := s.owner.Host(ctx, "demo", site)
	if err != nil {
		return err
	}
	s.url = "http://" + host + "/"
	s.say("The claim is saved. The page is at %s", s.url)

	path, err := s.fetch(ctx)
	if err != nil {
		return err
	}
	s.say("Only the demo can list them, because it runs them all. Killing %s.", path[len(path)/2].Name)
	path[len(path)/2].Kill()
	_, err = s.fetch(ctx)
	return err
}

// fetch checks the page, and returns the routers in between that carried it.
func (s *show) fetch(ctx context.Context) (localmesh.Mesh, error) {
	var took time.Duration
	path, err := s.mesh.Carriers(ctx, pageSize, func() error {
		defer func(begun time.Time) { took = time.Since(begun) }(time.Now())
		page, err := s.reader.Get(ctx, "socks5h", s.url)
		if err == nil && string(page) != s.page {
			err = errors.New("the page arrived changed")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	path = slices.DeleteFunc(path, func(r *localmesh.Router) bool { return r == s.owner || r == s.reader })
	if len(path) == 0 {
		return nil, errors.New("no router seems to have carried the page")
	}
	names := make([]string, len(path))
	for i, r := range path {
		names[i] = r.Name
	}
	s.say("%s fetched all %d KiB in %v, through %s.", s.reader.Name, pageSize>>10, took.Round(time.Millisecond), strings.Join(names, ", "))
	return path, nil
}
