package daemon

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// Status implements control.Router.
func (d *Daemon) Status(ctx context.Context) (control.Status, error) {
	status := d.statusWith(d.checkServices(ctx))
	d.describeSites(ctx, &status)
	return status, nil
}

func (d *Daemon) statusWith(health health) control.Status {
	d.engine.Lock()
	defer d.engine.Unlock()
	status := d.pulse(func(status control.Block, b *home.Block) control.Block {
		status.Host, status.BareHost = b.Host(), b.Address.Host()
		return health.addTo(status, b, d.servicesOf(b))
	})
	status.Network, status.Listen, status.Proxy, status.PID = d.config.Network, d.engine.Addr().String(), d.proxy, os.Getpid()
	status.Volume, status.Problems = d.volumeStatus(), d.problems.list()
	if err := d.archive.Err(); err != nil {
		status.Problems = append(status.Problems, "cannot store claims: "+err.Error())
	}
	if err := d.descriptors.problem(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	if !d.node.Status().KnowsDate {
		status.Problems = append(status.Problems, "this machine's date is a day or more from other routers', so a seizure could show which links were used: set its clock")
	}
	status.ClockBehind, status.ClockChecked = d.checkClock()
	d.describeReach(&status)
	status.Untold, status.UntoldDark = d.untold(claim.Address{}), d.untoldDark()
	for i := range d.state.Blocks {
		if b := &d.state.Blocks[i]; b.Standing == home.GivenUp { // which the status does not list
			status.Untold += d.untold(b.Address)
		}
	}
	return status
}

// Watch implements control.Watcher. It sets no timer, since the tunnels' tick wakes the router anyway.
func (d *Daemon) Watch(ctx context.Context, report func(control.Status) error) (err error) {
	for due := d.engine.Now(); err == nil; due = max(due+control.PulseEvery, d.engine.Now()) {
		if err = d.engine.Await(ctx, func() bool { return d.engine.Now() >= due }); err == nil {
			d.engine.Lock()
			pulse := d.pulse(func(status control.Block, _ *home.Block) control.Block { return status })
			d.engine.Unlock()
			err = report(pulse)
		}
	}
	return err
}

// pulse is the part of the status that needs no system call. It runs under the lock.
func (d *Daemon) pulse(complete func(control.Block, *home.Block) control.Block) control.Status {
	now, routing := d.engine.Now(), d.node.Status()
	status := control.Status{
		UptimeSeconds: int64(now / time.Second),
		StaysOn:       now-d.engine.WokeAt() >= wholeDay,
		Friends:       make([]control.Friend, 0, len(d.friends)),
		Doors:         routing.Doors,
		Claims:        routing.Directory.Blocks,
		CaughtUp:      routing.CaughtUp,
		Blocks:        make([]control.Block, 0, len(d.state.Blocks)),
		Efforts:       control.Efforts(d.node.Counts()),
	}
	c, counts := &status.Counters, d.engine.Counts()
	c.Dialled, c.Accepted = counts.Dialled, counts.Accepted
	c.UnreadMicros, c.DiskMicros = uint64(counts.Unread.Microseconds()), uint64(d.diskWait.Microseconds())
	c.Updates, c.RoutingBytes, c.Rejected = routing.UpdatesSent, routing.BytesSent, routing.Rejected+routing.Directory.Rejected
	c.DirectoryBytes, c.DirectoryReceived = routing.Directory.SentBytes, routing.Directory.ReceivedBytes
	c.SentBytes, c.SentDatagrams = counts.Sent.Bytes, counts.Sent.Datagrams
	c.ReceivedBytes, c.ReceivedDatagrams = counts.Received.Bytes, counts.Received.Datagrams
	c.StarvedMicros = uint64((d.node.HeldBack() + counts.HeldBack).Microseconds())
	c.DroppedDatagrams = d.node.Tunnels().Stats().Dropped
	for _, f := range d.state.Peers() {
		status.Friends = append(status.Friends, d.friendStatus(now, d.friends[f.Name]))
	}
	cutOff := status.CutOff() // its own door then serves as entry and herald, and nobody else can reach that
	split := slices.ContainsFunc(status.Friends, func(f control.Friend) bool { return f.Apart })
	if routing.Reading && !cutOff && !d.doubting() {
		status.Routes = status.Claims // every block that is known can be asked for
	}
	for i := range d.state.Blocks {
		if b := &d.state.Blocks[i]; b.Standing != home.GivenUp {
			block := d.blockStatus(b)
			block.Reachable = block.Reachable && !cutOff && !d.doubting()
			block = complete(block, b)
			if block.Reachable && split {
				block.Reachable, block.InPart = false, true
			}
			status.Blocks = append(status.Blocks, block)
		}
	}
	return status
}

func (d *Daemon) blockStatus(b *home.Block) control.Block {
	status := control.Block{Name: b.Name, Superseded: b.Standing == home.Superseded}
	status.Untold = d.untold(b.Address)
	if b.Standing == home.Held {
		held := d.node.Block(b.Address)
		status.Saved, status.Reachable, status.Superseded = held.Saved, held.Reachable, held.Superseded
		status.Crowded, status.Dark, status.GuardFull = held.Crowded, held.Dark, held.NoRoom
		status.DepotBytes, status.DepotRefused, status.NarrowLeg = held.InDepot, held.NoDepot, held.NarrowLeg
	}
	return status
}

// WaitSaved implements control.Router.
func (d *Daemon) WaitSaved(ctx context.Context, name string) error {
	var outcome error
	if err := d.engine.Await(ctx, func() bool {
		var b *home.Block
		if b, outcome = d.heldBlock(name); outcome != nil {
			return true
		}
		return d.node.Block(b.Address).Saved && d.untold(b.Address) == 0
	}); err != nil {
		return err
	}
	return outcome
}

// heldBlock finds a block that this router serves.
func (d *Daemon) heldBlock(name string) (*home.Block, error) {
	b := d.state.Block(name)
	switch {
	case b == nil || b.Standing == home.GivenUp:
		return nil, fmt.Errorf("this router has no site named %q: see \"wick status\"", name)
	case b.Standing == home.Superseded || d.node.Block(b.Address).Superseded:
		return nil, control.ErrSuperseded
	}
	return b, nil
}

// WaitCaughtUp implements control.Router.
func (d *Daemon) WaitCaughtUp(ctx context.Context) error {
	return d.engine.Await(ctx, d.node.CaughtUp)
}

// Claims implements control.Router.
func (d *Daemon) Claims(ctx context.Context, blocks []claim.Address) ([]claim.Claim, error) {
	const atOnce = 128 // reads share a turn of the loop, and fit in the directory's cache
	claims := make([]claim.Claim, len(blocks))
	for first := 0; first < len(blocks); first += atOnce {
		read := func() (all bool) {
			all = true
			for i := first; i < min(first+atOnce, len(blocks)); i++ {
				if claims[i] != (claim.Claim{}) {
					continue
				}
				if record, ok := d.node.Directory().Get(blocks[i]); ok {
					claims[i] = record.Claim
				} else if d.node.Directory().Has(blocks[i]) {
					all = false
				}
			}
			return all
		}
		if err := d.engine.Await(ctx, read); err != nil {
			return nil, err
		}
	}
	return claims, nil
}

// Blocks implements control.Router.
func (d *Daemon) Blocks(context.Context) ([]claim.Address, error) {
	d.engine.Lock()
	defer d.engine.Unlock()
	return d.node.Directory().Blocks(), nil
}

// checkClock returns by how many seconds this machine's clock is behind other routers', and whether enough of them have told.
// The caller holds the engine.
func (d *Daemon) checkClock() (behind int64, vouched bool) {
	_, vouched = d.node.Clock().Started()
	return d.node.Clock().Unix() - d.node.Clock().Own(), vouched
}
