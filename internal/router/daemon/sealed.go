package daemon

import (
	"context"
	"fmt"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/sealing"
)

func (d *Daemon) newExchange() *sealing.Exchange {
	return sealing.New(sealing.Router{
		Dir: d.dir, Engine: d.engine, Recalled: d.recalled, PutBack: d.putBack, Leaving: d.leaving,
		Look: func() (*home.State, config.Config, bool) {
			return d.state, d.config, d.settled.Load() && d.node.CaughtUp()
		},
		Claimed: func(at claim.Address) bool { return d.node.Directory().Has(at) },
	})
}

// WaitKept implements control.Sealer.
func (d *Daemon) WaitKept(ctx context.Context) error { return d.sealing.WaitKept(ctx) }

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

// putBack tells the sites that the directory is an old one, although nothing in it shows that.
func (d *Daemon) putBack() {
	d.log.Warn("friends have kept something of a later copy of this directory, so it has been put back")
	if d.diskState.Swap(diskOld) == diskPresent {
		d.noteLoss()
	}
	var started []*site
	d.engine.Lock()
	for _, s := range d.sites {
		if s.started {
			started = append(started, s)
		}
	}
	d.engine.Unlock()
	for _, s := range started {
		s.PutBack()
	}
}

// HeardFriends implements holders.Router.
func (r siteRouter) HeardFriends() bool {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	return r.d.sealing.Heard(r.d.node)
}

// HeardAllFriends implements holders.Router.
func (r siteRouter) HeardAllFriends() bool {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	return r.d.sealing.HeardAll(r.d.state.Friends)
}

// WaitMarked implements holders.Router.
func (r siteRouter) WaitMarked(ctx context.Context, friends []home.Key) error {
	return r.d.sealing.WaitMarked(ctx, friends)
}
