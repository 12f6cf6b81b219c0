// Package daemon runs a node as a router: it owns the sockets, the clock, the
// disk and the goroutines that the node itself does without.
package daemon

import (
	"context"
	"errors"
	"log/slog"
)

// Options are the settings that only Go code can give.
type Options struct {
	Log *slog.Logger // nil = no log
}

// Run runs the router in dir until ctx ends.
func Run(context.Context, string, Options) error {
	return errors.New("the router is not written yet")
}
