package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
)

// Reload implements control.Router. What cannot be applied is reported and
// left as it was; the rest takes effect.
func (d *Daemon) Reload(context.Context) error { return d.reload(false) }

func (d *Daemon) reload(starting bool) error {
	d.reloading.Lock()
	defer d.reloading.Unlock()
	if !starting && d.running.Err() != nil {
		return control.ErrNotRunning
	}
	// A typo in the settings must not keep a friend from being removed.
	config, configErr := d.dir.Config()
	state, err := d.dir.State()
	if err = cmp.Or(d.dir.Present(), err); err != nil && !starting {
		err = fmt.Errorf("%w: %w", control.ErrStale, err)
	}
	if d.problems.note("state", err) != nil || starting && configErr != nil {
		return cmp.Or(err, configErr)
	}
	if configErr != nil {
		config = d.config
	} else if configErr = d.applyFixed(&config); starting && configErr != nil {
		return configErr
	}
	d.loadAllowed()
	firstHops, firstHopsErr := chooseFirstHops(config, state)
	configErr = d.problems.note("settings", errors.Join(configErr, firstHopsErr))
	network := claim.NetworkNamed(config.Network)
	notices, offers := cmp.Or(d.notices, &notices{}).next(network, state), offersOf(home.Owner{Network: network, State: state})
	d.With(func(now time.Duration, n *node.Node) {
		d.config, d.state, d.notices = config, state, notices
		d.applyFriends(now, state)
		n.SetFirstHops(firstHops)
		n.SetUplink(config.UplinkKbit())
		d.applyBlocks(now, state)
		d.applySites(offers)
		d.applyServices()
		n.Tunnels().SetRateLimit(config.LimitBytesPerSecond())
		d.volume.limit = config.MonthlyBytes()
		d.judgeVolume(now)
	})
	_ = d.problems.note("editions", d.editions.prune(state))
	d.volume.wake.raise()
	d.changed.raise()

	d.reach.StopListening() // the member's own ports come first
	tasksErr := d.applyTasks(config, state)
	d.listenForStreams()
	d.reach.wake.raise()
	if starting {
		// Friends rely on this router, so only a missing proxy keeps it from starting.
		if running := d.tasks[proxyTask(config)]; running != nil {
			return running.err
		}
		return nil
	}
	return errors.Join(configErr, tasksErr)
}

// applyFixed deals with the settings that may fail to change, and puts the old
// value back into config where they do.
func (d *Daemon) applyFixed(config *home.Config) (err error) {
	if config.Network != d.config.Network {
		err = fmt.Errorf("the router stays on the network %q until you restart it: stop it, then run \"wick run\" again", d.config.Network)
		config.Network = d.config.Network
	}
	if config.Listen != d.config.Listen && !d.boundTo(config.Listen) {
		if bindErr := d.bind(config.Listen); bindErr != nil {
			config.Listen, err = d.config.Listen, errors.Join(err, bindErr)
		}
	}
	return err
}

// chooseFirstHops never widens the member's choice to everybody, even if all
// the friends it names are gone.
func chooseFirstHops(config home.Config, state *home.State) (ids []tunnel.PeerID, err error) {
	for _, name := range config.FirstHopFriends {
		if f := state.Friend(name); f != nil {
			ids = append(ids, f.ID)
		}
	}
	if len(ids) == 0 && len(config.FirstHopFriends) > 0 {
		const nobody = tunnel.MaxPeers
		return []tunnel.PeerID{nobody}, errors.New("none of first_hop_friends is a friend, so your blocks are not served: change it with \"wick set\"")
	}
	return ids, nil
}

// applyBlocks runs under the lock.
func (d *Daemon) applyBlocks(now time.Duration, state *home.State) {
	held := make(map[claim.Address]*home.Block, len(state.Blocks))
	for i := range state.Blocks {
		b := &state.Blocks[i]
		old := d.blocks[b.Address]
		delete(d.blocks, b.Address)
		switch {
		case b.Standing == home.Held:
			held[b.Address] = b
			if !reflect.DeepEqual(old, b) {
				d.node.Hold(now, d.holding(b))
			}
		case old != nil:
			d.node.Release(now, b.Address)
		}
	}
	for address := range d.blocks {
		d.node.Release(now, address)
	}
	d.blocks = held
}

func (d *Daemon) holding(b *home.Block) owner.Holding {
	mesh := d.mesh()
	admits := func(link claim.Link) bool { return b.AdmitsIn(mesh, link) || b.AdmitsHolder(link) }
	return owner.Holding{Claim: b.Claim, Key: b.Key, Legs: b.Legs, StayDark: b.StayDark, AllGuards: b.AllGuards, Secret: b.Secret(), Admits: admits}
}

// watch acts on the node's news, away from the lock.
func (d *Daemon) watch() {
	for wait := never; d.changed.pause(d.running, wait); {
		d.noticeFriends()
		wait = retryAfter(d.recordSuperseded())
	}
}

// recordSuperseded makes sure that a claim which has lost is not held again
// after a restart. It reports whether the disk is up to date.
func (d *Daemon) recordSuperseded() bool {
	var lost []claim.Claim
	d.mu.Lock()
	for address, b := range d.blocks {
		if d.node.Block(address).Superseded {
			lost = append(lost, b.Claim)
		}
	}
	d.mu.Unlock()
	if len(lost) == 0 {
		return true
	}
	if d.problems.note("superseded", d.dir.Supersede(lost...)) != nil {
		return false
	}
	d.log.Warn("a newer claim has replaced one that this router served; see \"wick status\"")
	_ = d.reload(false) // its failures are noted as problems
	return true
}
