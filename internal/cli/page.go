package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/statuspage"
)

func pageCommand(a *app) *cobra.Command {
	var port uint16
	var choice string
	cmd := &cobra.Command{
		Use:     "page",
		Short:   "Show the router's status in your browser",
		Long:    "Print a private link to a page with warnings, traffic plots, friends, your sites and your\nnicknames. Its links open in \"wick browse\". The page is on this machine only, and lasts\nuntil Ctrl-C.",
		Example: "wick page",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			page, err := statuspage.Listen(port,
				func(ctx context.Context) doctor.Report { return doctor.Examine(ctx, dir, a.router(), doctor.Look) },
				func(_ context.Context, host string) error { return a.startBrowser(choice, host) })
			if err != nil {
				return fmt.Errorf("%w; choose another --port, or leave it out", err)
			}
			ctx, stop := untilStopped(cmd)
			defer stop()
			a.sayf("Open this link in your browser. It works until you press Ctrl-C.")
			a.printf("%s", page.URL())
			page.Serve(ctx)
			return nil
		},
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "the `PORT` on 127.0.0.1 (default: any free one)")
	browserFlag(cmd, &choice)
	return cmd
}

// startBrowser leaves "wick browse" running, unless it fails at once.
func (a *app) startBrowser(choice, link string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	browse := exec.Command(self, "browse", "--dir", a.path, "--browser", choice, link)
	browse.Stderr = a.progress
	ended := make(chan error, 1)
	go func() { ended <- browse.Run() }()
	select {
	case err := <-ended:
		if err != nil {
			return errors.New("\"wick browse\" failed, and says why in your terminal")
		}
	case <-time.After(time.Second):
	}
	return nil
}
