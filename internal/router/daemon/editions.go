package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/holders"
)

// editions is how far the router has come with each site, by its editionName.
type editions struct {
	path     string
	saver    disk.Saver
	retrying atomic.Bool
	mu       sync.Mutex
	all      map[string]holders.Stored // replaced, never changed
	unsaved  bool
}

// editionName is a site's bare host name, and for a further folder its port and address.
func editionName(c holders.Config) string {
	if c.More {
		return fmt.Sprintf("%s:%d:%d", c.Block.Host(), c.Folder.Files.Port, c.Folder.Files.Host)
	}
	return c.Block.Host()
}

func (e *editions) load(path string) (err error) {
	e.path = path
	e.all, err = loadJSON[map[string]holders.Stored](path)
	return err
}

func (e *editions) of(name string) holders.Stored {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.all[name]
}

// mainOf returns the port of a block's main folder, or none. A folder's seal and the place of its copies depend on whether it is that,
// so one that has been numbered stays what it was. The folders are in the order of their ports.
func (e *editions) mainOf(block claim.Address, folders []home.Folder) home.Port {
	main := e.of(editionName(holders.Config{Block: block})).Ending
	at := slices.IndexFunc(folders, func(f home.Folder) bool { return main != home.Link{} && f.KnownBy(main) })
	if at < 0 {
		at = slices.IndexFunc(folders, func(f home.Folder) bool {
			return e.of(editionName(holders.Config{Block: block, Folder: f, More: true})).Heard == 0
		})
	}
	if at < 0 {
		return home.Port{}
	}
	return folders[at].Files
}

func (e *editions) keep(name string, edition holders.Stored, state *home.State) error {
	return e.change(func(all map[string]holders.Stored) { all[name] = edition }, state)
}

// change also drops the blocks that the member has forgotten, of which no trace may stay. It waits only briefly for the disk.
func (e *editions) change(change func(map[string]holders.Stored), state *home.State) error {
	e.mu.Lock()
	all := map[string]holders.Stored{}
	maps.Copy(all, e.all)
	change(all)
	maps.DeleteFunc(all, func(name string, _ holders.Stored) bool { return state.BlockAt(blockIn(name)) == nil })
	unsaved := e.unsaved || !maps.Equal(all, e.all)
	e.all, e.unsaved = all, unsaved
	if e.mu.Unlock(); !unsaved {
		return nil
	}
	return e.saver.Save(e.write)
}

// doubtCopies runs at a start. The mesh has no floor for a follower that had kept up when its disk, or its first holder's, was put back.
func (d *Daemon) doubtCopies() {
	state, err := d.dir.State()
	if d.startedOnCopy = d.dir.IsCopy(); err != nil || !d.startedOnCopy || d.editions.areAsWritten() {
		return
	}
	d.noteEditions(d.editions.change(func(all map[string]holders.Stored) {
		for name, stored := range all {
			stored.PutBack = true
			all[name] = stored
		}
	}, state))
}

func (e *editions) stampPath() string { return strings.TrimSuffix(e.path, ".json") + ".stamp" }

// stamp tells the file from each other that has had its name, or is empty. Every write makes a new file.
func (e *editions) stamp() string {
	file, err := os.Open(e.path)
	if err != nil {
		return ""
	}
	defer file.Close()
	sum := sha256.New()
	footing, unborn := disk.FootingOf(file)
	if _, err := io.Copy(sum, file); err != nil || unborn != nil || footing.Born == 0 {
		return ""
	}
	return fmt.Sprintf("%d %d %x\n", footing.File, footing.Born, sum.Sum(nil))
}

// areAsWritten reports whether the file is surely the last that was written here, whatever has happened to its owner or mode.
// A backup that is copied over the directory leaves that file too, but brings another content, or the stamp of an earlier one.
func (e *editions) areAsWritten() bool {
	stamp, err := os.ReadFile(e.stampPath())
	return err == nil && len(stamp) > 0 && string(stamp) == e.stamp()
}

func blockIn(name string) claim.Address {
	host, _, _ := strings.Cut(name, ":")
	address, _ := claim.ParseHost(host) // which is zero if it is damaged
	return address
}

func (e *editions) write() error {
	e.mu.Lock()
	all := e.all
	e.mu.Unlock()
	err := storeJSON(e.path, all)
	if err == nil {
		// It is written in place, so that a backup made of hard links has no earlier one.
		_ = os.WriteFile(e.stampPath(), []byte(e.stamp()), 0o600) // without it, a new owner or mode passes for a copy
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unsaved = err != nil || !maps.Equal(all, e.all)
	return err
}

// noteEditions takes the outcome of a write. After a failure it tries again, since the next change may be months away.
// A write that is only late is no problem until then.
func (d *Daemon) noteEditions(err error) {
	if !errors.Is(err, disk.ErrSlow) {
		_ = d.problems.note("editions", err)
	}
	if err == nil || d.editions.retrying.Swap(true) {
		return
	}
	time.AfterFunc(diskRetry, func() {
		if d.editions.retrying.Store(false); d.running.Err() != nil {
			return
		}
		err := d.editions.change(func(map[string]holders.Stored) {}, siteRouter{d}.State())
		if d.noteEditions(err); errors.Is(err, disk.ErrSlow) {
			_ = d.problems.note("editions", fmt.Errorf("%s is not written: %w", d.editions.path, err))
		}
	})
}

func (e *editions) prune(state *home.State) error {
	return errors.Join(e.change(func(map[string]holders.Stored) {}, state), pruneStocks(filepath.Dir(e.path), state))
}
