package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/homepage"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

func pageCommand(a *app) *cobra.Command {
	var port uint16
	cmd := &cobra.Command{
		Use:   "page",
		Short: "Serve your home page on a port, for a router with no screen",
		Long: "Print a private link to your home page on a port of this machine, until Ctrl-C. That is for a\n" +
			"router with no screen. The page has all its buttons, but sites open only in \"wick browse\".",
		Example: "ssh -tL 7467:127.0.0.1:7467 box wick page --port 7467",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			ctx, stop := untilStopped(cmd)
			defer stop()
			listener, err := a.network().Listen(ctx, net.ListenConfig{}, "tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				return fmt.Errorf("%w; choose another --port, or leave it out", err)
			}
			member, secret := a.member(dir), rand.Text()
			member.OrdinaryBrowser = true
			page := homepage.New(member, secret)
			a.sayf("Paste this link into your browser. It works until you press Ctrl-C.")
			a.printf("http://%s/%s/", listener.Addr(), secret)
			relay.Accept(ctx, listener, func(ctx context.Context, conn net.Conn) { server.ServeHTTP(ctx, conn, page) })
			return nil
		},
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "the `PORT` on 127.0.0.1 (default: any free one)")
	return cmd
}

func (a *app) homePage(dir *home.Dir) func(secret string) http.Handler {
	return func(secret string) http.Handler { return homepage.New(a.member(dir), secret) }
}

func (a *app) member(dir *home.Dir) homepage.Member {
	return homepage.Member{
		Dir: dir, News: a.newsReader(dir), Run: a.runAnother, Fleeting: a.fleeting,
		Examine: func(ctx context.Context) doctor.Report { return doctor.Examine(ctx, dir, a.router(), doctor.Look) },
		HeldBack: func(s home.Service) []folder.Telling {
			found, _ := survey(dir, s, nil) // a warning tells of a folder that cannot be read
			return found.HeldBack()
		},
	}
}

// A laterError ends a command whose work the router goes on with.
type laterError struct{ error }

func (e laterError) Unwrap() error { return e.error }

// runAnother runs a command on the same router, with no terminal.
func (a *app) runAnother(ctx context.Context, c homepage.Command) homepage.Result {
	var out, said strings.Builder
	in, feed, err := os.Pipe()
	if err != nil {
		return homepage.Result{Err: err}
	}
	defer in.Close()
	go func() {
		_, _ = feed.WriteString(c.Input) // most commands read nothing
		feed.Close()
	}()
	another := &app{in: in, out: &out, progress: &said, sockets: a.sockets, premise: c.Premise}
	var names []string
	another.named = func(name string) { names = append(names, name) }
	root := rootCommand(another)
	root.SetArgs(append([]string{"--dir", a.path}, c.Args...))
	err = root.ExecuteContext(ctx)
	result := homepage.Result{Out: out.String(), Said: said.String(), Names: names, Err: another.outcome(err)}
	result.Later = errors.As(err, new(laterError))
	result.Unsaved = another.exit(err) == exitUnsaved
	return result
}
