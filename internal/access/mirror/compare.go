package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/disk"
)

// related returns the names of a round in order, with the folders on their way and whatever might have those names in their place.
func (p *pass) related(round map[string]*lack) []string {
	all := make(map[string]bool, len(round))
	for name := range round {
		all[name] = true
		for bare := strings.TrimSuffix(name, "/"); bare != "."; bare = path.Dir(bare) {
			if all[bare+"/"] && bare+"/" != name {
				break
			}
			for _, other := range []string{bare, bare + "/"} {
				if other != name && !all[other] && (p.record.get(other).Name != "" && p.Delete || p.aimed.at(other).live()) {
					all[other] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(all))
}

// compare does all for some names that needs no fetching, and sets out to get the contents that are still wanted.
func (p *pass) compare(ctx context.Context, round map[string]*lack) error {
	if len(round) == 0 {
		return nil
	}
	p.rounds++
	p.entered.Clear()
	clear(p.places)
	var live, gone []want
	for _, name := range p.related(round) {
		if round[name] == nil {
			round[name] = p.lackAt(name)
		}
		if err := p.stopVouching(name); err != nil {
			return err
		}
		switch w := p.wanted(name); {
		case p.isAhead(w):
			p.outcome(name, round[name], errAhead)
		case w.gone:
			p.detach(name)
			gone = append(gone, w)
		case w.leave:
			w.Entry = cmp.Or(p.record.get(name).Entry, w.Entry)
			if p.found == nil && !w.IsFolder() {
				_, _ = p.inStep(ctx, w) // so that a mending can have it
			}
			p.settled[name] = round[name]
		default:
			live = append(live, w)
		}
	}
	slices.Reverse(gone) // each folder after its content
	if err := p.respell(live, gone); err != nil {
		return err
	}
	folders, files, err := p.differences(ctx, live, round)
	if err != nil {
		return err
	}
	files = p.move(ctx, folders, files, gone, round)
	p.drop(ctx, gone, round)
	for _, w := range folders {
		p.outcome(w.Name, round[w.Name], p.makeFolder(ctx, w))
	}
	p.asked = time.Now()
	return cmp.Or(ctx.Err(), p.fetch(ctx, files, round))
}

// wanted is the goal's want. But a name that was set back, by a change which has since come into doubt, gets its version from the bin again.
func (p *pass) wanted(name string) want {
	w := p.aimed.at(name)
	if w.leave && p.lasting {
		last := p.history.last(name)
		w.leave = last.End != SetBack || last.Entry != w.Entry || p.history.find(w.Sum).Place == ""
	}
	return w
}

func (p *pass) lackAt(name string) *lack {
	p.lock()
	defer p.mu.Unlock()
	if p.dirty[name] || p.lacks[name] == nil { // a later round answers for the real one
		return &lack{}
	}
	return p.lacks[name]
}

// differences returns the folders to make sure of, and the files that the copy lacks.
func (p *pass) differences(ctx context.Context, live []want, round map[string]*lack) (folders, files []want, _ error) {
	unfit, absent := p.nameCheck(), map[string]bool{}
	for _, w := range live {
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		err := unfit(w.Name)
		if err == nil && w.IsFolder() {
			folders = append(folders, w)
			absent[path.Clean(w.Name)] = p.found == nil && p.hasNothingIn(path.Clean(w.Name))
			continue
		}
		var has bool
		if err == nil && !absent[path.Dir(w.Name)] {
			has, err = p.inStep(ctx, w)
		}
		switch c := p.coming[w.Name]; {
		case has || err != nil:
			p.detach(w.Name)
			p.outcome(w.Name, round[w.Name], err)
		case c != nil && c.missing.Load() <= w.Size+partSize:
			// A version that is on its way is finished first, or a file that keeps changing would never arrive.
		case w.Pending():
			p.detach(w.Name)
			p.wait(round[w.Name])
		default:
			p.detach(w.Name)
			files = append(files, w)
		}
	}
	return folders, files, nil
}

// hasNothingIn reports whether a folder is surely missing or empty.
func (p *pass) hasNothingIn(folder string) bool {
	if err := p.enter(folder); err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	open, err := disk.OpenIn(p.root, folder, os.O_RDONLY|syscall.O_NONBLOCK)
	if err == nil {
		_, err = open.Readdirnames(1)
		open.Close()
	}
	return errors.Is(err, io.EOF)
}

// inStep reports whether the copy has a file as it is wanted, whoever put it there. It fails if the name leads to another.
func (p *pass) inStep(ctx context.Context, w want) (bool, error) {
	stamp, err := p.stampAt(w.Name)
	if errors.Is(err, spelling.ErrAlias) {
		return false, err
	} else if p.found != nil {
		p.found[w.Name] = stamp
	}
	if err != nil || w.Pending() || !stamp.Type.IsRegular() {
		return false, nil //nolint:nilerr // the attempt to write it tells
	}
	was := p.record.get(w.Name)
	if was.Name != "" && was.stamp == checksum(stamp) && p.found == nil {
		return was.Entry == w.Entry, nil
	}
	if same, _ := p.holds(ctx, w.Name, w.Entry); !same { // what cannot be read is set aside
		return false, nil
	}
	since := w.since
	if was.Entry == w.Entry {
		since = was.since
	} else if p.lasting && p.found == nil { // as after a crash that came between the swap and its lines
		since = p.dated(since)
		p.endOnce(was, Version{Until: since, End: Replaced})
	}
	return p.record.put(w.Entry, since, func() (disk.Stamp, error) { return stamp, nil }) == nil, nil
}

// stopVouching has the record remember that a file may be damaged, so that it is read now, and after any restart until it is right.
func (p *pass) stopVouching(name string) (err error) {
	if !p.mayBeDamaged(name) {
		return nil
	} else if had := p.record.get(name); had.Name != "" && !had.IsFolder() {
		err = p.record.doubt(had.Entry, had.since)
	}
	p.lock()
	defer p.mu.Unlock()
	delete(p.damaged, name)
	return err
}

// findDamage reads each file that the record vouches for, and has the record stop vouching for a damaged one.
// That outlasts the pass, so the file is repaired by whichever goal can do it. All other files are read by inStep.
func (p *pass) findDamage(ctx context.Context) error {
	for _, name := range p.record.names() {
		c := p.record.get(name)
		stamp, err := p.stampAt(path.Clean(name))
		if edited := err == nil && checksum(stamp) != c.stamp && c.stamp != checksum(disk.Stamp{}); edited || c.IsFolder() || disk.Absent(err) {
			continue
		}
		if same, _ := p.holds(ctx, name, c.Entry); ctx.Err() != nil {
			return ctx.Err()
		} else if same {
			continue
		}
		if err := p.record.doubt(c.Entry, c.since); err != nil {
			return err
		}
		if !p.Delete && p.wantAt(name).gone {
			p.result.Damaged = append(p.result.Damaged, name)
		}
	}
	return nil
}

// drop deals with the names that the site does not have.
func (p *pass) drop(ctx context.Context, gone []want, round map[string]*lack) {
	for _, w := range gone {
		was := p.record.get(w.Name)
		if was.Name == "" && p.found == nil {
			p.settled[w.Name] = round[w.Name]
			continue
		}
		stamp, err := p.stampAt(path.Clean(w.Name))
		switch {
		case disk.Absent(err) || errors.Is(err, spelling.ErrAlias) || err == nil && stamp.Type.IsDir() != w.IsFolder():
			p.endOnce(was, Version{Until: w.since, End: Deleted})
			err = p.record.forget(w.Name)
		case p.Delete:
			if p.found != nil {
				p.found[w.Name] = stamp
			}
			if err = p.remove(ctx, w); err == nil {
				err = p.record.forget(w.Name)
				delete(p.shortage.unbinned, w.Name)
			} else if disk.Full(err) {
				p.shortage.leave(w.Name)
			}
		}
		p.outcome(w.Name, round[w.Name], err)
	}
}
