//go:build !linux

package run

import (
	"context"
	"errors"

	"lanternwick.org/wick/lab/trial"
)

var errNotLinux = errors.New("running real routers needs Linux; sim and report work here")

// Play plays this machine's share of the workload.
func Play(context.Context, Options) error { return errNotLinux }

// Try plays the plan on this machine alone.
func Try(context.Context, Options, *trial.Plan) (Trial, error) { return Trial{}, errNotLinux }

// ServeLabRouter runs an observer or a hostile router.
func ServeLabRouter(context.Context, string) error { return errNotLinux }
