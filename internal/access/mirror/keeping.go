package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// This file has all that package history may read and change of a copy.

// HasRecord reports whether the folder has been a copy of this Site.
func (c *Copy) HasRecord() bool { return c.has(c.own(recordFile)) }

func (c *Copy) has(name string) bool {
	_, err := os.Lstat(filepath.Join(c.Folder, name))
	return err == nil
}

// Places returns the copy's top, as "", and the disks that are mounted in it, each with a final slash. Each has its own bin.
func (c *Copy) Places() []string { return c.allPlaces() }

// Versions goes through what the copy has and has had. A current version's Place is its name.
// The present comes first, so a version that ends meanwhile is given twice, and not left out.
func (c *Copy) Versions(ctx context.Context) (iter.Seq[Version], error) {
	err := c.inRoot(func(root *os.Root) error { return c.adoptBin(ctx, root) })
	return func(yield func(Version) bool) {
		for had := range c.record.from("") {
			if !yield(Version{Entry: had.Entry, From: had.since, End: Current, Place: had.Name}) {
				return
			}
		}
		c.allEnded()(yield)
	}, err
}

func (c *Copy) inRoot(do func(*os.Root) error) error {
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := c.loadOnce(); err != nil {
		return err
	}
	return do(root)
}

// HasDayBefore reports whether the ledger or a bin has anything from a day before some time's, by the machine's own clock.
func (c *Copy) HasDayBefore(at time.Time) bool {
	days := c.historyDays()
	for _, place := range c.allPlaces() {
		days = append(days, c.daysIn(place+BinFolder)...)
	}
	return slices.ContainsFunc(days, at.After)
}

// OutOfStep returns the names at which a follower's copy may not be as its goal is, or whose content the goal does not know.
// It reports false if there are more than most, or it cannot tell. It never waits for the disk.
func (c *Copy) OutOfStep(most int) (names []string, known bool) {
	c.lock()
	defer c.mu.Unlock()
	if !c.known || c.whole || len(c.backlog.files) > 0 || len(c.lacks)+len(c.doubted) > most {
		return nil, false
	}
	return slices.AppendSeq(slices.Collect(maps.Keys(c.lacks)), maps.Keys(c.doubted)), true
}

// Seen returns the changes that a follower's goal has. It never waits for the disk.
func (c *Copy) Seen() edition.Vector {
	c.lock()
	defer c.mu.Unlock()
	goal, _ := c.goal.(followed)
	return goal.edition.Vector()
}

// Stranded returns the names that still have a version which has ended, each with whether its copying has failed, as on a full disk.
// It reports false if the copy has yet to compare its names.
func (c *Copy) Stranded() (failed map[string]bool, known bool) {
	c.lock()
	defer c.mu.Unlock()
	failed = map[string]bool{}
	for name, l := range c.lacks {
		if had, w := c.record.get(name), c.goal.at(name); had.Name != "" && !had.IsFolder() && !w.leave && (w.gone || w.Entry != had.Entry) {
			failed[name] = l.err != nil
		}
	}
	return failed, c.known && !c.whole
}

// Latest returns a time that no version began or ended after. It never waits for the disk.
func (c *Copy) Latest() time.Time {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	return time.UnixMilli(c.history.latest)
}

// Redate has Run bring all later times back to one, since a clock that was ahead has given them.
func (c *Copy) Redate(to time.Time) {
	c.lock()
	defer c.mu.Unlock()
	c.redating = to.UnixMilli()
	raise(c.woken)
}

// Store adds lines to the ledger, and then replaces the OrdersFile. Both are durable when it returns.
func (c *Copy) Store(lines []Version, orders []byte) error {
	return c.inRoot(func(root *os.Root) error {
		c.history.writing.Lock()
		defer c.history.writing.Unlock()
		var text strings.Builder
		for _, v := range lines {
			text.WriteString(v.String() + "\n")
		}
		if err := root.MkdirAll(historyFolder, 0o777); err != nil {
			return err
		} else if name := dayFile(time.Now()); len(lines) > 0 {
			if err := cmp.Or(appendTo(root, name, text.String()), syncFile(root, name)); err != nil {
				return err
			}
		}
		return cmp.Or(replace(root, OrdersFile, bytes.NewBuffer(orders)), disk.SyncDir(filepath.Join(c.Folder, historyFolder)))
	})
}

// Erase removes the picked versions that have ended, with their lines. The line of a file that cannot be removed stays.
func (c *Copy) Erase(pick func(Version) bool) error {
	return c.inRoot(func(root *os.Root) (err error) {
		gone := func(v Version) bool {
			if !pick(v) {
				return false
			} else if v.Place == "" {
				return true
			} else if failed := eraseBinned(root, v.Place); failed != nil && !errors.Is(failed, fs.ErrNotExist) {
				err = failed
				return false
			}
			return true
		}
		h := &c.history
		h.writing.Lock()
		h.mu.Lock()
		waiting := h.unwritten
		h.mu.Unlock()
		left := slices.DeleteFunc(slices.Clone(waiting), gone)
		h.mu.Lock()
		h.unwritten = append(left, h.unwritten[len(waiting):]...)
		h.mu.Unlock()
		h.writing.Unlock()
		failed := c.rewriteLedger(root, func(v *Version) bool { return !gone(*v) })
		return cmp.Or(err, failed, c.compact(root))
	})
}

// compact rids the record of the names that the copy no longer has. One that runs leaves that to its next pass.
func (c *Copy) compact(root *os.Root) error {
	c.lock()
	runs := c.goal != nil || c.Clock != nil
	c.compacting = runs
	raise(c.woken)
	c.mu.Unlock()
	if runs {
		return nil
	}
	c.record.unfit = true
	return c.rewrite(root)
}

// EraseCurrent removes the picked files and folders of a copy that does not run. It leaves any that the copy's own member has changed.
func (c *Copy) EraseCurrent(pick func(Version) bool) error {
	return c.inRoot(func(root *os.Root) (err error) {
		for _, name := range slices.Backward(c.record.names()) { // so that a folder follows its files
			had := c.record.get(name)
			if !pick(Version{Entry: had.Entry, From: had.since, End: Current}) {
				continue
			} else if failed := removeUnchanged(root, had.Entry); failed != nil && !errors.Is(failed, fs.ErrNotExist) {
				err = failed
				continue
			}
			c.record.set(name, copied{})
		}
		for _, place := range c.allPlaces() { // nothing says which path an unfinished download was for
			err = errors.Join(err, root.RemoveAll(place+partsFolder))
		}
		return errors.Join(err, c.compact(root))
	})
}

func removeUnchanged(root *os.Root, e filelist.Entry) error {
	if e.IsFolder() {
		_ = root.Remove(e.Name) // unless something is left in it
		return nil
	}
	if info, err := root.Lstat(e.Name); err != nil || !disk.IsFile(info) || info.Size() != e.Size {
		return err
	} else if found, err := hashOf(root, e.Name, e.Size); err != nil || found.Sum != e.Sum {
		return err
	}
	return root.Remove(e.Name)
}

// OtherRecords returns when a mirror or another site's copy last wrote its record here, which it does after each change, and a hash of those records.
func (c *Copy) OtherRecords() (last time.Time, sum func() string) {
	entries, _ := os.ReadDir(filepath.Join(c.Folder, ownFolder)) // then it has no history either
	own := path.Base(c.own(recordFile))
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool {
		return !strings.HasPrefix(e.Name(), path.Base(recordFile)) || e.Name() == own || path.Ext(e.Name()) != ""
	})
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last, func() string {
		hash := sha256.New()
		for _, entry := range entries {
			text, _ := os.ReadFile(filepath.Join(c.Folder, ownFolder, entry.Name())) // then it counts as changed
			hash.Write(text)
		}
		return hex.EncodeToString(hash.Sum(nil))
	}
}
