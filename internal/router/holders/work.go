package holders

import (
	"context"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// keepStepping takes a step after each change and whenever one is due, and does the work that it leaves.
func (s *Site) keepStepping(p *period) {
	for p.lasts() {
		var work replica.Work
		news := s.news.rung()
		s.current()
		s.changeQuietly(func(v *view) { work = v.Step() })
		for _, task := range work.Tasks {
			p.work.Go(func() { s.finish(p, task) })
		}
		if work.Look {
			raise(s.called)
		}
		if work.News {
			s.Notify()
		}
		var due <-chan time.Time
		if !work.WakeAt.IsZero() {
			due = time.After(time.Until(work.WakeAt))
		}
		select {
		case <-news:
		case <-due:
		case <-p.Done():
		}
	}
}

func (s *Site) finish(p *period, task replica.Task) {
	for ; p.lasts(); pause(p, diskRetry, nil) {
		if s.try(p, task) == nil {
			s.changeWithin(p, func(v *view) { task.Done(&v.State) })
			return
		}
	}
}

func (s *Site) try(ctx context.Context, task replica.Task) error {
	switch b := s.block(); {
	case task.Post != nil:
		defer s.seeNow(ctx)
		return s.Announce(ctx, task.Post)
	case task.Give == home.Notice{}:
		return s.WaitMarked(ctx, task.Friends)
	case b == nil:
		return errNoHolder
	default:
		return s.Announce(ctx, new(home.Withdrawal{Notice: task.Give, StayDark: b.StayDark}.Block(s.Network)))
	}
}

// current returns the view, after a first holder has taken up any new claim.
func (s *Site) current() *view {
	v, b := s.view(), s.block()
	if !s.first() || b == nil || v.AsFirst().IsUnder(&b.Claim) {
		return v
	}
	defer raise(s.reposted)
	return s.change(func(v *view) { v.AsFirst().Lead(b) })
}

// readSignpost may wait for the directory's disk.
func (s *Site) readSignpost(ctx context.Context) (of replica.Leader, record claim.Claim, err error) {
	if of = s.current().Leader; of.Signpost != (home.Link{}) {
		record, err = s.Claim(ctx, of.Signpost.Block)
	}
	return of, record, err
}

func (s *Site) seeNow(ctx context.Context) {
	if of, record, err := s.readSignpost(ctx); err == nil {
		s.change(func(v *view) { v.SeeSignpost(of, record) })
	}
}

// watchSignpost catches what a split brings when it heals. For a block with no followers, a visitor's coming does.
func (s *Site) watchSignpost(p *period) {
	for p.Err() == nil {
		news := s.news.rung()
		seenOf, seen := s.view().Signpost()
		if of, record, err := s.readSignpost(p); err == nil && (of != seenOf || record != seen && !seen.Beats(&record)) {
			s.seeNow(p)
		}
		if s.HasOtherHolders() {
			pause(p, replica.SignpostEvery, s.reposted)
			continue
		}
		select {
		case <-p.Done():
		case <-s.reposted:
		case <-news:
		}
	}
}
