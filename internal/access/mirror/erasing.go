package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// This file tells an erasure where a copy's texts lie, and removes them. A missing file counts as gone only if its disk is there.

// Away returns the Places whose disks are not there.
func (c *Copy) Away() []string {
	return slices.DeleteFunc(c.allPlaces(), func(place string) bool { return c.has(place + ownFolder) })
}

// Disk returns the one of a copy's Places in whose bin a version lies.
func (v Version) Disk() string {
	place, _, _ := strings.Cut(v.Place, BinFolder+"/")
	return place
}

// Stranded reports whether a follower's goal has ended a file that is still at its name. It also returns the goal's change,
// and whether the copying has failed, as on a full disk. It never waits for the disk.
func (c *Copy) Stranded(had filelist.Entry) (by edition.Stamp, failed, stranded bool) {
	c.lock()
	defer c.mu.Unlock()
	if _, ahead := c.ahead[had.Name]; c.goal == nil || ahead || had.IsFolder() {
		return by, false, false
	}
	w, l := c.goal.at(had.Name), c.lacks[had.Name]
	mayBeSame := w.leave || !w.gone && (w.Entry == had || w.Pending() && w.Size == had.Size)
	return w.since.Stamp, l != nil && l.err != nil, !mayBeSame
}

// Arriving returns the names that may yet get a version which one of some changes has ended, since a file on its way is finished first.
// It reports false if the copy has yet to compare its names with a goal that has those changes. It never waits for the disk.
func (c *Copy) Arriving(changes edition.Vector) (names []string, known bool) {
	c.lock()
	defer c.mu.Unlock()
	goal, follows := c.goal.(followed)
	if !follows || !c.known || c.whole || !goal.edition.Covers(changes...) {
		return nil, false
	}
	for name, l := range c.lacks {
		since := c.record.get(name).since.Stamp
		hasLater := since.Count > 0 && !changes.Covers(since)
		hadOthers := slices.ContainsFunc(goal.entries(name), func(e edition.Entry) bool { return len(e.Earlier) > 0 })
		if l.err == nil && !l.current && !hasLater && hadOthers && !strings.HasSuffix(name, "/") {
			names = append(names, name)
		}
	}
	return names, true
}

// Strays returns the files at a path, and under it, that the record lacks. What cannot be read counts as one.
func (c *Copy) Strays(top string) (names []string) {
	folded := sync.OnceValue(func() map[string]bool { // some disks list a name in another spelling
		all := map[string]bool{}
		for had := range c.record.from("") {
			all[spelling.Fold(had.Name)] = true
		}
		return all
	})
	isRecorded := func(name string) bool {
		c.record.naming.RLock()
		defer c.record.naming.RUnlock()
		return c.record.get(name).Name != ""
	}
	from := cmp.Or(filepath.FromSlash(top), ".")
	if !filepath.IsLocal(from) {
		return nil
	}
	_ = filepath.WalkDir(c.Folder+string(filepath.Separator)+from, func(at string, entry fs.DirEntry, err error) error { // this returns no error
		name, _ := filepath.Rel(c.Folder, at)
		name = filepath.ToSlash(name)
		switch hidden := name != "." && !edition.ValidName(name); {
		case err != nil && !disk.Absent(err):
			names = append(names, name)
		case err != nil:
		case hidden && entry.IsDir():
			return fs.SkipDir
		case !hidden && !entry.IsDir() && !isRecorded(name) && !folded()[spelling.Fold(name)] && c.has(name):
			names = append(names, name)
		}
		return nil
	})
	return names
}

// SetAside returns the Changed files by where they lie, each with the name that it had.
func (c *Copy) SetAside() map[string]string {
	names := map[string]string{}
	for _, at := range c.Changed() {
		_, numbered, _ := strings.Cut(at, ChangedFolder+"/")
		_, names[at], _ = strings.Cut(numbered, "/")
	}
	return names
}

// Nameless returns where the files lie that have been fetched, whole or in part, and have yet to take a name.
func (c *Copy) Nameless() (paths []string) {
	for _, place := range c.allPlaces() {
		files, _ := os.ReadDir(filepath.Join(c.Folder, place, partsFolder)) // Away tells of a disk that is not there
		for _, file := range files {
			paths = append(paths, place+partsFolder+"/"+file.Name())
		}
	}
	return paths
}

// HasFile reports whether a version's own file is there. One that was renamed, or has come back under another name, has none.
func (c *Copy) HasFile(v Version) bool { return v.Place != "" && c.has(v.Place) }

// Share gives a version that has no file one of its own, with the content that another has. Both are durable when it returns.
func (c *Copy) Share(ctx context.Context, from, to Version) error {
	return c.inRoot(func(root *os.Root) error {
		c.history.writing.Lock()
		defer c.history.writing.Unlock()
		place := ""
		for _, inner := range c.allPlaces() {
			if strings.HasPrefix(from.Place, inner) && len(inner) > len(place) && c.has(inner+ownFolder) {
				place = inner
			}
		}
		for at := time.Now().UTC(); to.Place == "" || c.has(strings.TrimSuffix(to.Place, to.Name)); at = at.Add(time.Millisecond) {
			to.Place = place + BinFolder + "/" + at.Format(batchLayout) + "/" + to.Name
		}
		if err := root.MkdirAll(path.Dir(to.Place), 0o777); err != nil {
			return err
		}
		if root.Link(from.Place, to.Place) != nil { // not every disk has second names
			if same, err := (&pass{Copy: c, root: root}).duplicate(ctx, from.Place, to.Place, to.Entry); err != nil || !same {
				return errors.Join(err, eraseBinned(root, to.Place))
			}
		}
		if err := (folderSet{}).addParents(to.Place).sync(c.Folder); err != nil {
			return err
		}
		name := dayFile(time.Now())
		return cmp.Or(addToDay(root, name, to.String()+"\n"), syncDay(root, name))
	})
}

// Erase removes the picked versions that have ended. A line goes only once its file is durably gone from a disk that is there.
func (c *Copy) Erase(pick func(Version) bool) error {
	return c.inRoot(func(root *os.Root) (err error) {
		removed, emptied := map[string]bool{"": true}, folderSet{}
		for v := range c.allEnded() {
			if removed[v.Place] || !pick(v) {
				continue
			}
			switch failed := eraseBinned(root, v.Place); {
			case failed != nil && !errors.Is(failed, fs.ErrNotExist):
				err = failed
			case failed != nil && !c.has(v.Disk()+ownFolder) && slices.Contains(c.allPlaces(), v.Disk()):
				err = fmt.Errorf("the disk at %s is not there", v.Disk())
			default:
				removed[v.Place] = true
				emptied.addParents(v.Place)
			}
		}
		if failed := emptied.sync(c.Folder); failed != nil {
			return failed
		}
		gone := func(v Version) bool { return removed[v.Place] && pick(v) }
		h := &c.history
		h.writing.Lock()
		h.mu.Lock()
		h.unwritten = slices.DeleteFunc(slices.Clone(h.unwritten), gone)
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
		away := c.Away()
		for _, name := range slices.Backward(c.record.names()) { // so that a folder follows its files
			had := c.record.get(name)
			if !pick(Version{Entry: had.Entry, From: had.since, End: Current}) || slices.ContainsFunc(away, func(place string) bool { return strings.HasPrefix(name, place) }) {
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
