package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/disk"
)

var errMoved = errors.New("the copy's folder has been moved or emptied")

// A Result says what a copy holds, and what was done to it.
type Result struct {
	Files int   // that the site lists
	Bytes int64 // their sizes together
	Ahead bool  // the holders that answered have older files, so the copy kept to its last list
	// Unchecked says that the list came from a follower whose first holder is out of reach, and may have later files.
	Unchecked bool

	Fetched  int      // files that were written
	Received int64    // bytes of them that came from the site
	Removed  int      // files that the site has dropped, and that went to the bin
	Replaced int      // files whose earlier version went to the bin
	Erased   int      // files that left the bin early, because the disk needed the room
	Dropped  []string // files that the site does not have, and that were kept
	Damaged  []string // those of them that Verify has found damaged, and that nothing can repair
	Renamed  []string // the names in the copy of what this system refuses under the site's names
	SetAside []string // where files that had been changed in the copy now lie, from the copy's top
}

// A pass has the folder open, and lasts until nothing is left to compare or on its way.
// One goroutine changes all names. Others fetch, read and sync contents, and hand them back to it.
type pass struct {
	*Copy
	result  *Result
	lasting bool                      // the goal may change meanwhile, and failed names are tried again after a rest
	list    *listing                  // is set if the goal is a site's list
	mending *Mending                  // is set if the folder is the member's own
	lent    *connection               // is used before any other is dialled
	arrived map[filelist.Entry]string // contents that lie ready, by their keys
	// before is called once, before any name changes.
	before func(*os.Root) error
	// verify has every file read again.
	verify bool
	// found goes with mending. It has the stamp of each file when it was found to differ, and such a file goes to the bin.
	found map[string]disk.Stamp

	finishing   func(*content) // has a whole content verified
	root        *os.Root
	outOf, into opener // the folders of the last rename
	spellings   spelling.Index
	entered     sync.Map          // the names that are known to be real folders
	places      map[string]string // of folders
	used        map[string]bool   // the places that are ready
	touched     folderSet         // directories whose names have changed
	unsynced    map[string]bool   // own files that have new lines
	aside       map[string]string // for each place, where files are set aside
	batch       map[string]string // and where they are put in the bin
	batchTime   time.Time
	announced   bool // it has a file of announcements
	rounds      int
	fromBacklog bool      // this round is
	smallComing int       // contents
	asked       time.Time // when it began to fetch

	aimed    goal
	contents map[contentID]*content
	coming   map[string]*content // by name
	staged   map[string]*content // those that are on their way for a later edition, by name
	settled  map[string]*lack    // names that are right once the disk has been synced
	leftOver map[string]bool     // the unfinished files that it found
	transfer transfer
	finished inbox
	written  batch
	workers  workers

	reckon   bool  // the disk has lately been full
	overflow error // of the write that found it so, if that was since the last pass began
	leftOut  bool  // a file would not fit
	crowded  bool  // but would without the bin
}

func (p *pass) run(ctx context.Context) (err error) {
	p.places, p.touched, p.aside, p.batch = map[string]string{}, folderSet{}, map[string]string{}, map[string]string{}
	p.contents, p.coming, p.settled = map[contentID]*content{}, map[string]*content{}, map[string]*lack{}
	p.used, p.unsynced, p.asked = map[string]bool{}, map[string]bool{}, time.Now()
	p.staged = map[string]*content{}
	p.finished.ready = make(chan struct{}, 1)
	p.reckon, p.overflow = p.shortage.begin()
	fetched, received := p.result.Fetched, p.meter.received.Load()
	defer func() {
		if p.lent != nil {
			p.lent.Close()
		}
		p.shortage.note(err)
		p.shortage.end(p.overflow != nil, p.leftOut, p.result.Fetched > fetched)
		p.noteCramped(p.crowded || len(p.shortage.unbinned) > 0)
		p.result.Received += p.meter.received.Load() - received
	}()
	release, err := p.open()
	if err != nil {
		return err
	}
	for _, counter := range []*atomic.Int64{&p.meter.files, &p.meter.allFiles, &p.meter.bytes, &p.meter.allBytes} {
		counter.Store(0)
	}
	p.outOf.root, p.into.root = p.root, p.root
	working, stop := context.WithCancel(ctx)
	p.finishing = func(c *content) { p.finishSoon(working, c) }
	err = p.work(working)
	stop()
	p.workers.Wait()
	if err == nil {
		err = cmp.Or(p.adopted(), p.tidy())
	}
	if err = cmp.Or(err, p.flush()); err != nil {
		p.giveBack()
	}
	return cmp.Or(context.Cause(ctx), err, release())
}

func (p *pass) work(ctx context.Context) error {
	if p.verify {
		if err := p.findDamage(ctx); err != nil {
			return err
		}
		p.verify = false
	}
	var ticks <-chan time.Time
	if p.lasting {
		ticker := time.NewTicker(p.shortestRest())
		defer ticker.Stop()
		ticks = ticker.C
	}
	for {
		p.reckon = p.reckon || disk.TakesFewFiles(p.Folder) // no write would fail before the last was gone
		p.lock()
		changed := p.changed
		p.mu.Unlock()
		if changed && p.lasting { // so that a small copy is whole when it says that it has the change
			p.sweep()
		}
		if err := cmp.Or(p.redate(), p.compare(ctx, p.takeDirty())); err != nil {
			return err
		}
		for _, c := range p.announceWhole(p.finished.take()) {
			if err := cmp.Or(ctx.Err(), p.conclude(ctx, c)); err != nil {
				return err
			}
		}
		if err := cmp.Or(p.stage(ctx), p.flush(), p.shortage.overflow); err != nil {
			return err // after a full disk, the next pass makes room
		}
		p.lock()
		p.record.unfit, p.compacting = p.record.unfit || p.compacting, false
		p.mu.Unlock()
		if p.record.unfit || p.record.outdated() { // a pass may last for ever
			if err := p.reopenRecord(p.root); err != nil {
				return err
			}
		}
		p.transfer.findHelp(p)
		if p.hasWork() || p.wantsMore() {
			continue
		} else if len(p.contents) == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.finished.ready:
		case <-p.woken:
		case <-ticks:
			if !p.isInPlace() {
				return errMoved
			}
			p.tick()
		}
	}
}

// isInPlace reports whether the open folder still has the copy's path and its record.
func (p *pass) isInPlace() bool {
	open, _ := p.root.Stat(".")
	named, _ := os.Stat(p.Folder)
	return open != nil && named != nil && os.SameFile(open, named) && p.record.isIn(p.root)
}

// giveBack leaves to the next pass whatever this one had not finished.
func (p *pass) giveBack() {
	p.lock()
	defer p.mu.Unlock()
	p.staging.due = len(p.staging.names) > 0
	p.resumes = p.lasting || len(p.backlog.files) > 0
	for name, l := range p.lacks {
		if l.until.IsZero() || disk.Full(l.err) {
			p.dirty[name] = true
		}
	}
}

// takeDirty returns the names to compare, each with its lack, and makes the present goal the pass's.
func (p *pass) takeDirty() map[string]*lack {
	p.lock()
	whole, aimed, sources := p.whole, p.goal, p.sources
	p.mu.Unlock()
	p.transfer.keepOnly(sources)
	var all []string
	var later backlog
	var ahead map[string]Moment
	if whole {
		all, later = p.survey(aimed)
		ahead = p.findAhead(aimed)
		all = slices.AppendSeq(all, maps.Keys(ahead))
	}
	p.lock()
	defer p.mu.Unlock()
	if whole {
		if now, follows := p.goal.(followed); follows { // it may have changed meanwhile
			maps.DeleteFunc(ahead, func(_ string, change Moment) bool { return now.known.Covers(change.Stamp) })
		}
		p.whole, p.known, p.ahead = false, true, ahead
		p.backlog, all = later, slices.AppendSeq(all, maps.Keys(p.lacks))
	}
	p.fromBacklog = whole || len(p.dirty) == 0 && p.wantsMore()
	if p.fromBacklog {
		all = append(all, p.backlog.take()...)
	}
	for _, name := range all {
		p.dirty[name] = true
	}
	p.aimed, p.resumes = p.goal, false
	round := make(map[string]*lack, len(p.dirty))
	for name, l := range p.failures {
		if len(p.dirty) == 0 || !p.lasting {
			break
		} else if errors.Is(l.err, errSameName) { // the other may have gone
			p.dirty[name] = true
		}
	}
	for name := range p.dirty {
		if p.lacks[name] == nil {
			p.lacks[name] = &lack{}
		}
		round[name] = p.lacks[name]
		round[name].until = time.Time{}
	}
	p.dirty = map[string]bool{}
	return round
}

// outcome notes that a name is as it is wanted, or why it is not.
func (p *pass) outcome(name string, l *lack, err error) {
	if err == nil {
		p.settled[name] = l
		return
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok && !isBroken(err) {
		err = pathErr.Err // its path is the site's text, and not fit for a terminal
	} else if linkErr, ok := errors.AsType[*os.LinkError](err); ok {
		err = linkErr.Err
	}
	if !errors.Is(err, errNoRoom) {
		p.shortage.note(err)
	}
	p.lock()
	defer p.mu.Unlock()
	if p.lacks[name] == nil {
		p.lacks[name] = l
	}
	p.failed[name] = true
	l.err, l.rest = err, min(max(2*l.rest, p.shortestRest()), longestRest)
	if disk.Full(err) { // another program may make room at any time
		l.rest = p.shortestRest()
	} else if !isBroken(err) {
		l.tries++
	}
	l.until = time.Now().Add(l.rest)
}

// wait leaves a name lacking until the goal has its hash.
func (p *pass) wait(l *lack) {
	p.lock()
	defer p.mu.Unlock()
	l.err, l.current = nil, true
}

// flush makes the changes of names durable, and only then counts them as done.
func (p *pass) flush() error {
	p.closeFolders()
	if time.Since(p.batchTime) > time.Minute {
		clear(p.batch)
	}
	err := cmp.Or(p.syncHistory(), p.syncNames())
	if err == nil {
		err = p.record.release()
	}
	if err := cmp.Or(err, p.record.sync()); err != nil {
		return err
	} else if p.endAnnouncements(); len(p.settled) == 0 {
		return nil
	}
	p.lock()
	for name, l := range p.settled {
		delete(p.shortage.unbinned, name)
		if delete(p.doubted, name); p.lasting && p.goal.at(name).leave {
			p.doubted[name] = true
		}
		if p.lacks[name] == l && !p.dirty[name] {
			delete(p.lacks, name)
		}
	}
	if len(p.lacks) == 0 {
		p.lacks = map[string]*lack{} // a map never gives its memory back
	}
	p.err = nil
	p.mu.Unlock()
	p.settled = map[string]*lack{}
	p.notify()
	return nil
}
