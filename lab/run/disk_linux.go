package run

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/lab/workload"
)

// provision makes the router's folder, with its identity, friends and owner's keys. With claims, it
// also holds and serves the blocks of time 0.
func (r *router) provision(ctx context.Context, withClaims bool) error {
	if _, err := os.Stat(r.dir); err == nil {
		return fmt.Errorf("%s is left from another run: remove it, or choose another folder for the disks", r.dir)
	}
	uplink := strconv.FormatFloat(float64(r.m.w.ConfiguredKbit(r.m.ends[r.id]))/1000, 'f', -1, 64)
	address := r.address().String()
	if err := r.wick(ctx, "init", "--network", networkName, "--listen", address, "--proxy", address, "--uplink", uplink); err != nil {
		return err
	}
	// Version 1 of the stored format, which every later router reads.
	identity, err := json.Marshal(map[string]any{"version": 1, "secret": home.Key(r.m.keys.routerSecret(r.id))})
	if err := cmp.Or(err, store.WriteFile(filepath.Join(r.dir, "identity.json"), identity)); err != nil {
		return err
	}
	return r.update(func(state *home.State, ring *home.Keyring) error {
		for _, end := range r.m.ends[r.id] {
			key := node.TunnelKey(r.m.keys.routerSecret(end.Friend)).Public()
			at := r.m.shaper.FriendAddress(end.Link, r.id).String()
			if err := state.AddFriend(fmt.Sprint("r", end.Friend), home.Key(key), []string{at}); err != nil {
				return err
			}
		}
		for _, block := range r.firstBlocks {
			ring.Keys = append(ring.Keys, r.m.keys.ownersKey(block))
			if !withClaims {
				continue
			}
			held := r.m.keys.firstClaim(block, *cmp.Or(r.m.Legs, new(home.DefaultLegs)))
			if held.Services, err = r.servicesOf(ctx, block); err != nil {
				return err
			}
			held.Depot, held.WideLeg = r.m.isBusy(block), r.m.isBusy(block)
			state.Blocks = append(state.Blocks, held)
		}
		return nil
	})
}

func (r *router) update(change func(*home.State, *home.Keyring) error) error {
	dir, err := home.Open(r.dir)
	if err != nil {
		return err
	}
	return dir.UpdateKeys(change)
}

// state is what the router's disk says it should do, or nothing if the disk is being replaced.
func (r *router) state() *home.State {
	if dir, err := home.Open(r.dir); err == nil {
		if state, err := dir.State(); err == nil {
			return state
		}
	}
	return new(home.State)
}

func (r *router) heldBlock(block int) *home.Block { return r.state().Block(blockName(block)) }

func (r *router) oldDisk() string { return r.dir + ".old" }

// keepOldDisk copies the disk of a router that will later restart with it.
func (r *router) keepOldDisk() error {
	needed := slices.ContainsFunc(r.m.w.Events, func(e workload.Event) bool { return e.Disk == workload.DiskOld && e.Router == r.id })
	if !needed {
		return nil
	}
	return copyFiles(r.dir, r.oldDisk())
}

func (r *router) changeDisk(ctx context.Context, restart workload.Event) error {
	if restart.Disk == workload.DiskKept {
		return nil
	}
	if err := os.RemoveAll(r.dir); err != nil {
		return err
	}
	if restart.Disk == workload.DiskEmpty {
		return r.provision(ctx, false)
	}
	if err := copyFiles(r.oldDisk(), r.dir); err != nil {
		return err
	}
	return r.makeStale(r.m.w.StaleBlocks(restart))
}

// copyFiles copies a running router's folder, leaving out sockets and files that vanish meanwhile.
func copyFiles(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(to, name), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		if err := copyFile(filepath.Join(from, name), filepath.Join(to, name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// copyFile leaves the copying to the kernel, so on XFS and Btrfs a copy takes no room until it is changed.
func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = target.ReadFrom(source)
	return errors.Join(err, target.Sync(), target.Close())
}
