package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// This file and erasing.go have all that package history may read and change of a copy.

// IsCopy reports whether any site has been copied into a folder.
func IsCopy(folder string) bool {
	_, err := os.Lstat(filepath.Join(folder, recordFile))
	return err == nil
}

// HasRecord reports whether the folder has been a copy of this Site.
func (c *Copy) HasRecord() bool { return c.has(c.own(recordFile)) }

func (c *Copy) has(name string) bool {
	_, err := os.Lstat(filepath.Join(c.Folder, name))
	return err == nil
}

// Places returns the copy's top, as "", and the disks that are mounted in it, each with a final slash. Each has its own bin.
func (c *Copy) Places() []string { return c.allPlaces() }

// Versions goes through what the copy has and has had. A current version's Place is its name.
// The present comes first, so a version that ends meanwhile is given twice, and not left out. With ErrUnread it still gives the rest.
func (c *Copy) Versions(ctx context.Context) (iter.Seq[Version], error) {
	err := c.inRoot(func(root *os.Root) error {
		if err := c.checkLedger(); err != nil {
			return err
		}
		return c.adoptBin(ctx, root)
	})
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

// LedgerDays returns the days that have a file in the ledger, in order. No such file is ever removed.
// A day whose file has been cut short is another day from then on, and has a space and the number of its cuts behind its date.
func (c *Copy) LedgerDays() (days []string, _ error) {
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	c.history.writing.Lock()
	defer c.history.writing.Unlock()
	files, err := os.ReadDir(filepath.Join(c.Folder, historyFolder))
	for _, file := range files {
		day, other := time.Parse(time.DateOnly, file.Name())
		if other != nil {
			continue
		} else if e, _ := extentOf(root, dayFile(day)); e.cuts > 0 {
			days = append(days, fmt.Sprint(file.Name(), " ", e.cuts))
		} else {
			days = append(days, file.Name())
		}
	}
	return days, err
}

// HasDayBefore reports whether the ledger or a bin has anything from a day before some time's, by the machine's own clock.
func (c *Copy) HasDayBefore(at time.Time) bool {
	days := slices.DeleteFunc(c.historyDays(), func(day time.Time) bool {
		info, err := os.Stat(filepath.Join(c.Folder, dayFile(day)))
		return err == nil && info.Size() == 0
	})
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
	if !c.known || c.whole || len(c.backlog.files) > 0 || len(c.lacks)+len(c.doubted)+len(c.staging.names) > most {
		return nil, false
	}
	names = slices.AppendSeq(slices.Collect(maps.Keys(c.lacks)), maps.Keys(c.doubted))
	return slices.AppendSeq(names, maps.Keys(c.staging.names)), true
}

// Seen returns the changes that a follower's goal has. It never waits for the disk.
func (c *Copy) Seen() edition.Vector {
	c.lock()
	defer c.mu.Unlock()
	goal, _ := c.goal.(followed)
	return goal.edition.Vector()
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
			if err := cmp.Or(addToDay(root, name, text.String()), syncDay(root, name)); err != nil {
				return err
			}
		}
		return cmp.Or(replace(root, OrdersFile, bytes.NewBuffer(orders)), disk.SyncDir(filepath.Join(c.Folder, historyFolder)))
	})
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
