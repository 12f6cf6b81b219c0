package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/inconshreveable/mousetrap"
	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/browser"
	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/homepage"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/daemon"
)

func openCommand(a *app) *cobra.Command {
	var b browsing
	cmd := &cobra.Command{
		Use:   "open",
		Short: "Start the router if need be, and open your home page",
		Long: "Start the router if it is not running, and open your home page. With no router yet, the page\n" +
			"offers to join. A double click and the menu entry do the same. Arguments after -- go to the browser.",
		Example: "wick open",
	}
	browserFlag(cmd, &b.choice)
	addRouterFlags(cmd, "listen", "proxy")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
			return usageError(cmd, "it takes no link: for that there is \"wick browse\"")
		}
		b.args = args
		ctx, hangUp := untilHungUp(cmd)
		defer hangUp()
		ctx, start, stop := a.routerStarter(ctx)
		defer stop()
		if _, err := a.open(); errors.Is(err, home.ErrNoRouter) {
			return a.greet(ctx, cmd, b, start)
		} else if err != nil {
			return err
		}
		service, err := a.service()
		start(err == nil && service.Installed())
		return withCause(ctx, a.browse(ctx, b))
	}
	return cmd
}

// clicked reports whether a file manager has started the program, with nobody to read what it prints.
func clicked() bool {
	if mousetrap.StartedByExplorer() {
		return true
	}
	out, err := os.Stdout.Stat()
	term := os.Getenv("TERM")
	inShell := isTerminal(os.Stdin) && term != "linux" || isTerminal(os.Stdout) || term != "" && term != "linux" && term != "dumb"
	return os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != "" && !inShell && err == nil && out.Mode()&os.ModeNamedPipe == 0
}

// routerStarter returns what starts a router that is not running, as a service if that is wanted and possible.
// Otherwise this process runs it until stop, and the context ends if it fails.
func (a *app) routerStarter(ctx context.Context) (_ context.Context, start func(asService bool), stop func()) {
	var router sync.WaitGroup
	ctx, end := context.WithCancelCause(ctx)
	start = func(asService bool) {
		if _, err := a.status(ctx); !errors.Is(err, control.ErrNotRunning) {
			return
		} else if asService {
			if err = a.installService(ctx); err == nil {
				return
			}
			a.sayf("Note: %v.\nFor now, the router runs until this command ends. Next time, start it with \"wick run\".", err)
		}
		a.fleeting = true
		router.Go(func() { end(daemon.Run(ctx, a.path, daemon.Options{Network: a.sockets, FindGateway: findGateway})) })
		for began := time.Now(); time.Since(began) < startWait && ctx.Err() == nil; time.Sleep(startInterval) {
			if status, _ := a.status(ctx); status.PID != 0 {
				return
			}
		}
	}
	return ctx, start, func() {
		end(nil)
		router.Wait()
	}
}

// greet opens the page for somebody with no router. None is made, and nothing is sent, until she has given an invitation.
func (a *app) greet(ctx context.Context, cmd *cobra.Command, b browsing, start func(asService bool)) error {
	program, err := browser.Find(b.choice)
	if err != nil {
		return err
	}
	// The browser is told of the proxy now, so the address is held until the router takes it: another user's must not get her links.
	held, err := a.holdProxy(ctx, cmd)
	if err != nil {
		return err
	}
	defer held.Close()
	setUp := func(invitation string) (homepage.Member, error) {
		welcome, err := (&app{}).readWelcome(invitation+"\n", time.Now()) // never standard input
		if err != nil {
			return homepage.Member{}, err
		}
		dir, err := a.routerFor(cmd, welcome)
		if err != nil {
			return homepage.Member{}, err
		}
		held.Close()
		start(true)
		return a.member(dir), nil
	}
	session := browser.Session{
		Profiles: filepath.Join(a.path, "browser"), Args: b.args, Stdin: a.in, Stdout: a.out, Stderr: a.progress,
		Home: func(secret string) http.Handler { return homepage.ForNewcomer(setUp, secret) },
	}
	if session.Proxy, err = a.proxyAddress(ctx, held.Addr().String()); err != nil {
		return err
	}
	return program.Run(ctx, session)
}

// holdProxy listens where the new router's proxy is to be, and sets the flag to that. It hangs up on every caller.
func (a *app) holdProxy(ctx context.Context, cmd *cobra.Command) (net.Listener, error) {
	flag, address := cmd.Flags().Lookup("proxy"), config.Default().Proxy
	if flag.Changed {
		address = flag.Value.String()
	}
	held, err := a.network().Listen(ctx, net.ListenConfig{}, "tcp", address)
	if err != nil && !flag.Changed {
		held, err = a.network().Listen(ctx, net.ListenConfig{}, "tcp", "127.0.0.1:0")
	}
	if err != nil {
		return nil, err
	}
	go func() {
		for conn, err := held.Accept(); err == nil; conn, err = held.Accept() {
			conn.Close()
		}
	}()
	return held, cmd.Flags().Set("proxy", held.Addr().String())
}
