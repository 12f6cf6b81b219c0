package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/disk"
)

var (
	errBadName        = errors.New("this system cannot have such a name")
	errSameName       = errors.New("this disk takes its name for another that the site lists")
	errNotServed      = errors.New("the site lists it, but does not send it")
	errSiteCannotRead = errors.New("the site cannot read it from its disk")
	errMismatch       = errors.New("what the site sends does not match its list; the file may be changing")
)

// A pass brings the copy in line with one list.
type pass struct {
	*Mirror
	list     *listing
	result   *Result
	verify   bool // the copy has yet to be read again
	backlog  *backlog
	compared func(*listing)        // may be nil
	isEdit   func(disk.Stamp) bool // nil unless edits stay in their places

	root      *os.Root
	spellings spelling.Index
	entered   sync.Map        // the names that are known to be real folders
	touched   map[string]bool // directories whose names have changed
	aside     string          // where this pass sets files aside
	batch     string          // where it puts them in the bin
	fetching  atomic.Bool
	gained    atomic.Bool
	adopted   func() error     // calls adopt once
	restless  bool             // no version of such a file has come yet
	changing  []filelist.Entry // the restless files

	reckon        bool  // the disk has lately been full
	overflow      error // of the write that found it so, if that was since the last pass began
	leftOut       bool  // a file would not fit
	roomMayHelp   bool
	fetchedBefore int

	mu       sync.Mutex
	strikes  map[string]strike
	failed   FilesError
	tryAgain bool // a file failed that has tries left
}

func (p *pass) run(ctx context.Context, conn *connection) (err error) {
	if conn != nil {
		defer conn.Close()
	}
	p.touched, p.failed, p.adopted = map[string]bool{}, FilesError{}, sync.OnceValue(p.adopt)
	p.fetchedBefore = p.result.Fetched
	p.reckon, p.overflow = p.shortage.begin()
	defer func() {
		p.shortage.note(err)
		p.roomMayHelp = p.shortage.end(p)
	}()
	release, err := p.open()
	if err != nil {
		return err
	}
	defer func() {
		if failed := release(); err == nil {
			err = failed
		}
	}()
	wanted, err := p.compare(ctx)
	if err == nil {
		if p.reckon {
			wanted = p.fit(wanted)
		}
		if p.compared != nil {
			p.compared(p.list)
		}
		err = p.fetch(ctx, wanted, conn)
		p.sumUp()
	}
	if p.batch != "" {
		p.keepSlack()
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return err
	case len(p.failed) > 0:
		return p.failed
	case p.meter.pending.Load() > 0:
		return ErrPending
	case p.restless:
		return ErrChanging
	}
	if p.Mends != nil && strings.Trim(p.Within, "/") == "" {
		p.result.Unlisted = p.strays()
	}
	return p.adopted()
}

// sumUp says how new the copy is.
func (p *pass) sumUp() {
	r := p.result
	asOf, exactly := p.backlog.asOf()
	r.AsOf, r.Edition, r.Exact = asOf.asked, asOf.edition, exactly
}

// mayYetFinish reports whether another pass could do more than this one.
func (p *pass) mayYetFinish(err error) bool {
	_, partly := errors.AsType[FilesError](err)
	return err != nil && p.roomMayHelp || isBroken(err) || errors.Is(err, ErrPending) || errors.Is(err, ErrChanging) || partly && (p.tryAgain || p.restless || p.meter.pending.Load() > 0)
}

// fail notes that an entry was not copied. Only what the site did wrong is tried again at once.
// A follower soon tries again after a fault of its own disk, and less often each time.
func (p *pass) fail(e filelist.Entry, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.strikes[e.Name]
	s := strike{e.Sum, before.count + 1, time.Now(), strikesLast, err, p.list.faulty || errors.Is(err, errSiteCannotRead)}
	if !errors.Is(err, errNotServed) && !errors.Is(err, errMismatch) {
		s.count, s.rest = maxStrikes, min(max(2*before.rest, cmp.Or(p.poll, defaultPoll)), strikesLast)
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		s.err = pathErr.Err // its path is the site's text, and not fit for a terminal
	} else if linkErr, ok := errors.AsType[*os.LinkError](err); ok {
		s.err = linkErr.Err
	}
	if p.failed[e.Name] = s.err; !p.shortage.note(err) {
		p.strikes[e.Name], p.tryAgain = s, p.tryAgain || s.count < maxStrikes
	}
}

// compare does all that needs no fetching, and returns the contents that are still wanted.
func (p *pass) compare(ctx context.Context) ([]*content, error) {
	p.sight(p.list)
	if p.verify {
		if err := p.findDamage(ctx); err != nil {
			return nil, err
		}
		p.verify = false
	}
	if err := p.respell(); err != nil {
		return nil, err
	}
	if err := p.land(ctx); err != nil {
		return nil, err
	}
	folders, wanted, err := p.differences(ctx)
	if err != nil {
		return nil, err
	}
	if p.Delete && len(wanted) > 0 {
		wanted = p.move(ctx, folders, wanted)
	}
	if err := p.gather(ctx, wanted, p.record.all()); err != nil {
		return nil, err
	}
	if err := p.drop(ctx); err != nil {
		return nil, err
	}
	for _, e := range folders {
		if err := p.makeFolder(e); err != nil {
			p.fail(e, err)
		}
	}
	return wanted, nil
}

// findDamage reads each file that the record vouches for, and has the record stop vouching for a damaged one.
// That outlasts the pass, so the file is repaired by whichever list can do it. All other files are read by inStep.
func (p *pass) findDamage(ctx context.Context) error {
	held := p.record.all()
	slices.SortFunc(held, func(a, b copied) int { return cmp.Compare(a.Name, b.Name) })
	for _, c := range held {
		stamp, err := p.stampAt(path.Clean(c.Name))
		if edited := err == nil && checksum(stamp) != c.stamp && c.stamp != checksum(disk.Stamp{}); edited || c.IsFolder() || disk.Absent(err) {
			continue
		}
		if same, _ := p.holds(ctx, c.Name, c.Entry); ctx.Err() != nil {
			return ctx.Err()
		} else if same {
			continue
		}
		if err := p.record.doubt(c.Entry); err != nil {
			return err
		}
		if !p.Delete && p.list.find(c.Name).Name == "" {
			p.result.Damaged = append(p.result.Damaged, c.Name)
		}
	}
	return nil
}

func (p *pass) differences(ctx context.Context) (folders []filelist.Entry, wanted []*content, _ error) {
	p.result.Files, p.result.Bytes, p.result.Tag = 0, 0, p.list.tag
	bySum, unfit, pending := map[filelist.Entry]*content{}, p.nameCheck(), 0
	lacking, faithful := map[string]bool{}, map[string]bool{}
	for _, e := range p.list.entries {
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		if !e.IsFolder() {
			p.result.Files, p.result.Bytes = p.result.Files+1, p.result.Bytes+e.Size
		}
		err := unfit(e.Name)
		if err == nil && p.leavesLink(e, faithful) {
			continue
		}
		if err == nil && e.IsFolder() {
			folders = append(folders, e)
			continue
		} else if err == nil {
			var has bool
			if has, err = p.inStep(ctx, e); has {
				continue
			}
		}
		lacking[e.Name] = true
		switch restless, landed := p.backlog.owe(e, p.list.mark, cmp.Or(p.poll, defaultPoll)); {
		case err != nil:
			p.fail(e, err)
		case e.Pending() && p.list.stuck:
			p.failed[e.Name] = errSiteCannotRead
		case restless:
			p.restless, p.changing = p.restless || !landed, append(p.changing, e)
		case e.Pending():
			pending++
		case p.strikes[e.Name].count >= maxStrikes:
			p.failed[e.Name] = p.strikes[e.Name].err
		default:
			key := contentKey(e)
			if bySum[key] == nil {
				bySum[key] = &content{Entry: e}
				wanted = append(wanted, bySum[key])
			}
			bySum[key].names = append(bySum[key].names, e)
		}
	}
	p.backlog.compared(p.list, lacking)
	p.meter.pending.Store(int64(pending))
	// Small files come first, in the list's order, so that a large one holds up no page.
	slices.SortStableFunc(wanted, func(a, b *content) int { return cmp.Compare(a.parts(), b.parts()) })
	return folders, wanted, nil
}

// inStep reports whether the copy has a file as it is listed, whoever put it there. It fails if the name leads to another.
func (p *pass) inStep(ctx context.Context, e filelist.Entry) (bool, error) {
	stamp, err := p.stampAt(e.Name)
	if errors.Is(err, spelling.ErrAlias) {
		return false, err
	} else if err != nil || e.Pending() || !stamp.Type.IsRegular() {
		return false, nil //nolint:nilerr // the attempt to write it tells
	}
	if p.result.Edits[e.Name] != "" {
		return true, nil
	}
	was := p.record.get(e.Name)
	if was.Name != "" && was.stamp == checksum(stamp) {
		return was.Entry == e, nil
	}
	same, _ := p.holds(ctx, e.Name, e) // what cannot be read is set aside
	return same && p.record.put(e, func() (disk.Stamp, error) { return stamp, nil }) == nil, nil
}

// drop deals with what came from the site and is no longer listed.
func (p *pass) drop(ctx context.Context) error {
	p.result.Dropped = nil
	mayBeRenamed, stays := p.mayBeRenamed(), map[string]bool{}
	for _, c := range p.unlisted() {
		name := path.Clean(c.Name)
		stamp, err := p.stampAt(name)
		switch {
		case disk.Absent(err) || errors.Is(err, spelling.ErrAlias) || err == nil && stamp.Type.IsDir() != c.IsFolder():
			p.record.forget(c.Name)
		case p.Delete && (stays[name] || mayBeRenamed(c.Entry)):
			stays[path.Dir(name)] = true
		case p.Delete:
			if err := p.remove(ctx, c.Entry); err != nil {
				return fmt.Errorf("cannot remove %q: %w", c.Name, cmp.Or(errors.Unwrap(err), err))
			}
			p.record.forget(c.Name)
		case !c.IsFolder():
			p.result.Dropped = append(p.result.Dropped, c.Name)
		}
	}
	slices.Reverse(p.result.Dropped)
	return nil
}
