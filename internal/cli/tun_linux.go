package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"os/user"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/tun"
)

func (a *app) runInterface(cmd *cobra.Command, name string) error {
	if cmd.Flags().Changed(keepZonesFlag) {
		return keepZones(cmd.Context(), name)
	}
	// Under sudo, the router meant is the caller's and not root's.
	if caller, err := user.Lookup(os.Getenv("SUDO_USER")); err == nil && !cmd.Flags().Changed("dir") && os.Getenv("WICK_DIR") == "" {
		a.path, a.pathErr = filepath.Join(caller.HomeDir, ".config", "wick"), nil
	}
	if _, err := a.open(); err != nil {
		return err
	}
	ctx, stop := untilStopped(cmd)
	defer stop()
	if !signal.Ignored(syscall.SIGHUP) { // its terminal has been closed, and programs must get their resets
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	iface, err := tun.Open(name, a.router(), a.expand)
	if err != nil {
		return err
	}
	if tellResolved(ctx, name) {
		stop, err := startZoneKeeper(name)
		if err != nil {
			return fmt.Errorf("cannot keep systemd-resolved up to date: %w", err)
		}
		defer stop()
	} else {
		a.sayf("For .wick names to work, make this the first line of /etc/resolv.conf: nameserver %s", tun.Resolver)
	}
	if err := becomeOwnerOf(a.path); err != nil {
		return fmt.Errorf("give up root: %w", err)
	}
	if _, err := a.status(ctx); err != nil {
		a.sayf("Nothing can be reached yet: %v", err)
	}
	a.sayf("The mesh is on %s until you press Ctrl-C.", name)
	return iface.Serve(ctx)
}

// expand reads nicknames anew each time, so that a change needs no restart.
func (a *app) expand(host string) string {
	state, err := a.state()
	if err != nil {
		return host
	}
	return state.Expand(host)
}

// tellResolved has systemd-resolved send the names and addresses of the mesh, and only those, to the interface. It forgets when that goes.
func tellResolved(ctx context.Context, name string) bool {
	return tellZones(ctx, name, tun.Zones()) == nil &&
		resolvectl(ctx, "default-route", name, "no") == nil && resolvectl(ctx, "dns", name, tun.Resolver.String()) == nil
}

func tellZones(ctx context.Context, name string, zones []string) error {
	return resolvectl(ctx, append([]string{"domain", name}, collect(zones, func(zone string) string { return "~" + zone })...)...)
}

func resolvectl(ctx context.Context, args ...string) error {
	return exec.CommandContext(ctx, "resolvectl", args...).Run()
}

// startZoneKeeper leaves a process as root, since only root may tell systemd-resolved of a later network's search domains.
// That process gets nothing from the mesh or from this one, and ends when this one does.
func startZoneKeeper(name string) (stop func(), _ error) {
	keeper := exec.Command("/proc/self/exe", "tun", "--name", name, "--"+keepZonesFlag)
	alive, err := keeper.StdinPipe()
	if err != nil {
		return nil, err
	}
	return func() { _, _ = alive.Close(), keeper.Wait() }, keeper.Start()
}

func keepZones(ctx context.Context, name string) error {
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	signal.Ignore(syscall.SIGHUP) // the interface may outlast its terminal
	tun.FollowZones(ctx, func(zones []string) error { return tellZones(ctx, name, zones) })
	return nil
}

func becomeOwnerOf(path string) error {
	info, err := os.Stat(path)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	return errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
}
