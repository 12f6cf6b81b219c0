package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/history"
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

// siteAt returns the one with a host name, or nil if the router neither holds nor follows it just now.
func (d *Daemon) siteAt(host string) *holders.Site {
	block, _ := claim.ParseHost(host) // no site has the zero address
	d.engine.Lock()
	defer d.engine.Unlock()
	s := d.sites[block]
	if s == nil {
		return nil
	}
	d.startSite(s)
	return s.Site
}

var errNotHeld = errors.New("the router does not hold that site just now: \"wick status\" says why")

func (d *Daemon) clockBehind() (_ time.Duration, unvouched bool) {
	d.engine.Lock()
	defer d.engine.Unlock()
	seconds, vouched := d.checkClock()
	return time.Duration(seconds) * time.Second, !vouched
}

// awaitFollowers gives those that are there a moment to take the latest changes.
func awaitFollowers(ctx context.Context, s *holders.Site) {
	ctx, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	for slices.ContainsFunc(s.Followers(ctx), func(h control.Holder) bool { return h.IsUp() && !h.InStep }) && sleep(ctx, askAgain) {
	}
}

// Keepers implements control.Historian.
func (d *Daemon) Keepers(ctx context.Context, host string) (found control.Keepers, _ error) {
	s := d.siteAt(host)
	if s == nil {
		return found, errNotHeld
	} else if s.History() != nil {
		return control.Keepers{Present: []string{""}}, nil
	}
	if b := (siteRouter{d}).State().BlockAt(s.Block); b != nil {
		for _, h := range b.Holders {
			if h.Joined() {
				found.Absent = append(found.Absent, h.Name)
			}
		}
	}
	for began := time.Now(); len(found.Absent) > 0 && len(s.Keepers()) == 0 && time.Since(began) < keeperWait; {
		if !sleep(ctx, askAgain) {
			return found, ctx.Err()
		}
	}
	folders := d.foldersThat(func(f *service) bool { return f.site == s })
	scanning, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	for _, f := range folders {
		_ = f.files.Scan(scanning) // a folder that cannot be read has no changes
	}
	awaitFollowers(scanning, s)
	for _, source := range s.Keepers() {
		found.Present = append(found.Present, source.Name)
	}
	found.Absent = slices.DeleteFunc(found.Absent, func(name string) bool { return slices.Contains(found.Present, name) })
	return found, nil
}

// orderBook returns that of a first holder.
func (d *Daemon) orderBook(s *holders.Site) history.OrderBook {
	book := s.OrderBook()
	book.Doubted = func() map[history.FolderID][]string {
		doubted := map[history.FolderID][]string{}
		for _, f := range d.foldersThat(func(f *service) bool { return f.site == s }) {
			doubted[s.HistoryOf(f.Folder)] = f.doubted()
		}
		return doubted
	}
	return book
}

// DialKeeper implements control.Historian.
func (d *Daemon) DialKeeper(ctx context.Context, hostOrPath, name string) (net.Conn, error) {
	var keepers func() []mirror.Source
	switch s := d.siteAt(hostOrPath); {
	case filepath.IsAbs(hostOrPath):
		f, err := d.heldFolder(hostOrPath)
		if err != nil {
			return nil, err
		}
		keepers = func() []mirror.Source { return f.site.Sources(f.At()) }
	case s == nil:
		return nil, errNotHeld
	case s.History() != nil:
		return s.History().Own().Dial(ctx)
	case name == "":
		return history.SourceFor(d.orderBook(s)).Dial(ctx)
	default:
		keepers = s.Keepers
	}
	for began := time.Now(); time.Since(began) < keeperWait; { // one that has just restarted is soon met again
		sources := keepers()
		if at := slices.IndexFunc(sources, func(s mirror.Source) bool { return s.Name == name }); at >= 0 {
			if conn, failed := sources[at].Dial(ctx); failed == nil {
				return conn, nil
			}
		}
		if !sleep(ctx, askAgain) {
			break
		}
	}
	return nil, fmt.Errorf("the second router %s is out of reach", name)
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
