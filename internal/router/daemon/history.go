package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/router/holders"
)

const (
	// keeperWait is how long a first holder may take to meet a follower after either has started.
	keeperWait = 20 * time.Second
	// hashWait is how long a mending waits for the folder's hashes. A file without one counts as edited.
	hashWait   = 30 * time.Second
	changeWait = 10 * time.Second
	askAgain   = time.Second / 2
)

var _ control.Historian = (*Daemon)(nil)

func (d *Daemon) heldFolder(path string) (publishedFolder, error) {
	folders := d.foldersThat(func(s *service) bool { return s.Folder == path && s.site != nil })
	if len(folders) == 0 {
		return publishedFolder{}, errors.New("the router does not serve that folder just now: \"wick status\" says why")
	}
	return slices.MinFunc(folders, func(a, b publishedFolder) int { return int(a.Port) - int(b.Port) }), nil
}

// ownCopy returns the copy at a path that the router keeps in step, whether or not it serves that, or nil.
func (d *Daemon) ownCopy(path string) (_ *mirror.Copy, follows bool) {
	d.engine.Lock()
	defer d.engine.Unlock()
	for _, f := range d.state.Follows {
		for _, copied := range f.Copies() {
			if s := d.sites[f.Link.Block]; copied.Folder == path && s != nil {
				return s.Copy(copied.At()), true
			} else if copied.Folder == path {
				return nil, true
			}
		}
	}
	return nil, false
}

// A history is that of a first holder's folder, or of all that a block has unpublished.
type history struct {
	site    *holders.Site
	keepers func() []mirror.Source
	// settle gives followers a moment to take the latest changes, and names any that is of no use without them.
	settle  func(context.Context) []string
	doubted func() []string
}

func (d *Daemon) historyAt(path string) (history, error) {
	block, err := claim.ParseHost(path)
	if err != nil {
		f, err := d.heldFolder(path)
		if err != nil {
			return history{}, err
		}
		return history{f.site, func() []mirror.Source { return f.site.Sources(f.At()) }, f.settle, f.doubted}, nil
	}
	d.engine.Lock()
	defer d.engine.Unlock()
	s := d.sites[block]
	if s == nil {
		return history{}, errors.New("the router does not hold that site just now: \"wick status\" says why")
	}
	return history{s.Site, s.Remains, func(ctx context.Context) []string {
		return awaitFollowers(ctx, s.Site, func(h control.Holder) bool { return h.HasLinks })
	}, func() []string { return nil }}, nil
}

func (d *Daemon) clockBehind() (_ time.Duration, unvouched bool) {
	d.engine.Lock()
	defer d.engine.Unlock()
	seconds, vouched := d.checkClock()
	return time.Duration(seconds) * time.Second, !vouched
}

func (f publishedFolder) settle(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	_ = f.files.Scan(ctx) // a folder that cannot be read has no changes
	awaitFollowers(ctx, f.site, func(h control.Holder) bool { return h.InStep })
	return nil
}

// awaitFollowers gives those that are there a moment to become ready, and names the rest.
func awaitFollowers(ctx context.Context, s *holders.Site, ready func(control.Holder) bool) (lagging []string) {
	ctx, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	for {
		lagging = nil
		for _, h := range s.Followers(ctx) {
			if h.IsUp() && !ready(h) {
				lagging = append(lagging, h.Name)
			}
		}
		if lagging == nil || !sleep(ctx, askAgain) {
			return lagging
		}
	}
}

// Keepers implements control.Historian.
func (d *Daemon) Keepers(ctx context.Context, path string) (found control.Keepers, _ error) {
	if c, follows := d.ownCopy(path); c != nil {
		return control.Keepers{Present: []string{""}}, nil
	} else if follows {
		return found, nil
	}
	f, err := d.historyAt(path)
	if err != nil {
		return found, err
	}
	if b := (siteRouter{d}).State().BlockAt(f.site.Block); b != nil {
		for _, h := range b.Holders {
			if h.Joined() {
				found.Absent = append(found.Absent, h.Name)
			}
		}
	}
	for began := time.Now(); len(found.Absent) > 0 && len(f.keepers()) == 0 && time.Since(began) < keeperWait; {
		if !sleep(ctx, askAgain) {
			return found, ctx.Err()
		}
	}
	lagging := f.settle(ctx)
	for _, source := range f.keepers() {
		if !slices.Contains(lagging, source.Name) {
			found.Present = append(found.Present, source.Name)
		}
	}
	found.Doubted, found.ClockOffset, found.OffsetSince = f.doubted(), f.site.ClockOffset(), f.site.DatesSince()
	found.Absent = slices.DeleteFunc(found.Absent, func(name string) bool { return slices.Contains(found.Present, name) })
	return found, nil
}

// DialKeeper implements control.Historian.
func (d *Daemon) DialKeeper(ctx context.Context, path, name string) (net.Conn, error) {
	if c, _ := d.ownCopy(path); c != nil {
		return c.OwnSource().Dial(ctx)
	}
	f, err := d.historyAt(path)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("the second router %s is out of reach", name)
	for began := time.Now(); time.Since(began) < keeperWait; { // one that has just restarted is soon met again
		sources := f.keepers()
		if at := slices.IndexFunc(sources, func(s mirror.Source) bool { return s.Name == name }); at >= 0 {
			if conn, failed := sources[at].Dial(ctx); failed == nil {
				return conn, nil
			}
		}
		if !sleep(ctx, askAgain) {
			break
		}
	}
	return nil, err
}

// Mending implements control.Historian.
func (d *Daemon) Mending(ctx context.Context, path string) (m control.Mending, _ error) {
	f, err := d.heldFolder(path)
	if err != nil {
		return m, err
	}
	f.files.ExpectRestore()
	filling := func(loss *folder.LossError) bool { return loss.Cause == folder.Unfilled }
	for began := time.Now(); ; {
		if err = f.files.Scan(ctx); !errors.Is(err, folder.ErrUnfinished) {
			break
		} else if time.Since(began) > hashWait && !slices.ContainsFunc(f.files.Away(), filling) {
			err = nil
			break
		} else if !sleep(ctx, askAgain) {
			return m, ctx.Err()
		}
	}
	if err != nil {
		return m, err
	}
	h := f.site.Holder()
	if h.SurelyBehind() {
		return m, errors.New("the site has had later changes than this router knows of: start a second router that has them, and run the same command again")
	}
	m.Had = map[string][]uint64{}
	for _, name := range f.unmended(h) {
		entries := h.Edition().At(edition.Path{Folder: f.files.Folder, Name: name})
		kept, escaped := entries.Kept(), filelist.Escape(name)
		for _, entry := range entries {
			for _, short := range entry.Earlier {
				m.Had[escaped] = append(m.Had[escaped], uint64(short))
			}
		}
		switch entry := (filelist.Entry{Name: name, Size: kept.Size, Sum: kept.Sum}); {
		case kept.Kind == edition.Absent:
			m.Deleted = append(m.Deleted, entry.String())
		case entry.Pending() || entry.IsWithheldFront() || kept.Kind == edition.Unknown:
			m.Unknown = append(m.Unknown, entry.String())
		default:
			m.Files = append(m.Files, entry.String())
		}
	}
	return m, nil
}

// unmended returns the paths at which the folder differs from the edition, is in doubt or is away.
func (f publishedFolder) unmended(h *edition.Holder) []string {
	e, names := h.Edition(), slices.Collect(h.Unsettled(f.files.Folder))
	for _, loss := range f.files.Away() {
		top := edition.Path{Folder: f.files.Folder}
		if loss.Place != "." {
			top.Name = loss.Place + "/"
		}
		for p, entries := range e.Under(top) {
			if !entries.Is(edition.Content{}) {
				names = append(names, p.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// doubted returns those of them that are files which only the member's word would end, percent-encoded.
func (f publishedFolder) doubted() (names []string) {
	h := f.site.Holder()
	for _, name := range f.unmended(h) {
		if h.Edition().At(edition.Path{Folder: f.files.Folder, Name: name}).Kept().Kind == edition.File {
			names = append(names, filelist.Escape(name))
		}
	}
	return names
}
