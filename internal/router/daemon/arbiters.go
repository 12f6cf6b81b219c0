package daemon

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/arbiter"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
)

// This file makes the daemon a holders.Arbitration.

func (r siteRouter) AskArbiters(q arbiter.Question) (v arbiter.Verdict) {
	r.d.With(func(now time.Duration, n *node.Node) { v = n.AskArbiters(now, q) })
	return v
}

func (r siteRouter) RememberedDoors() []claim.Address {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	return r.d.node.RememberedDoors()
}

func (r siteRouter) Awaited(block claim.Address) []claim.Address {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	return slices.Concat(r.d.notices.grants[block], r.d.notices.awaited[block])
}

func (r siteRouter) Revocations(block claim.Address) (addresses []claim.Address, given bool) {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	given = true
	for _, owed := range r.d.notices.owed {
		if owed.block == block {
			addresses, given = append(addresses, owed.at), given && r.d.node.Directory().Has(owed.at)
		}
	}
	return addresses, given
}

func (r siteRouter) NewestWay() time.Time {
	if began := r.d.newestWay.Load(); began != nil {
		return *began
	}
	return time.Time{}
}

// noteNewWay is called by the node, under the lock.
func (d *Daemon) noteNewWay(began time.Duration) {
	ago := d.engine.Now() - began // first, so that the result is never too early
	d.newestWay.Store(new(time.Now().Add(-ago)))
	for _, s := range d.sites {
		if s.Following != nil {
			s.Notify()
		}
	}
}

// AwaitWarned implements control.Warner.
func (d *Daemon) AwaitWarned(ctx context.Context, host string) (int, error) {
	s := d.siteAt(host)
	if s == nil {
		return 0, errNotHeld
	}
	ctx, cancel := context.WithTimeout(ctx, control.WarningWait)
	defer cancel()
	return s.AwaitWarned(ctx), nil
}
