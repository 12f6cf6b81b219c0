package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

// reachWait is longer than the mesh needs to repair a route.
const reachWait = 35 * time.Second

func pingCommand(a *app) *cobra.Command {
	var count int
	cmd := &cobra.Command{
		Use:               "ping LINK",
		Short:             "Time a round trip to a site",
		Long:              "Time round trips to the router that serves a site. No path is shown: none is known.",
		Example:           "wick ping ada.wick",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, nicknames),
	}
	cmd.Flags().IntVarP(&count, "count", "c", 4, "send `N` pings")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		state, err := a.state()
		if err != nil {
			return err
		}
		host, err := resolve(state, args[0])
		if err != nil {
			return err
		}
		if count < 1 {
			return usageError(cmd, "--count is at least 1")
		}
		for i := range count {
			if i > 0 {
				time.Sleep(time.Second)
			}
			rtt, err := a.ping(cmd.Context(), host)
			if err != nil {
				return err
			}
			a.printf("%s answered in %.1f ms", home.Redact(host), rtt.Seconds()*1e3)
		}
		return nil
	}
	return cmd
}

func (a *app) ping(ctx context.Context, host string) (time.Duration, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, reachWait, control.ErrUnreachable)
	defer cancel()
	rtt, err := a.router().Ping(ctx, host)
	if err != nil {
		return 0, explainReach(host, withCause(ctx, err))
	}
	return rtt, nil
}

func explainReach(host string, err error) error {
	host = home.Redact(host) // ssh and cron keep errors in logs
	switch {
	case errors.Is(err, control.ErrUnknown):
		return fmt.Errorf("%s: %w. Check the link, and that \"wick doctor\" finds you joined to the mesh", host, err)
	case errors.Is(err, control.ErrOffline):
		return fmt.Errorf("%s: %w. \"wick doctor\" tells why", host, err)
	case errors.Is(err, control.ErrUnreachable):
		return fmt.Errorf("%s: %w. If \"wick doctor\" finds nothing here, the site's router is off or does not accept this link", host, err)
	case errors.Is(err, control.ErrNotRunning):
		return err
	}
	return fmt.Errorf("%s: %w", host, err)
}

func connectCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "connect LINK PORT",
		Short:             "Join standard input and output to a site",
		Long:              "Join standard input and output to a TCP port of a site, as ssh's ProxyCommand needs.\nIt ends when both the input and the site's answer have ended.",
		Example:           "ssh -F ~/.ssh/mesh ada.wick  # that file has: ProxyCommand wick connect %h %p",
		Args:              arguments(1, 2),
		ValidArgsFunction: a.complete(0, 0, nicknames),
		RunE: func(cmd *cobra.Command, args []string) error {
			state, err := a.state()
			if err != nil {
				return err
			}
			host, port, err := resolveService(state, args)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), reachWait, control.ErrUnreachable)
			defer cancel()
			stream, receipt, err := a.router().OpenWithReceipt(ctx, host, port)
			if err != nil {
				return explainReach(host, withCause(ctx, err))
			}
			err = a.joinStandard(stream, receipt)
			if errors.Is(err, control.ErrRefused) || errors.Is(err, control.ErrUnreachable) {
				return explainReach(host, err)
			}
			return err
		},
	}
}

// joinStandard copies between standard input and output and a stream, until both directions have ended. It closes the stream.
func (a *app) joinStandard(stream control.Stream, receipt func() error) error {
	defer stream.Abort() // only CloseWrite may say that all was sent
	sent := make(chan error, 1)
	go func() {
		err := sendAll(stream, a.in)
		// After a break, the site's last words are still to be read.
		sent <- err
		if err != nil && !errors.Is(err, control.ErrReset) {
			stream.Abort()
		}
	}()
	if _, err := io.Copy(a.out, stream); errors.Is(err, net.ErrClosed) {
		return <-sent
	} else if err != nil {
		return err
	}
	if len(sent) == 0 && isTerminal(a.in) {
		a.sayf("The site has no more to say. End your input to leave.")
	} else if out, ok := a.out.(*os.File); ok {
		endOutput(out, a.in)
	}
	if err := <-sent; err != nil {
		return err
	}
	if err := receipt(); err != nil {
		return fmt.Errorf("the site may not have got all of the input: %w", err)
	}
	return nil
}

func sendAll(stream control.Stream, input io.Reader) error {
	if _, err := io.Copy(stream, input); err != nil {
		return fmt.Errorf("not all of the input was sent: %w", err)
	}
	_ = stream.CloseWrite() // a site that has all it wants may have hung up, and a break shows in the receipt
	return nil
}
