package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// sweptAtOnce is how many of its own files a follower looks at in each rest, and with each change. That takes about 10 ms.
const sweptAtOnce = 1000

// A followed goal is one folder of an edition.
type followed struct {
	edition edition.Edition
	folder  edition.Folder
	known   edition.Vector // the edition's, with the stamps that have been given up
}

func (f followed) entries(name string) edition.Entries {
	return f.edition.At(edition.Path{Folder: f.folder, Name: name})
}

func (f followed) at(name string) want {
	entries := f.entries(name)
	w := want{Entry: filelist.Entry{Name: name}}
	if len(entries) > 0 {
		w.since.Stamp = slices.MaxFunc(entries, func(a, b edition.Entry) int { return cmp.Compare(a.At, b.At) }).Stamp
	}
	content, sure := entries.Sure()
	directory := f.edition.HasDirectory(edition.Path{Folder: f.folder, Name: strings.TrimSuffix(name, "/") + "/"})
	switch {
	case w.IsFolder():
		w.gone = !directory
	case !directory && !sure:
		kept := entries.Kept()
		w.leave, w.Size, w.Sum = true, kept.Size, kept.Sum
	case !directory && content.IsFile():
		short, hashed := content.Short()
		w.Size, w.Sum, w.setBack = content.Size, content.Sum, hashed && slices.Contains(entries[0].Earlier, short)
	default:
		w.gone = true
	}
	return w
}

func (f followed) names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range f.edition.List(f.folder) {
			if !yield(name) {
				return
			}
		}
	}
}

func (f followed) changedSince(seen edition.Vector) (names []string) {
	for p := range f.edition.ChangedSince(seen) {
		if p.Folder == f.folder {
			names = append(names, p.Name)
		}
	}
	return names
}

// Follow makes one folder of an edition the copy's goal, for Run to reach. It never waits for the disk.
// Its work, and that of Run, follows what has changed since the last call.
// A path that has had a change which the edition lacks stays as it is, unless that has been given up.
func (c *Copy) Follow(e edition.Edition, f edition.Folder, givenUp ...edition.Stamp) {
	c.lock()
	defer c.mu.Unlock()
	last, begun := c.goal.(followed)
	next := followed{edition: e, folder: f, known: e.Vector().With(givenUp...)}
	if !begun || last.folder != f || !e.Covers(last.edition.Vector()...) {
		c.goal, c.opened = nil, cmp.Or(c.opened, time.Now())
		c.aim(next, nil)
		return
	}
	c.aim(next, slices.Values(next.changedSince(last.edition.Vector())))
	if !slices.Equal(last.known, next.known) {
		for name, change := range c.ahead {
			if next.known.Covers(change.Stamp) {
				delete(c.ahead, name)
				c.lacks[name], c.dirty[name] = &lack{}, true
			}
		}
	}
}

// findAhead returns the paths whose last change a goal does not know of, as when a follower's directory is older than its copy.
func (c *Copy) findAhead(g goal) map[string]Moment {
	aimed, follows := g.(followed)
	if !follows {
		return nil
	}
	ahead := map[string]Moment{}
	note := func(e filelist.Entry, change Moment) {
		if !e.IsFolder() && change.Stamp.Count > 0 && !aimed.known.Covers(change.Stamp) {
			ahead[e.Name] = change
		}
	}
	for v := range c.endedOn(c.historyDays()...) {
		if v.End == Deleted && c.record.get(v.Name).Name == "" {
			delete(ahead, v.Name)
			note(v.Entry, v.Until)
		}
	}
	for had := range c.record.from("") {
		note(had.Entry, had.since)
	}
	return ahead
}

// AheadNames returns, in order, the paths whose last change the goal lacks. Has says what the copy has there, if anything.
func (c *Copy) AheadNames() []string {
	c.lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.ahead))
}

// isAhead reports whether a want would set a path back. One that changes nothing ends that for good.
func (p *pass) isAhead(w want) bool {
	had := p.record.get(w.Name)
	p.lock()
	defer p.mu.Unlock()
	_, ahead := p.ahead[w.Name]
	if same := w.gone && had.Name == "" || w.live() && had.Entry == w.Entry; w.leave || same {
		delete(p.ahead, w.Name)
		return false
	}
	return ahead
}

// Run keeps the folder at its goal until ctx ends. While there is nothing to write, it has nothing open.
func (c *Copy) Run(ctx context.Context) {
	c.lock()
	woken := c.woken
	c.mu.Unlock()
	ticker := time.NewTicker(c.shortestRest())
	defer ticker.Stop()
	for ctx.Err() == nil {
		news := woken
		if c.hasWork() {
			err := (&pass{Copy: c, result: &Result{}, lasting: true}).run(ctx)
			if ctx.Err() != nil {
				return
			}
			c.lock()
			c.err = err
			c.mu.Unlock()
			c.notify()
			if err != nil && (!disk.Full(err) || !c.shortage.mayHelp) {
				news = nil
			} else if c.hasWork() {
				continue
			}
		}
		select {
		case <-ctx.Done():
		case <-news:
		case <-ticker.C:
			c.tick()
		}
	}
}

// tick finds the work that no change of the goal brings.
func (c *Copy) tick() {
	now := time.Now()
	c.retry(func(l *lack) bool { return !now.Before(l.until) })
	c.sweep()
}

// sweep looks at the next few of the copy's files, in case another program has changed them.
func (c *Copy) sweep() {
	c.lock()
	begun := c.known
	c.changed = false
	c.mu.Unlock()
	if !begun {
		return
	}
	root, err := os.OpenRoot(c.Folder)
	if err == nil {
		defer root.Close()
	}
	if err != nil || !c.record.isIn(root) {
		c.lock()
		c.whole = true
		c.mu.Unlock()
		return
	}
	there := opener{root: root}
	defer there.close()
	left, some := cmp.Or(c.swept, sweptAtOnce), c.record.from(c.unswept)
	c.unswept = ""
	for was := range some {
		if left == 0 {
			c.unswept = was.Name
			break
		}
		left--
		if (!there.finds(was) || c.mayBeDamaged(was.Name)) && !c.wantAt(was.Name).leave {
			c.compareAgain(was.Name)
		}
	}
}

// Check fails unless the folder has a copy. A mount point without its disk has none.
func (c *Copy) Check() error {
	if _, err := os.Stat(filepath.Join(c.Folder, ownFolder)); err != nil {
		return err
	}
	return disk.CheckInPlace(c.Folder)
}

// Has returns what has come from the site under a name. It never waits for the disk, and knows nothing before the record has been read.
func (c *Copy) Has(name string) (filelist.Entry, bool) {
	e := c.record.get(name).Entry
	return e, e.Name != ""
}

// Open returns a file with a hash: the one at a name, or else at any other, or in the bin. The name may be empty.
// It fails with fs.ErrNotExist if the copy has none.
func (c *Copy) Open(name string, sum filelist.Sum) (*os.File, error) {
	root, err := os.OpenRoot(c.Folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if err := c.loadOnce(); err != nil {
		return nil, err
	}
	if file := c.openStaged(root, sum); file != nil {
		return file, nil
	}
	for _, name := range append([]string{name}, c.record.namesOf(sum)...) {
		if file := c.openRecorded(root, name, sum); file != nil {
			return file, nil
		}
	}
	if v := c.history.find(sum); v.Place != "" {
		return disk.OpenIn(root, v.Place, os.O_RDONLY|syscall.O_NONBLOCK)
	}
	return nil, fs.ErrNotExist
}

// openRecorded returns nil unless a file has a hash. One whose stamp has changed is read to find out.
func (c *Copy) openRecorded(root *os.Root, name string, sum filelist.Sum) *os.File {
	c.record.naming.RLock()
	damaged := c.mayBeDamaged(name) // first, since the record takes that over
	was := c.record.get(name)
	if was.Name == "" || was.IsFolder() || was.Sum != sum {
		c.record.naming.RUnlock()
		return nil
	}
	file, err := disk.OpenIn(root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	var stamp disk.Stamp
	if err == nil {
		stamp, err = disk.StampOf(file)
	}
	c.record.naming.RUnlock()
	if err == nil && checksum(stamp) == was.stamp && !damaged {
		return file
	}
	c.compareAgain(name)
	if err == nil {
		if same, _ := pour(context.Background(), io.Discard, file, was.Entry); same {
			return file
		}
	}
	file.Close()
	return nil
}

// Held returns the files and folders that the copy's record has, in the order of their names.
func (c *Copy) Held() (held []filelist.Entry, _ error) {
	if err := c.loadOnce(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for had := range c.record.from("") {
		held = append(held, had.Entry)
	}
	return held, nil
}
