package holders

import (
	"context"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// A follower that revokes a link cannot rely on the others' arbiters, since the first holder may be giving one of them leases out of
// its sight. So it goes only by the word of each other follower, or by that of the first holder, which speaks for all.

// askWarnedEvery is about how often it asks for that word, and how often an answer without a lease looks for one.
const askWarnedEvery = 250 * time.Millisecond

// AwaitWarned returns how many other followers may still honour a link that this follower has revoked. It waits for none to be left until ctx ends.
func (s *Site) AwaitWarned(ctx context.Context) int {
	b := s.block()
	if b == nil || s.first() {
		return 0
	}
	v := s.view()
	unwarned := slices.DeleteFunc(v.Followers(), func(key home.Key) bool { return key == v.Follower })
	for len(unwarned) > 0 && ctx.Err() == nil {
		v = s.view()
		for _, m := range s.met() {
			mayTell := v.Fresh(m) && (m.WithFirst || slices.Contains(unwarned, m.Key))
			if !mayTell || !lineOf(m).refuses(ctx, b.Links.Revoked) {
				continue
			}
			if unwarned = slices.DeleteFunc(unwarned, func(key home.Key) bool { return m.WithFirst || key == m.Key }); len(unwarned) == 0 {
				return 0
			}
		}
		pause(ctx, askWarnedEvery, nil)
	}
	return len(unwarned)
}

// refuses reports whether the other holder has said that it has revoked some links. Release 0.7.0 answers that it is unavailable.
func (m *meeting) refuses(ctx context.Context, revoked []home.Link) bool {
	ctx, cancel := context.WithTimeout(ctx, replica.Overdue)
	defer cancel()
	return m.put(ctx, ask{Revoked: revoked}, 0).Status == http.StatusOK
}

// hasRevoked reports whether some links are revoked here, and at each of a first holder's followers.
func (s *Site) hasRevoked(links []home.Link) bool {
	b := s.block()
	if b == nil {
		return false
	}
	revoked := map[home.Link]bool{}
	for _, link := range b.Links.Revoked {
		revoked[link] = true
	}
	if slices.ContainsFunc(links, func(link home.Link) bool { return !revoked[link] }) {
		return false
	}
	all := true
	if v := s.view(); s.first() {
		for _, key := range v.Followers() { // without a short cut, so that all their arbiters are asked side by side
			warned, _ := s.isWarned(key, v.With(key))
			all = all && warned
		}
	}
	return all
}

// NeedsLeaseThroughout reports whether this is a follower of a site whose links can be revoked.
func (s *Site) NeedsLeaseThroughout() bool {
	if s.first() {
		return false
	}
	b := s.block()
	return b == nil || !b.Public()
}

// AwaitLease implements folder.Site. The first holder takes a follower without a lease to honour no link, so that one must also
// pause the answers that it has begun. It does so for as long as a connection outlasts an outage.
func (s *Site) AwaitLease(ctx context.Context) bool {
	mayGoOn := func() bool { return !s.NeedsLeaseThroughout() || s.view().AsFollower().IsLeased() }
	if mayGoOn() {
		return true
	}
	for until := time.Now().Add(session.LongestOutage); ctx.Err() == nil && s.running.Err() == nil && time.Now().Before(until); {
		if s.await(ctx, askWarnedEvery, mayGoOn) {
			return true
		}
	}
	return false
}
