package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// A change commits at one point: where state.json is replaced, or the keyring if the state stays as it is.
// Before that the keyring only gains secrets, so that a crash never leaves a claim whose key is lost.
// Its names, counts and erasures follow, so that no later command finishes a change that has failed.

// ErrKeysMayBeGone is the one error of RemoveKeys after which the router may no longer have the keys.
var ErrKeysMayBeGone = errors.New("keep the paper or backup that has the keys, since this router may no longer have them")

// Update changes the state durably, with other writers locked out. If change fails, nothing is written.
func (d *Dir) Update(change func(*State) error) error {
	unlock, err := d.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	state, err := d.changed(change)
	if err != nil {
		return err
	}
	return d.commit(state)
}

// changed returns the state as a change leaves it.
func (d *Dir) changed(change func(*State) error) (*State, error) {
	state, err := d.stateToChange()
	if err != nil {
		return nil, err
	}
	before, friends := state.ledger(), slices.Clone(state.Friends)
	if err := change(state); err != nil {
		return nil, err
	}
	d.keepFormerWords(state, friends)
	d.shelve(state, before)
	state.handDown(before)
	state.account(before, func(string) Key { return RandomKey() })
	return state, state.check()
}

func (d *Dir) commit(state *State) error {
	if d.has(state) {
		return disk.SyncDir(d.Path("")) // whoever wrote it may have been killed before that
	}
	return d.store(store.StateFile, state)
}

// has reports whether state.json holds exactly this state.
func (d *Dir) has(state *State) bool {
	stored, _ := store.ReadOptional(d.Path(store.StateFile)) // what cannot be read equals nothing
	var compact bytes.Buffer
	wanted, err := json.Marshal(state)
	return err == nil && json.Compact(&compact, stored) == nil && bytes.Equal(compact.Bytes(), wanted)
}

// updateBoth runs a change of the state and the keyring under the lock, and has write store the result.
func (d *Dir) updateBoth(change func(*State, *Keyring) error, write func(state *State, before, ring *Keyring) error) error {
	unlock, err := d.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	before, err := d.Keyring()
	if err != nil {
		return err
	}
	ring := before.clone()
	state, err := d.changed(func(state *State) error { return change(state, ring) })
	if err != nil {
		return err
	}
	return write(state, before, ring)
}

// UpdateKeys is Update with the keyring.
func (d *Dir) UpdateKeys(change func(*State, *Keyring) error) error {
	return d.updateBoth(change, func(state *State, before, ring *Keyring) error {
		if state.distrustStored(ring); d.has(state) {
			if err := d.commit(state); err != nil {
				return err
			}
			return d.replaceKeys(before, ring)
		}
		settings, _ := d.Config() // with no network no seed covers a key, so each is stored beforehand
		safe := before.gaining(ring, state, claim.NetworkNamed(settings.Network))
		if err := d.replaceKeys(before, safe); err != nil {
			return err
		}
		if err := d.commit(state); err != nil {
			if _, unread := d.State(); unread == nil && !d.has(state) {
				_ = d.replaceKeys(safe, before) // a secret that stays loses nothing
			}
			return err
		}
		// Whatever else the keyring fails to gain here, its seeds and the state bring back.
		if err := d.replaceKeys(safe, ring); err != nil && slices.ContainsFunc(safe.Keys, func(k BlockKey) bool { return ring.At(k.Host) == nil }) {
			return fmt.Errorf("the site is gone from this router, but its key is still here: %w. Run the command again", err)
		}
		return nil
	})
}

// LearnReaderKeys is Block.LearnReaderKey for each block whose key is at hand.
func (o Owner) LearnReaderKeys() {
	for i := range o.State.Blocks {
		if key, ok := o.Ring.KeyOf(o.Network, &o.State.Blocks[i]); ok {
			o.State.Blocks[i].LearnReaderKey(o.Network, key)
		}
	}
}

// RemoveKeys takes every seed and block key off the router, if keep finds that they are stored elsewhere. That runs under the lock.
func (d *Dir) RemoveKeys(network string, keep func(*State, *Keyring) error) error {
	return d.updateBoth(func(state *State, ring *Keyring) error {
		Owner{Network: claim.NetworkNamed(network), State: state, Ring: ring}.LearnReaderKeys()
		hadKeys, paper := len(ring.Seeds)+len(ring.Keys) > 0, state.Paper
		err := keep(state, ring)
		if replacesPaper := paper != (Key{}) && paper != state.Paper; hadKeys || replacesPaper {
			state.noteKeysRemoved()
		}
		return err
	}, func(state *State, before, after *Keyring) error {
		if err := d.commit(state); err != nil {
			return err
		}
		err := store.WipeAfter(d.Path(store.KeysFile), true, func() error { return d.store(store.KeysFile, after.emptied()) })
		if now, _ := d.Keyring(); err != nil && !reflect.DeepEqual(now, before) { // the disk can fail after the file is replaced
			return fmt.Errorf("%w: %w. They may also still be on its disk", ErrKeysMayBeGone, err)
		}
		return err
	})
}

func (d *Dir) replaceKeys(stored, ring *Keyring) error {
	if reflect.DeepEqual(stored, ring) {
		return nil
	}
	return store.WipeAfter(d.Path(store.KeysFile), false, func() error { return d.store(store.KeysFile, ring) })
}

func (r *Keyring) clone() *Keyring {
	c := *r
	c.Seeds, c.Keys = slices.Clone(r.Seeds), slices.Clone(r.Keys)
	return &c
}

// gaining returns r with the secrets that only after has. It leaves out a key that a seed and the state's
// claim will bring back, since "wick rekey --all" would claim that block although the command had failed.
func (r *Keyring) gaining(after *Keyring, state *State, network claim.Network) *Keyring {
	gained := r.clone()
	if after.Removed { // or a kill would leave another's seed as the first
		gained.Removed, gained.Own = true, after.Own
	}
	for _, seed := range after.Seeds {
		gained.AddSeed(seed)
	}
	for _, key := range after.Keys {
		if b := state.BlockAt(key.Address()); b != nil {
			if _, ok := gained.KeyOf(network, b); ok {
				continue
			}
		}
		if gained.At(key.Host) == nil {
			gained.Keys = append(gained.Keys, key)
		}
	}
	return gained
}
