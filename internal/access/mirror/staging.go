package mirror

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// A follower's copy goes from one whole edition to the next. So the contents of later editions are staged: they are fetched
// and verified like any, but stay among the unfinished files until the goal has them. See journal/whole-editions.md.

// staging is guarded by the Copy's lock.
type staging struct {
	of      []edition.Vector            // the goal's edition and the later ones, when names was made
	names   map[string][]filelist.Entry // each that those change, with the files that they bring there, the latest first
	lacks   map[filelist.Entry]*lack    // of the files that have failed
	ready   map[filelist.Sum]stagedFile
	due     bool  // a pass has yet to look at names
	arrived int64 // counts the files that have become ready
}

// A stagedFile has been verified and synced.
type stagedFile struct {
	filelist.Entry
	place string
}

func (f stagedFile) id() contentID { return contentID{contentKey(f.Entry), f.place} }

// Stage follows Follow, and names the editions that come after its goal, the earliest first. It never waits for the disk.
func (c *Copy) Stage(later []edition.Edition) {
	c.lock()
	goal, follows := c.goal.(followed)
	last := c.staging.of
	c.mu.Unlock()
	var of []edition.Vector
	for _, e := range later {
		of = append(of, e.Vector())
	}
	if len(of) > 0 {
		of = slices.Insert(of, 0, goal.edition.Vector())
	}
	if !follows || slices.EqualFunc(last, of, slices.Equal) {
		return
	}
	names := map[string][]filelist.Entry{}
	for i, e := range slices.Backward(later) {
		next := followed{edition: e, folder: goal.folder}
		for _, name := range next.changedSince(of[i]) {
			files := names[name]
			if w := next.at(name); w.live() && !w.IsFolder() && !w.Pending() {
				files = append(files, w.Entry)
			}
			names[name] = files
		}
	}
	c.lock()
	defer c.mu.Unlock()
	c.staging.of, c.staging.names, c.staging.due = of, names, true
	raise(c.woken)
}

// Holds reports whether the copy could give a file its name without fetching anything. It never waits for the disk.
func (c *Copy) Holds(e filelist.Entry) bool {
	return e.Size == 0 || c.record.get(e.Name).Entry == e || c.stagedPath(e.Sum) != "" || len(c.record.namesOf(e.Sum)) > 0 || c.history.find(e.Sum).Place != ""
}

func (c *Copy) stagedPath(sum filelist.Sum) string {
	c.lock()
	defer c.mu.Unlock()
	if file, ready := c.staging.ready[sum]; ready {
		return file.id().path()
	}
	return ""
}

// unstage is for a content that has taken its name, or is being written again.
func (c *Copy) unstage(sum filelist.Sum) {
	c.lock()
	defer c.mu.Unlock()
	delete(c.staging.ready, sum)
}

// openStaged returns nil unless a content is staged.
func (c *Copy) openStaged(root *os.Root, sum filelist.Sum) *os.File {
	if at := c.stagedPath(sum); at != "" {
		file, _ := disk.OpenIn(root, at, os.O_RDONLY) // it may just have taken its name
		return file
	}
	return nil
}

// wake has a pass try the files again that have failed and are picked. The caller holds the lock.
func (s *staging) wake(pick func(*lack) bool) {
	for _, l := range s.lacks {
		if !l.until.IsZero() && pick(l) {
			l.refused, l.until, s.due = nil, time.Time{}, true
		}
	}
}

func (s *staging) wants(e filelist.Entry) bool { return slices.Contains(s.names[e.Name], e) }

// stage sets out to get the later editions' files. Each name has one version on its way at most: the latest that has not failed.
func (p *pass) stage(ctx context.Context) error {
	p.lock()
	names, due := p.staging.names, p.staging.due
	p.staging.due = false
	p.mu.Unlock()
	if !due {
		return nil
	}
	p.dropUnwantedStaged()
	if p.reckon || len(names) == 0 { // on a full disk, a file's room is found only once it is the goal's
		return nil
	}
	p.rounds++
	if err := p.tidyOnce(); err != nil {
		return err
	}
	round := map[string]*lack{}
	var begun []*content
	for name, files := range names {
		e, l := p.nextToStage(files)
		if l == nil || p.coming[name] != nil || p.staged[name] != nil {
			continue
		}
		place, err := p.usePlace(path.Dir(name))
		if id := (contentID{contentKey(e), place}); err == nil && p.contents[id] == nil {
			c := p.newContent(ctx, id, name, l)
			c.staged, p.staged[name], round[name], begun = l, c, l, append(begun, c)
		}
	}
	slices.SortFunc(begun, func(a, b *content) int { return cmp.Compare(a.name, b.name) })
	p.begin(ctx, begun, round)
	return nil
}

// nextToStage returns the first of a name's files that does not rest, unless the copy has that or a later one. Its lack is then nil.
func (p *pass) nextToStage(files []filelist.Entry) (filelist.Entry, *lack) {
	for _, e := range files {
		if p.Holds(e) {
			break
		}
		p.lock()
		l := cmp.Or(p.staging.lacks[e], &lack{})
		rests := !l.until.IsZero()
		p.mu.Unlock()
		if !rests {
			return e, l
		}
	}
	return filelist.Entry{}, nil
}

// dropUnwantedStaged forgets what neither the goal nor a later edition has any use for.
func (p *pass) dropUnwantedStaged() {
	var unwanted []stagedFile
	var stray []*content
	p.lock()
	isWanted := func(e filelist.Entry) bool {
		return p.staging.wants(e) || p.lacks[e.Name] != nil && p.goal.at(e.Name).Entry == e
	}
	for e := range p.staging.lacks {
		if !p.staging.wants(e) {
			delete(p.staging.lacks, e)
		}
	}
	for sum, file := range p.staging.ready {
		if !isWanted(file.Entry) {
			delete(p.staging.ready, sum)
			unwanted = append(unwanted, file)
		}
	}
	for _, c := range p.staged {
		if len(c.wants) == 0 && !isWanted(c.named()) {
			stray = append(stray, c)
		}
	}
	p.mu.Unlock()
	for _, c := range stray {
		p.transfer.giveUp(p, c, errUnwanted)
	}
	for _, file := range unwanted {
		if p.contents[file.id()] == nil { // or else another name has come to want it
			p.discard(file.id().path())
		}
	}
}

func (c *content) named() filelist.Entry {
	return filelist.Entry{Name: c.name, Size: c.Size, Sum: c.Sum}
}

// concludeStaged comes first when a content is concluded. It reports whether that is done, since no name of the goal waits for it.
func (p *pass) concludeStaged(c *content) (done bool) {
	if p.staged[c.name] == c {
		delete(p.staged, c.name)
	}
	p.lock()
	s, e := &p.staging, c.named()
	s.due = s.due || len(s.names) > 0 // another version may have waited for this one
	if c.staged == nil || len(c.wants) > 0 {
		p.mu.Unlock()
		return false
	}
	if c.err == nil {
		s.ready[c.Sum], s.arrived, s.due = stagedFile{e, c.place}, s.arrived+1, true
	} else if !errors.Is(c.err, errUnwanted) {
		s.lacks[e] = c.staged
		p.restStaged(c)
	}
	keeps := c.err == nil || !errors.Is(c.err, errMismatch) && (s.wants(e) || p.goal.at(c.name).Entry == e)
	p.mu.Unlock()
	if c.err != nil {
		p.shortage.note(c.err)
		p.uncount(c, 0)
	}
	if !keeps {
		p.discard(c.path())
	}
	p.notify()
	return true
}

// restStaged has a content that has failed asked of another source, or else after a rest. The caller holds the lock.
func (p *pass) restStaged(c *content) {
	l := c.staged
	if !isSourceFault(c.err) || !p.refuse(l, c, c.err) {
		l.rest = min(max(2*l.rest, p.shortestRest()), longestRest)
		l.until = time.Now().Add(l.rest)
	}
}
