package holders

import (
	"context"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/router/replica"
)

// Published returns the changes that this holder may show.
func (s *Site) Published() edition.Vector {
	if !s.Loaded() {
		return nil
	} else if v := s.last(); !v.Unpublished && !v.Unstored { // which then does not depend on the time
		return v.Showable()
	}
	return s.view().Showable()
}

// AwaitPublished reports whether some changes have become such before ctx ended. One that a follower was hiding as unstored must
// also still stand, since readers may have seen it undone before the call.
func (s *Site) AwaitPublished(ctx context.Context, changes []edition.Stamp) bool {
	before := s.view().AsFollower()
	overtaken := func(c edition.Stamp) bool {
		_, stands := s.last().Edition().PathOf(c)
		return !stands && !before.Lasting.Covers(c)
	}
	published := s.await(ctx, math.MaxInt64, func() bool { return s.Published().Covers(changes...) })
	return published && (!before.HidesUnstored() || !slices.ContainsFunc(changes, overtaken))
}

// Finish comes before a router stops. It returns once the changes that a first holder's folders have had so far are
// published, or have had their time. Followers would otherwise serve what those replace, until the router is back.
func (s *Site) Finish() {
	p := s.present()
	if p == nil || !s.first() || len(s.last().Followers()) == 0 || len(s.Files(s.Block)) == 0 || s.Withholds() {
		return
	}
	scanning, cancel := context.WithTimeout(p, scanWait)
	defer cancel()
	s.scan(scanning)
	changes := s.view().Edition().Latest()
	s.await(p, replica.LongestLag, func() bool { return s.Published().Covers(changes...) })
}

// AwaitConfirmed implements folder.Site.
func (s *Site) AwaitConfirmed(ctx context.Context) {
	if s.present() != nil {
		s.await(ctx, time.Until(s.last().RegroupsUntil()), func() bool { return len(s.last().Awaited) == 0 })
	}
}
