package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

const (
	// partSize is how much one request asks for.
	partSize = filelist.PieceSize
	// How much has come of each part is noted after every chunk, in a file of 4 bytes a part. The note is not synced:
	// if a power cut leaves it ahead of the data, the hash fails and the file is fetched again.
	chunkSize = 64 << 10
	gotSuffix = ".got"
)

// A content is what one or more wanted files in one place hold. It is put together in a file that is named after its hash.
type content struct {
	contentID
	name    string          // the first that was wanted
	wants   map[string]want // only the pass's own goroutine uses these
	source  Source          // has no Dial if there is none
	suspect bool            // what came last time did not match
	staged  *lack           // is set if it was begun for a later edition
	round   int
	urgency int    // small contents share a queue if they share this
	got     []byte // the note, as the pass found it
	missing atomic.Int64
	old     disk.Stamp // of what has the first name, if that is expendable

	fetching // guarded by the transfer's lock until the content is handed on
}

type contentID struct {
	filelist.Entry // without a name
	place          string
}

// contentKey is the same for all files with one content.
func contentKey(e filelist.Entry) filelist.Entry { return filelist.Entry{Size: e.Size, Sum: e.Sum} }

func (id contentID) parts() int64 { return max(1, (id.Size+partSize-1)/partSize) }
func (id contentID) large() bool  { return id.Size > partSize }
func (id contentID) path() string {
	return id.place + partsFolder + "/" + id.Sum.String() + "-" + strconv.FormatInt(id.Size, 10)
}

// A part is a stretch of a content that is still to come.
type part struct {
	*content
	from, to int64
}

func (c *content) part(index int64) part {
	p := part{c, index * partSize, min((index+1)*partSize, c.Size)}
	if 4*index+4 <= int64(len(c.got)) {
		p.from = min(p.from+int64(binary.BigEndian.Uint32(c.got[4*index:])), p.to)
	}
	return p
}

func (c *content) count() {
	missing := c.Size
	for i := range min(c.parts(), int64(len(c.got)/4)) {
		missing -= c.part(i).from - i*partSize
	}
	c.missing.Store(missing)
}

// fetch sets out to get some files.
func (p *pass) fetch(ctx context.Context, files []want, round map[string]*lack) error {
	if err := p.tidyOnce(); err != nil {
		return err
	}
	p.lock()
	for _, w := range files {
		round[w.Name].current = true
	}
	p.mu.Unlock()
	var begun []*content
	for _, w := range files {
		place, err := p.usePlace(path.Dir(w.Name))
		if err != nil {
			p.outcome(w.Name, round[w.Name], err)
			continue
		}
		id := contentID{contentKey(w.Entry), place}
		c := p.contents[id]
		if c == nil {
			c = p.newContent(ctx, id, w.Name, round[w.Name])
			begun = append(begun, c)
		}
		c.wants[w.Name], p.coming[w.Name] = w, c
	}
	if p.reckon {
		begun = p.fit(begun, round)
	}
	p.begin(ctx, begun, round)
	return nil
}

// begin has new contents taken from the copy's own files, or else fetched.
func (p *pass) begin(ctx context.Context, begun []*content, round map[string]*lack) {
	var plain []*content
	for _, c := range begun {
		p.meter.allFiles.Add(int64(len(c.wants)))
		p.meter.allBytes.Add(c.Size)
		p.meter.bytes.Add(c.Size - c.missing.Load())
		if near := p.nearby(c, round[c.name]); len(near.same)+len(near.similar) > 0 {
			p.workers.add(c, func() {
				p.transfer.add(ctx, p, []*content{c}, p.reuse(ctx, c, near))
			})
		} else {
			plain = append(plain, c)
		}
	}
	p.transfer.add(ctx, p, plain, p.lent)
	p.lent = nil
}

// newContent finds how much of a content is here from an attempt that was cut short.
func (p *pass) newContent(ctx context.Context, id contentID, name string, l *lack) *content {
	c := &content{contentID: id, name: name, wants: map[string]want{}, round: p.rounds, urgency: p.rounds}
	if p.fromBacklog {
		c.urgency = 1
	}
	p.contents[id] = c
	if !c.large() {
		p.smallComing++
	}
	p.lock()
	c.source, _ = p.sourceFor(l)
	c.suspect = l.suspect
	p.mu.Unlock()
	if c.Size > chunkSize {
		if _, err := p.root.Lstat(c.path()); err == nil {
			c.got, _ = p.root.ReadFile(c.path() + gotSuffix) // without it, all is fetched
		} else {
			_ = p.root.Remove(c.path() + gotSuffix) // or else the hash fails
		}
	}
	c.count()
	if c.Size <= chunkSize && (p.leftOver[c.path()] || p.stagedPath(c.Sum) != "") { // it may have waited for the disk
		if whole, _ := p.holds(ctx, c.path(), c.Entry); whole {
			c.missing.Store(0)
		}
	}
	if c.missing.Load() > 0 {
		p.unstage(c.Sum)
	}
	return c
}

func (p *pass) dropContent(c *content) {
	delete(p.contents, c.contentID)
	if !c.large() {
		p.smallComing--
	}
}

// detach takes a name from the content that is on its way to it, and gives that up if no other name is left.
func (p *pass) detach(name string) {
	c := p.coming[name]
	if c == nil {
		return
	}
	delete(p.coming, name)
	delete(c.wants, name)
	if len(c.wants) == 0 {
		p.transfer.giveUp(p, c, errUnwanted)
	}
}

func (p *pass) tidyOnce() error {
	if p.rounds > 1 {
		return nil
	}
	return p.tidy()
}

// tidy removes the unfinished files that nothing wants. While a hash is unknown, any may turn out to be that file.
func (p *pass) tidy() error {
	left := map[string]bool{}
	for _, place := range p.allPlaces() {
		files, _ := fs.ReadDir(p.root.FS(), place+partsFolder) // its disk may be away
		for _, file := range files {
			left[place+partsFolder+"/"+file.Name()] = true
		}
	}
	p.leftOver = left
	if len(left) == 0 {
		return nil
	}
	p.lock()
	aimed, spared, names := p.goal, map[string]bool{}, slices.Collect(maps.Keys(p.lacks))
	for _, l := range p.lacks {
		spared[path.Base(l.begun)] = true
	}
	for _, files := range p.staging.names {
		for _, e := range files {
			spared[path.Base(contentID{Entry: e}.path())] = true
		}
	}
	for _, c := range p.staged {
		spared[path.Base(c.path())] = true
	}
	p.mu.Unlock()
	for _, name := range names {
		w := aimed.at(name)
		if w.live() && w.Pending() {
			return nil
		}
		spared[path.Base(contentID{Entry: w.Entry}.path())] = true
	}
	var err error
	for name := range left {
		if !spared[strings.TrimSuffix(path.Base(name), gotSuffix)] {
			err = errors.Join(err, p.root.RemoveAll(name))
		}
	}
	return err
}

// discard removes an unfinished file. Its note goes first, since none may outlive its data.
func (p *pass) discard(name string) {
	_ = p.root.Remove(name + gotSuffix) // or else tidy does
	_ = p.root.Remove(name)
}

// store writes what comes of a part, and moves its start on.
func (p *pass) store(s *part, body io.Reader, buffer []byte) (err error) {
	file, err := disk.OpenIn(p.root, s.path(), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var note *os.File
	if s.Size > chunkSize {
		note, err = disk.OpenIn(p.root, s.path()+gotSuffix, os.O_WRONLY|os.O_CREATE)
		if err != nil {
			return err
		}
		defer note.Close()
	}
	for index := s.from / partSize; s.from < s.to; {
		n, broke := io.ReadFull(body, buffer[:min(chunkSize, s.to-s.from)])
		if _, err = file.WriteAt(buffer[:n], s.from); err == nil && note != nil {
			_, err = note.WriteAt(binary.BigEndian.AppendUint32(nil, uint32(s.from+int64(n)-index*partSize)), 4*index)
		}
		if err != nil {
			return err
		}
		s.from += int64(n)
		s.missing.Add(-int64(n))
		p.meter.bytes.Add(int64(n))
		if broke != nil {
			return &brokenError{fmt.Errorf("a file broke off: %w", broke)}
		}
	}
	return nil
}

// finish verifies a content that has all its parts, makes it durable, and hands it back.
func (p *pass) finish(ctx context.Context, c *content) {
	defer p.finished.put(c)
	c.err = cmp.Or(c.err, ctx.Err())
	if c.err != nil {
		return
	}
	if !c.verified {
		c.err = p.seal(ctx, c)
	}
	if c.err == nil {
		c.old, _ = p.recorded(ctx, c.name) // here, since it reads the whole file
	}
}

func (p *pass) seal(ctx context.Context, c *content) error {
	file, err := disk.OpenIn(p.root, c.path(), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	synced := make(chan error)
	if err = file.Truncate(c.Size); err != nil {
		return errors.Join(err, file.Close())
	}
	go func() { synced <- errors.Join(file.Sync(), file.Close()) }()
	same, err := p.holds(ctx, c.path(), c.Entry)
	if err = errors.Join(err, <-synced); err == nil && !same {
		return errMismatch
	}
	return err
}

// conclude gives a content its names, or notes why it has not come. It fails only if the pass cannot go on.
func (p *pass) conclude(ctx context.Context, c *content) error {
	if p.dropContent(c); p.concludeStaged(c) {
		return nil
	}
	defer p.unstage(c.Sum)
	names, stillWanted := slices.Sorted(maps.Keys(c.wants)), false
	for i, name := range names {
		delete(p.coming, name)
		l, from, err := p.lackAt(name), c.path(), c.err
		if err == nil && i < len(names)-1 {
			from += ".copy"
			if same, failed := p.duplicate(ctx, c.path(), from, c.Entry); failed != nil || !same {
				err = cmp.Or(failed, errMismatch)
			}
		}
		if err == nil {
			err = p.install(ctx, from, c.wants[name], c.old)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		now := p.aimed.at(name)
		switch outdated := now.Entry != c.wants[name].Entry; {
		case outdated || errors.Is(err, errUnwanted):
			stillWanted = p.again(name, c, err != nil && now.live() && now.Size > partSize && c.large()) || stillWanted
		case isSourceFault(err) && p.passOn(name, l, c, err):
			stillWanted = true
		default:
			p.outcome(name, l, err)
			stillWanted = stillWanted || err != nil
		}
	}
	if c.err != nil {
		p.uncount(c, len(names))
	}
	if c.err == nil && !stillWanted && c.Size > chunkSize || c.err != nil && !stillWanted || errors.Is(c.err, errMismatch) {
		p.discard(c.path())
	}
	return nil
}

// uncount takes a content that has failed out of the progress.
func (p *pass) uncount(c *content, names int) {
	p.meter.allFiles.Add(-int64(names))
	p.meter.allBytes.Add(-c.Size)
	p.meter.bytes.Add(c.missing.Load() - c.Size)
}

// again has a name compared anew after a version that is no longer the wanted one. It reports whether it keeps what has come of that.
func (p *pass) again(name string, c *content, useful bool) bool {
	p.lock()
	defer p.mu.Unlock()
	if p.lacks[name] == nil {
		p.lacks[name] = &lack{}
	}
	p.dirty[name] = true
	if useful {
		p.lacks[name].begun = c.path()
	}
	return useful
}

// passOn notes that a source has failed with a name, and reports whether there is another to ask.
func (p *pass) passOn(name string, l *lack, c *content, err error) bool {
	p.lock()
	defer p.mu.Unlock()
	another := p.refuse(l, c, err)
	if another {
		p.dirty[name] = true
	}
	return another
}

// refuse notes in a lack that a content's source has failed, and reports whether there is another to ask. The caller holds the lock.
func (p *pass) refuse(l *lack, c *content, err error) (another bool) {
	l.suspect = l.suspect || errors.Is(err, errMismatch)
	if c.source.Dial != nil {
		if l.refused == nil {
			l.refused = map[string]string{}
		}
		l.refused[c.source.Name] = c.source.Epoch
	}
	_, another = p.sourceFor(l)
	return another
}
