package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/autostart"
)

// startWait is how long a service may take before its router answers.
const startWait = 20 * time.Second

func serviceCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:        "service",
		SuggestFor: []string{"start", "stop", "restart", "leave", "uninstall"},
		Short:      "Run the router in the background whenever you are logged in",
		Example:    "wick service install",
	}, &cobra.Command{
		Use:     "install",
		Short:   "Start the router now, and at every login",
		Long:    "Start the router now and at every login, as a service of your own. It needs no root.\nRun it again to restart the router, or after you have moved the program.",
		Example: "wick service install",
		Args:    arguments(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.installService(cmd.Context()) },
	}, &cobra.Command{
		Use:     "remove",
		Short:   "Stop the router, and no longer start it at login",
		Example: "wick service remove",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			service, err := a.service()
			if err != nil {
				return err
			}
			if !service.Installed() {
				return fmt.Errorf("no service is installed for %s", a.path)
			}
			return a.sayDone(service.Remove(), "The service is stopped and removed. The router's own files stay in "+a.path+".")
		},
	})
}

func (a *app) service() (autostart.Service, error) {
	program, programErr := os.Executable()
	dir, dirErr := filepath.Abs(a.path)
	if err := errors.Join(a.pathErr, programErr, dirErr); err != nil {
		return autostart.Service{}, err
	}
	return autostart.For(runtime.GOOS, program, dir)
}

func (a *app) installService(ctx context.Context) error {
	if _, _, err := a.settings(); err != nil {
		return err
	}
	service, err := a.service()
	if err != nil {
		return err
	}
	before, _ := a.status(ctx) // no router has the process number 0
	if err := service.Install(); err != nil && runtime.GOOS == "windows" {
		return err
	} else if err != nil {
		return fmt.Errorf("%w\nThe service is written to %s, but has not started. Try again from your own login, without su or sudo. "+
			"On a system without systemd, have it start \"wick run\" in its own way", err, service.File)
	}
	for giveUp := time.Now().Add(startWait); time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
		switch now, err := a.status(ctx); {
		case err != nil:
			continue
		case now.PID == before.PID && runtime.GOOS == "windows":
			a.printf("The router will start at every login. Until then, process %d runs it.", now.PID)
		case now.PID == before.PID:
			a.printf("The router will start at every login. The service takes over once you stop process %d, which runs it now.", now.PID)
		default:
			a.printf("The router is running, and will start at every login. For its log, run: %s", service.Log)
		}
		return nil
	}
	return fmt.Errorf("the service is installed, but its router has not started: run \"wick doctor\", or see the log with: %s", service.Log)
}
