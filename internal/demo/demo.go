// Package demo shows the main job on a small mesh of real processes.
package demo

import (
	"context"
	"errors"
	"io"
)

// Options configure Run.
type Options struct {
	Wick string    // the wick program; "" = this one
	Out  io.Writer // where the story is told
	Stay bool      // keep the mesh up afterwards, until ctx ends
}

// Run starts a mesh, hosts a page, and fetches it before and after a failure.
func Run(context.Context, Options) error {
	return errors.New("the demo is not written yet")
}
