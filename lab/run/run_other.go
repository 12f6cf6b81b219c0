//go:build !linux

package run

import (
	"context"
	"errors"
)

var errNotLinux = errors.New("running real routers needs Linux; sim and report work here")

// Play plays this machine's share of the workload.
func Play(context.Context, Options) error { return errNotLinux }

// ServeLabRouter runs an observer or forger.
func ServeLabRouter(context.Context, string) error { return errNotLinux }
