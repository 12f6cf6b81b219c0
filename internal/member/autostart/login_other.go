//go:build !windows

package autostart

import (
	"context"
	"errors"
)

func atLogin(_, _, _ string) (Service, error) {
	return Service{}, errors.New(`wick knows only the service managers of Linux, macOS and Windows: have yours start "wick run"`)
}

// UntilStopped returns ctx, since this system's service manager stops a router by a signal.
func UntilStopped(ctx context.Context, _ string) (context.Context, func()) { return ctx, func() {} }
