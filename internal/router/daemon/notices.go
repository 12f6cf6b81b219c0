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

// notices is what one state has to tell the mesh about dead links, and listens for. See home.Notice.
type notices struct {
	owed    []owedNotice
	awaited map[claim.Address][]claim.Address // by block
}

type owedNotice struct {
	home.Notice
	block, at claim.Address
	stayDark  bool
}

// noticesOf takes a key operation for each link, so it must not run under the lock.
func noticesOf(network claim.Network, state *home.State) *notices {
	ns := &notices{awaited: map[claim.Address][]claim.Address{}}
	for i := range state.Blocks {
		b := &state.Blocks[i]
		for _, n := range b.Notices() {
			ns.owed = append(ns.owed, owedNotice{n, b.Address, n.Address(network), b.StayDark})
		}
		if awaited := b.Awaited(network); len(awaited) > 0 {
			ns.awaited[b.Address] = awaited
		}
	}
	return ns
}

// mesh may only be used under the lock.
func (d *Daemon) mesh() home.Mesh {
	return home.Mesh{Network: claim.NetworkNamed(d.config.Network), Has: d.node.Directory().Has}
}

// untold counts a block's notices that no friend is known to have stored. It runs under the lock.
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
		listening := len(seen.owed)+len(seen.awaited)+len(giving) > 0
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
		if len(giving) < noticesAtOnce && !mesh.Has(owed.at) && !slices.Contains(giving, owed.at) {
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
	return d.update(func(s *home.State) error {
		for i := range s.Blocks {
			s.Blocks[i].Heed(mesh)
		}
		return nil
	})
}

// update changes the stored state, and takes it up.
func (d *Daemon) update(change func(*home.State) error) error {
	if err := d.dir.Update(change); err != nil {
		return err
	}
	_ = d.reload(false) // its failures are noted as problems
	return nil
}
