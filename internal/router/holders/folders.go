package holders

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// Files is a published folder, as folder.Handler serves it.
type Files interface {
	Watch(context.Context)
	Scan(context.Context) error
	Away() []folder.Loss
	ServeHolder(http.ResponseWriter, *http.Request)
}

// A Part is one folder of a Site, for the handler that serves it.
type Part struct {
	*Site
	port home.Port
}

// Part returns the one on a port.
func (s *Site) Part(port home.Port) Part { return Part{s, port} }

// keepFolders runs a follower's copies, and watches a first holder's folders while it has followers.
func (s *Site) keepFolders() {
	var work sync.WaitGroup
	defer work.Wait()
	stops := map[any]context.CancelFunc{}
	s.onNews(s.running, func() {
		wanted := map[any]func(context.Context){}
		for _, c := range *s.copies.Load() {
			wanted[c] = func(ctx context.Context) { s.keepCopy(ctx, c) }
		}
		if s.first() && len(s.followers(s.view())) > 0 {
			offered, all := s.share(serial{}).Offer.Folders(), s.Files(s.Block)
			for _, f := range offered {
				if w := (watched{all[f.Files], IDOf(f)}); w.files != nil {
					wanted[w] = func(ctx context.Context) { s.watch(ctx, w) }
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
	id    FolderID
}

// watch also scans a folder whole at the start, and whenever a merge or a new claim may have changed what its files mean.
func (s *Site) watch(ctx context.Context, w watched) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { w.files.Watch(ctx) })
	var done uint64
	s.onNews(ctx, func() {
		for asked := s.rescans.Load() + 1; asked != done && ctx.Err() == nil; {
			if err := w.files.Scan(ctx); err != nil && !errors.Is(err, folder.ErrHashing) {
				pause(ctx, diskRetry, nil)
				continue
			}
			if done = asked; !s.view().hasScanned(w.id) {
				s.change(func(v *view) {
					v.Scanned = append(slices.DeleteFunc(slices.Clone(v.Scanned), func(id FolderID) bool { return id.Port == w.id.Port }), w.id)
				})
			}
		}
	})
}

// scan reports whether the edition has every change that was made to a first holder's folders before the call.
func (s *Site) scan(ctx context.Context) (whole bool) {
	offered, all := s.share(serial{}).Offer.Folders(), s.Files(s.Block)
	scans := make(chan bool, len(offered))
	for _, f := range offered {
		go func() { scans <- all[f.Files] != nil && all[f.Files].Scan(ctx) == nil }()
	}
	for _, f := range offered {
		if !<-scans || !s.view().hasScanned(IDOf(f)) {
			return false
		}
	}
	return true
}

// epoch changes when the holder may have bytes that it has lacked.
func (s *Site) epoch() string {
	if !s.first() {
		return fmt.Sprint(s.gained())
	}
	var away []string
	for port, files := range s.Files(s.Block) {
		for _, loss := range files.Away() {
			away = append(away, fmt.Sprint(port, loss.Place))
		}
	}
	slices.Sort(away)
	// Followers are not told the names of the mount points.
	return fmt.Sprintf("%.8x", claim.Derive(s.Secret, "wick away places 1", fmt.Appendf(nil, "%q", away)))
}

// Confirm records that the member stands by all that a first holder's folder has lost, or has a follower serve what it has.
// It reports whether a follower had been kept from that.
func (s *Site) Confirm(port home.Port) (wasHeld bool) {
	if s.first() {
		wasHeld = slices.ContainsFunc(s.reports(), func(r report) bool { return r.Port == port && r.Loss.Files > 0 })
		s.Change(func(h *edition.Holder) { h.AcceptLosses(folderAt(port)) })
	} else if wasHeld = !s.view().Serving(); wasHeld {
		s.Change(func(h *edition.Holder) { h.Confirm() })
	}
	v := s.view()
	s.await(s.running, diskWait, func() bool { return s.saved.Load().made >= v.made }) // its member may switch it off next
	return wasHeld
}
