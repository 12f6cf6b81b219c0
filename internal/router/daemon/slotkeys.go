package daemon

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	files "lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/internal/router/suspend"
)

const (
	slotKeysFolder = "slot-keys"
	// dayKeysFile is of releases 0.5 and 0.6. It opens the hellos that their readers sent early, so it is wiped.
	dayKeysFile = "day-keys"
)

// slotKeyFolder is a slotkey.Disk.
type slotKeyFolder struct {
	path     string
	problems *problems
}

func newSlotKeyFolder(dir *home.Dir, problems *problems) slotKeyFolder {
	_ = wipe(dir.Path(dayKeysFile)) // the next start tries again
	return slotKeyFolder{dir.Path(slotKeysFolder), problems}
}

func wipe(path string) error {
	if err := files.WipeAfter(path, false, func() error { return os.Remove(path) }); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f slotKeyFolder) note(err error) error { return f.problems.note(f.path, err) }

func (f slotKeyFolder) Names() (names []string, _ error) {
	entries, err := os.ReadDir(f.path)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return names, f.note(err)
}

// Read takes a file that has gone for an empty one, whose keys are lost.
func (f slotKeyFolder) Read(name string) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(f.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (f slotKeyFolder) Write(name string, content []byte) error {
	path := filepath.Join(f.path, name)
	// Only the folder is made, so that a directory which has been deleted does not come back.
	if err := os.Mkdir(f.path, 0o700); err == nil {
		_ = disk.SyncDir(filepath.Dir(f.path)) // without it, a loss of power costs only round trips
	}
	return f.note(files.WipeAfter(path, false, func() error { return files.WriteFile(path, content) }))
}

func (f slotKeyFolder) Erase(name string, from, to int) error {
	file, err := os.OpenFile(filepath.Join(f.path, name), os.O_WRONLY, 0)
	if err != nil {
		return f.note(err)
	}
	_, err = file.WriteAt(make([]byte, to-from), int64(from))
	return f.note(errors.Join(err, file.Sync(), file.Close()))
}

func (f slotKeyFolder) Remove(name string) error { return f.note(wipe(filepath.Join(f.path, name))) }

// shutWait is less than the five seconds for which logind puts a sleep off.
const shutWait = 3 * time.Second

// heedSleep keeps the vault open only while the machine is sure to give a warning before it sleeps. It returns once that is known.
func (d *Daemon) heedSleep(watch suspend.Watcher) {
	if watch == nil {
		watch = suspend.Watch
	}
	known := newSignal()
	d.keepers.Go(func() {
		watch(d.running, func(state suspend.State) {
			d.With(func(_ time.Duration, n *node.Node) {
				n.HeedSleep(state)
			})
			if known.raise(); state == suspend.Imminent {
				ctx, cancel := context.WithTimeout(d.running, shutWait)
				defer cancel()
				_ = d.engine.Await(ctx, d.node.VaultIdle) // the machine sleeps anyway
				debug.FreeOSMemory()
			}
		})
	})
	known.pause(d.running, shutWait)
}
