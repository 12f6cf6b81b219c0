package daemon

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
)

// noticesAtOnce bounds the throwaway blocks that the router holds while it gives notices.
const noticesAtOnce = 32

// notices is what one state has to tell the mesh about dead links and grants, and listens for. See home.Notice.
type notices struct {
	owed    []owedNotice
	awaited map[claim.Address][]claim.Address // by block
	// grants are the notices that would show the state to be out of date, by block. Friends' are under the zero address.
	grants    map[claim.Address][]claim.Address
	addresses map[home.Notice]claim.Address
}

type owedNotice struct {
	home.Notice
	block, at claim.Address
	stayDark  bool
	openly    bool // it is offered to friends, and not sent through guards
}

// next takes a key operation for each link and new grant, so it must not run under the lock.
func (last *notices) next(network claim.Network, state *home.State) *notices {
	ns := &notices{awaited: map[claim.Address][]claim.Address{}, grants: map[claim.Address][]claim.Address{}, addresses: map[home.Notice]claim.Address{}}
	addressOf := func(n home.Notice) claim.Address {
		at, known := last.addresses[n]
		if !known {
			at = n.Address(network)
		}
		ns.addresses[n] = at
		return at
	}
	stayDark := slices.ContainsFunc(state.Blocks, func(b home.Block) bool { return b.StayDark })
	for _, w := range state.Withdrawn {
		ns.owed = append(ns.owed, owedNotice{Notice: w.Notice, at: addressOf(w.Notice), stayDark: stayDark, openly: w.Friend})
	}
	for _, g := range state.Grants() {
		ns.grants[g.Block] = append(ns.grants[g.Block], addressOf(g.Notice))
	}
	for _, f := range state.Follows {
		for _, folder := range f.Offer.Folders() {
			ns.grants[f.Link.Block] = append(ns.grants[f.Link.Block], folder.Ending.Block)
		}
	}
	for i := range state.Blocks {
		b := &state.Blocks[i]
		for _, n := range b.Notices() {
			ns.owed = append(ns.owed, owedNotice{Notice: n, block: b.Address, at: addressOf(n), stayDark: b.StayDark})
		}
		if awaited := b.Awaited(network); len(awaited) > 0 {
			ns.awaited[b.Address] = awaited
		}
	}
	return ns
}

// outOfDate reports whether the mesh knows of a withdrawal from a block that the state has yet to take in. It runs under the lock.
func (d *Daemon) outOfDate(block claim.Address) bool {
	return slices.ContainsFunc(d.notices.grants[block], d.node.Directory().Has)
}

// mesh may only be used under the lock.
func (d *Daemon) mesh() home.Mesh {
	return home.Mesh{Network: claim.NetworkNamed(d.config.Network), Has: d.node.Directory().Has}
}

// untold counts a block's notices that no friend is known to have stored. Those of grants have the zero address. It runs under the lock.
func (d *Daemon) untold(block claim.Address) (n int) {
	for _, owed := range d.notices.owed {
		if owed.block == block && !d.node.Directory().HasSaved(owed.at) {
			n++
		}
	}
	return n
}

// keepNotices gives the mesh the notices that it lacks, and heeds those that it has.
func (d *Daemon) keepNotices() {
	var giving []claim.Address
	for d.running.Err() == nil {
		seen := &notices{}
		var blocks int
		var heard []claim.Address
		d.With(func(now time.Duration, n *node.Node) {
			seen, blocks = d.notices, n.Directory().Len()
			giving, heard = d.giveNotices(now, giving), d.hearNotices(now)
		})
		if len(heard) > 0 && d.problems.note("notices", d.heed(heard)) != nil {
			newSignal().pause(d.running, retryAfter(false))
			continue
		}
		listening := len(seen.owed)+len(seen.awaited)+len(seen.grants)+len(giving) > 0
		// A notice is a new block, so the directory grows with each.
		_ = d.await(d.running, func() bool {
			return (d.notices != seen || listening && d.node.Directory().Len() != blocks) && d.node.CaughtUp()
		})
	}
}

// giveNotices holds each notice's block until the directory has it, and returns those that it holds.
func (d *Daemon) giveNotices(now time.Duration, giving []claim.Address) []claim.Address {
	mesh := d.mesh()
	giving = slices.DeleteFunc(giving, func(at claim.Address) bool {
		given := mesh.Has(at)
		if given {
			d.node.Release(now, at)
		}
		return given
	})
	for _, owed := range slices.Backward(d.notices.owed) {
		switch {
		case mesh.Has(owed.at):
		case owed.openly:
			b := owed.Block(mesh.Network)
			d.node.Directory().Offer(&claim.Record{Claim: b.Claim, Beacon: b.Key.Announce(&b.Claim, nil, claim.Salt{}, nil)})
		case len(giving) < noticesAtOnce && !slices.Contains(giving, owed.at):
			b := owed.Block(mesh.Network)
			b.StayDark = owed.stayDark
			d.node.Hold(now, d.holding(&b))
			giving = append(giving, owed.at)
		}
	}
	return giving
}

// hearNotices ends the visits of dead links without waiting for the disk, and returns the notices that say so.
func (d *Daemon) hearNotices(now time.Duration) (heard []claim.Address) {
	for _, grants := range d.notices.grants {
		for _, at := range grants {
			if d.node.Directory().Has(at) {
				heard = append(heard, at)
			}
		}
	}
	for block, awaited := range d.notices.awaited {
		before := len(heard)
		for _, at := range awaited {
			if d.node.Directory().Has(at) {
				heard = append(heard, at)
			}
		}
		if b := d.blocks[block]; b != nil && len(heard) > before {
			d.node.Hold(now, d.holding(b))
		}
	}
	return heard
}

func (d *Daemon) heed(heard []claim.Address) error {
	d.mu.Lock()
	mesh := d.mesh()
	d.mu.Unlock()
	mesh.Has = func(at claim.Address) bool { return slices.Contains(heard, at) }
	return d.takeUp(d.dir.Heed(mesh))
}

// takeUp reads the directory again after a change, unless that has failed.
func (d *Daemon) takeUp(err error) error {
	if err == nil {
		_ = d.reload(false) // its failures are noted as problems
	}
	return err
}
