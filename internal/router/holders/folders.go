package holders

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// Files is a published folder, as folder.Handler serves it.
type Files interface {
	Watch(context.Context)
	Scan(context.Context) error
	Incomplete() bool
	Glance(context.Context) error
	Away() []*folder.LossError
	ServeHolder(http.ResponseWriter, *http.Request)
}

// keepFolders runs a follower's copies, and watches a first holder's folders while it has followers, or has yet to find them after a restore.
// Any other that has an edition is glanced at.
func (s *Site) keepFolders() {
	var work sync.WaitGroup
	defer work.Wait()
	stops := map[any]context.CancelFunc{}
	s.onNews(s.running, func() {
		wanted := map[any]func(context.Context){}
		for _, c := range *s.copies.Load() {
			wanted[c] = func(ctx context.Context) { s.keepCopy(ctx, c) }
		}
		if v := s.view(); s.first() && (len(v.Followers()) > 0 || v.Restored || v.Behind() || len(v.Vector()) > 0) {
			offered, all := s.share(replica.Serial{}).Offer.Folders(), s.Files(s.Block)
			for _, f := range offered {
				if w := (watched{all[f.Files], replica.IDOf(f)}); w.files != nil && (len(v.Followers()) > 0 || awaitsList(v, f.Files) || v.Behind()) {
					wanted[w] = func(ctx context.Context) { s.watch(ctx, w) }
				} else if w.files != nil {
					wanted[w.files] = func(ctx context.Context) { keepGlancing(ctx, w.files) }
				}
			}
		}
		for key, stop := range stops {
			if wanted[key] == nil {
				stop()
				delete(stops, key)
			}
		}
		for key, run := range wanted {
			if stops[key] == nil {
				ctx, stop := context.WithCancel(s.running)
				stops[key] = stop
				work.Go(func() { run(ctx) })
			}
		}
	})
}

type watched struct {
	files Files
	id    replica.FolderID
}

// watch also scans a folder whole at the start, and whenever a merge or a new claim may have changed what its files mean.
func (s *Site) watch(ctx context.Context, w watched) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { w.files.Watch(ctx) })
	var done uint64
	s.onNews(ctx, func() {
		for asked := s.last().Rescans + 1; asked != done && ctx.Err() == nil; {
			err := w.files.Scan(ctx)
			walked := err == nil || errors.Is(err, folder.ErrUnfinished)
			if walked && !s.view().HasScanned(w.id) && !isAway(w.files) {
				s.change(func(v *view) { v.Scanned = withFolder(v.Scanned, w.id) })
			}
			if err != nil || !s.view().HasScanned(w.id) {
				pause(ctx, diskRetry, nil)
				continue
			}
			s.noteFound(w.id.Port)
			if s.last().AsFirst().Recognises() {
				s.change(func(v *view) { v.AsFirst().GoOnIfRecognised() })
			}
			done = asked
		}
	})
}

// A folder without followers is scanned about this often, but rests for glanceRest times as long as that takes.
const (
	glanceEvery = 10 * time.Second
	glanceRest  = 100
)

// keepGlancing has edits stamped while the router runs. After a restart it could not tell some from accidents.
func keepGlancing(ctx context.Context, files Files) {
	for ctx.Err() == nil {
		began := time.Now()
		_ = files.Glance(ctx) // Away tells of what is wrong
		pause(ctx, max(glanceEvery, glanceRest*time.Since(began)), nil)
	}
}

// findFolder returns once a first holder has a folder that is not away, or none at all.
func (s *Site) findFolder(p *period) {
	for ; p.Err() == nil && time.Now().Before(s.last().RegroupsUntil()); pause(p, replica.SignpostEvery, nil) {
		all := slices.Collect(maps.Values(s.Files(s.Block)))
		if len(all) == 0 || slices.ContainsFunc(all, func(f Files) bool { return !isAway(f) }) {
			s.changeWithin(p, func(v *view) { v.AsFirst().FindFolder() })
			return
		}
	}
}

func isAway(files Files) bool {
	return slices.ContainsFunc(files.Away(), func(loss *folder.LossError) bool { return loss.Place == "." })
}

// withFolder returns some folders with one more, in place of any other on its port.
func withFolder(ids []replica.FolderID, id replica.FolderID) []replica.FolderID {
	return append(slices.DeleteFunc(slices.Clone(ids), func(other replica.FolderID) bool { return other.Port == id.Port }), id)
}

// scan reports whether the edition has every change that was made to a first holder's folders before the call.
func (s *Site) scan(ctx context.Context) (whole bool) {
	_, whole = s.scanAll(ctx)
	return whole
}

// scanAll is scan. It also reports whether the edition has all that can be known while places are away.
func (s *Site) scanAll(ctx context.Context) (finished, whole bool) {
	offered, all := s.share(replica.Serial{}).Offer.Folders(), s.Files(s.Block)
	type outcome struct{ finished, whole bool }
	scans := make(chan outcome, len(offered))
	for _, f := range offered {
		go func() {
			finished := all[f.Files] != nil && all[f.Files].Scan(ctx) == nil
			scans <- outcome{finished, finished && !isAway(all[f.Files])}
		}()
	}
	finished, whole = true, true
	for _, f := range offered {
		o := <-scans
		finished, whole = finished && o.finished, whole && o.whole && s.view().HasScanned(replica.IDOf(f))
	}
	return finished, whole
}

// incomplete returns the folders whose lists, after a scan, would pass over a change.
func (s *Site) incomplete() (ports []home.Port) {
	all := s.Files(s.Block)
	for _, f := range s.share(replica.Serial{}).Offer.Folders() {
		if all[f.Files] == nil || all[f.Files].Incomplete() {
			ports = append(ports, f.Files)
		}
	}
	return ports
}

// awayHere returns the places of a first holder's folders that are away.
func (s *Site) awayHere() (away []replica.Place) {
	all := s.Files(s.Block)
	for _, port := range slices.SortedFunc(maps.Keys(all), func(a, b home.Port) int { return cmp.Compare(replica.FolderAt(a), replica.FolderAt(b)) }) {
		for _, loss := range all[port].Away() {
			away = append(away, replica.Place{Port: port, Name: home.Path(loss.Place)})
		}
	}
	return away
}

// Confirm records that the member stands by all that a first holder's folder has lost, or has a follower serve what it has.
// It reports whether a follower or a mirror had been kept from that.
func (s *Site) Confirm(port home.Port) (wasHeld bool, err error) {
	if s.view().Unconfirmed() && s.present() == nil {
		return false, errors.New("the router has yet to catch up with the mesh, which may tell of later files: try again once a friend is up")
	}
	if s.first() {
		s.change(func(v *view) { wasHeld = v.AsFirst().Confirm(port) })
	} else {
		c := (*s.copies.Load())[port]
		stopped := c != nil && s.view().AsFollower().Fitness(c.state()).Stopped()
		if stopped {
			if err := s.adopt(s.running, c, true); err != nil {
				return false, err
			}
		}
		s.change(func(v *view) { wasHeld = v.AsFollower().Confirm(stopped) })
	}
	v := s.view()
	s.await(s.running, scanWait, func() bool { return s.last().Saved.Confirms >= v.Confirms && !v.AsFollower().OwesPassed() }) // its member may switch it off next
	return wasHeld, nil
}
