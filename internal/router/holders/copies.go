package holders

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// A folderCopy is a follower's copy of one folder.
type folderCopy struct {
	*mirror.Copy
	id      replica.FolderID
	further bool // it lies within the main folder's copy
	moved   chan struct{}
	reached atomic.Pointer[reached]
	unsure  atomic.Pointer[unsure]
}

// reached is how far a copy has come towards an edition.
type reached struct {
	mirror.Status
	goal   edition.Vector
	report replica.Report
	copied bool // it has had some version of every file that its disk can take
}

func (r *reached) whole() bool { return r.Read && r.Lacking == 0 && r.Err == nil }

func (c *folderCopy) state() replica.Copy {
	r := c.reached.Load()
	return replica.Copy{ID: c.id, Goal: r.goal, Whole: r.whole(), Read: r.Read, Failed: r.Err != nil, Ahead: len(r.Ahead) > 0}
}

// Offer tells a follower which folders there are. It waits for nothing, and does not call the Router.
func (s *Site) Offer(f *home.Following) {
	old, copies := *s.copies.Load(), map[home.Port]*folderCopy{}
	var running []*mirror.Copy
	for _, folder := range f.Offer.Folders() {
		c := old[folder.Files]
		if c == nil || c.id != replica.IDOf(folder) || c.Folder != f.Place(folder) {
			c = &folderCopy{id: replica.IDOf(folder), further: folder.Files != f.Offer.Files, moved: make(chan struct{}, 1)}
			c.Copy = &mirror.Copy{
				Folder: f.Place(folder), Site: s.Block.Host(), Delete: true,
				Guard: func() error { return s.preparePlace(c) }, Notify: func() { raise(c.moved) },
			}
			c.reached.Store(&reached{})
		}
		copies[folder.Files], running = c, append(running, c.Copy)
	}
	s.keeper.Follow(running...)
	s.copies.Store(&copies)
}

// Copy returns a follower's copy of a folder, or nil.
func (s *Site) Copy(port home.Port) *mirror.Copy {
	if c := (*s.copies.Load())[port]; c != nil {
		return c.Copy
	}
	return nil
}

// keepCopy gives a copy each new edition and source, and notes how far it has come.
func (s *Site) keepCopy(ctx context.Context, c *folderCopy) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { c.Run(ctx) })
	for touch := new(contact); ctx.Err() == nil; {
		news, word := s.news.rung(), s.firstsWord()
		v, last := s.view(), c.reached.Load()
		c.Sources(s.Sources(c.id.Port))
		// A copy takes its first goal only once the first holder has judged what this router has brought.
		if v.HasScanned(c.id) && (last.goal != nil || !v.Foreign || v.WithFirst() == nil) {
			offered := v.AsFollower().Followed()
			c.Follow(offered, replica.FolderAt(c.id.Port), v.Adopted...)
			c.Stage(v.AsFollower().Later())
			s.keeper.Note(c.Copy, s.sight(c, word, v, touch))
			now := &reached{c.Status(), offered.Vector(), s.reportOn(c), last.copied}
			now.copied = now.copied || now.Read && now.Lacking <= now.Unfit
			c.reached.Store(now)
			mayMoveOn := now.Staged != last.Staged || now.Gained != last.Gained && !offered.Covers(v.Vector()...)
			if mayMoveOn || now.whole() != last.whole() || now.report != last.report || !slices.Equal(now.goal, last.goal) {
				s.Notify()
			}
			if now.Read && len(now.Ahead) > 0 && v.AsFollower().HasFirstsEdition() && s.adopt(ctx, c, false) != nil {
				pause(ctx, diskRetry, nil)
				continue
			}
		}
		pause(ctx, tellEvery/2, nil)
		select {
		case <-news:
		case <-c.moved:
		case <-ctx.Done():
		}
	}
}

// adopt gives replica.Follower.Adopt the paths in which a copy is ahead.
func (s *Site) adopt(ctx context.Context, c *folderCopy, prevail bool) error {
	ahead, names := c.Status().Ahead, c.AheadNames()
	if len(names) == 0 {
		return nil
	}
	_, _, binned, err := c.Inheritance(ctx)
	if err != nil {
		return err
	}
	earlier := map[string][]edition.Content{}
	for i := range binned {
		e := binned[len(binned)-1-i]
		earlier[e.Name] = append(earlier[e.Name], edition.Content{Sum: e.Sum, Size: e.Size, Kind: edition.File})
	}
	all := make([]edition.Import, len(names))
	for i, name := range names {
		all[i] = edition.Import{Path: edition.Path{Folder: replica.FolderAt(c.id.Port), Name: name}, Earlier: earlier[name]}
		if e, has := c.Has(name); has {
			all[i].Content = edition.Content{Sum: e.Sum, Size: e.Size, Kind: edition.File}
		}
	}
	s.change(func(v *view) { v.AsFollower().Adopt(all, ahead, prevail) })
	return nil
}

// Sources returns the holders that are there now, of which a folder's bytes can be asked. A first holder names them as its member does.
func (s *Site) Sources(port home.Port) (sources []mirror.Source) {
	if s.present() == nil {
		return nil
	}
	v := s.view()
	there := v.Heard()
	if s.first() { // whose member takes it to know what they have
		there = v.Met()
	}
	for _, met := range there {
		m := lineOf(met)
		source := mirror.Source{Name: fmt.Sprintf("%x", m.Key), Epoch: fmt.Sprint(m.Period, met.Theirs().Gained, met.Theirs().Away)}
		if s.first() {
			source.Name = s.nameFor(m.Key)
		}
		if !s.first() && m.got.Load() < mostCopied {
			source.Near = func(context.Context) (net.Conn, error) { return m.dialWithin(port), nil }
		}
		source.Dial = func(ctx context.Context) (net.Conn, error) {
			conn, err := s.connect(ctx, m, port)
			if v := s.view(); err != nil && ctx.Err() == nil && v.Fresh(v.On(m)) && !s.first() { // for a while, every pick may lead to another holder
				return m.dialWithin(port), nil
			}
			return conn, err
		}
		sources = append(sources, source)
	}
	return sources
}

// lacksMuch reports whether a copy would gain by asking several holders at once.
func (s *Site) lacksMuch() bool {
	return slices.ContainsFunc(s.replicas(), func(c *folderCopy) bool { return c.Progress().IsMuch() })
}

func (s *Site) gained() (files int64) {
	for _, c := range *s.copies.Load() {
		files += c.reached.Load().Gained
	}
	return files
}

// A copy may lie on a disk that is not always mounted, and often on an encrypted one. Its files must go nowhere else.

// checkDisk fails if the folder that a follower's member has named is not on its disk just now.
func (s *Site) checkDisk() error {
	named := string(s.Following.Folder)
	there, err := filepath.EvalSymlinks(named)
	if errors.Is(err, fs.ErrNotExist) { // the copy may make it again, but not its parents
		there, err = filepath.EvalSymlinks(filepath.Dir(named))
	}
	if err != nil {
		return err
	}
	now, err := disk.MountPointOf(there)
	was := string(s.view().Disk)
	if err != nil || was == now {
		return err
	}
	if under, _ := filepath.Rel(now, was); filepath.IsLocal(under) && (&mirror.Copy{Folder: named}).Check() != nil {
		return fmt.Errorf("the copy was on a disk that is not mounted at %s now: mount that, or run \"wick second-router join\" again to copy the site anew", was)
	}
	if again, err := disk.MountPointOf(there); err != nil || again != now {
		return cmp.Or(err, errors.New("the disk of the copy is being mounted"))
	}
	s.change(func(v *view) { v.Disk = home.Path(now) })
	return nil
}

// preparePlace runs before a copy writes.
func (s *Site) preparePlace(c *folderCopy) error {
	if err := s.checkDisk(); err != nil || !c.further {
		return err
	}
	if err := os.Mkdir(filepath.Dir(c.Folder), 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
