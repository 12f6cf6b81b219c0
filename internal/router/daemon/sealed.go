package daemon

import (
	"fmt"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/sealing"
)

func (d *Daemon) newExchange() *sealing.Exchange {
	return sealing.New(sealing.Router{
		Dir: d.dir, Engine: d.engine, Recalled: d.recalled,
		Look: func() (*home.State, home.Config, bool) {
			return d.state, d.config, d.settled.Load() && d.node.CaughtUp()
		},
		Claimed: func(at claim.Address) bool { return d.node.Directory().Has(at) },
	})
}

// recalled puts into effect what friends have given back. The failures of a reload are noted as problems.
func (d *Daemon) recalled(state, settings bool, err error) {
	if err != nil {
		err = fmt.Errorf("cannot store what friends have kept of a later copy of this directory: %w", err)
	}
	_ = d.problems.note("sealed", err)
	if settings {
		_ = d.reload(onRequest)
	} else if state {
		_ = d.reload(unasked)
	}
}
