package holders

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// calls is how often a first holder calls followers that stay away. That outlasts the time that the mesh takes to mend.
const calls = 8

// lead calls a first holder's followers when it has returned, and each time that a part of the mesh has.
func (s *Site) lead(ctx context.Context) {
	s.mu.Lock()
	if s.began.IsZero() {
		s.began = time.Now()
	}
	s.mu.Unlock()
	s.tag(ctx) // if only the router's directory was put back, followers have just these files, whatever is changed from now on
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { s.watchAbsent(ctx) })
	for ctx.Err() == nil {
		s.call(ctx)
		select {
		case <-ctx.Done():
		case <-s.called:
		}
	}
}

// missing returns the followers that have not asked since a time.
func (s *Site) missing(b *home.Block, since time.Time) []home.Holder {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.Holders), func(h home.Holder) bool { return !h.Joined() || s.reports[h.Key].at.After(since) })
}

// health is how much of its folder a first holder can read.
type health int

const (
	sound health = iota
	partlyLost
	gone
)

func (s *Site) examine() health {
	files := s.files()
	switch {
	case files == nil:
		return sound
	case files.Check() != nil:
		return gone
	case files.Lacks():
		return partlyLost
	}
	return sound
}

// yields reports whether the first holder is out of date, or a follower that is up and would serve has better files. It runs under the lock.
func (s *Site) yields() bool {
	if s.shown.belowFloor() {
		return true
	}
	for _, r := range s.reports {
		if r.canServe() && time.Since(r.at) < silentAfter &&
			(s.health == gone || s.health == partlyLost && r.latest() >= s.shown.Copied || s.shown.Later != 0 && !s.shown.owns(r.latest()) && !r.OutOfDate) {
			return true
		}
	}
	return false
}

// hasOvertaken reports whether a follower has copied the old disk so far that it would outrank one with the lost files.
func (s *Site) hasOvertaken(asker *position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.reports {
		if s.shown.Later != 0 && s.shown.owns(asker.latest()) && !s.shown.owns(r.latest()) &&
			r.canServe() && !r.OutOfDate && r.latest() < asker.latest() && time.Since(r.at) < silentAfter {
			return true
		}
	}
	return false
}

// Leads reports whether a first holder may serve its folder. After a start it gives its followers
// time to say that they have later files, and it leaves readers to one that has better ones.
func (s *Site) Leads(b *home.Block) bool {
	asked := len(s.missing(b, time.Time{})) == 0
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.yields() && (asked || s.startedWith == "" || !s.began.IsZero() && time.Since(s.began) > 2*lookEvery)
}

// call has followers that look for us only rarely by now do so at once.
func (s *Site) call(ctx context.Context) {
	var back bytes.Buffer
	_ = send(&back, question{Back: true}) // a buffer cannot fail
	began := time.Now()
	for i := range calls {
		pause(ctx, time.Duration(i+1)*lookEvery/4, nil) // heralds must have us first, and followers may come by themselves
		b := s.State().BlockAt(s.Block)
		if b == nil || s.More || ctx.Err() != nil {
			return
		}
		missing := s.missing(b, began)
		if len(missing) == 0 {
			return
		}
		link := claim.Link{Block: s.Block, Secret: b.Links.Main.Secret, Pass: claim.Pass(missing[0].Pass)}
		var all sync.WaitGroup
		for pick := range s.picks() {
			all.Go(func() {
				if conn, err := s.Visit(ctx, link, pick, back.Bytes()); err == nil {
					defer conn.Close()
					defer context.AfterFunc(ctx, func() { conn.Close() })()
					_, _ = io.CopyN(io.Discard, &peer{Conn: conn}, 1) // until it hangs up
				}
			})
		}
		all.Wait()
	}
}
