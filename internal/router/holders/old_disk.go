package holders

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A first holder whose directory was put back is Unconfirmed until it knows what the followers of the lost time have.

// covered is the last signpost of the lost time, once an Unconfirmed holder has posted over it.
type covered struct {
	ID home.Key `json:"id"`
	By home.Key `json:"by"`
}

// cover comes before a signpost is posted.
func (v *view) cover(by home.Key) {
	if now := home.Key(idOf(&v.signpost)); v.Covered.By != now {
		v.Covered.ID, v.hasCovered = now, true
	}
	v.Covered.By = by
	if !v.Unconfirmed() {
		v.Covered = covered{}
	}
}

// keptUp reports whether a follower would serve, but for the signposts that this holder has posted since its disk was put back.
func (s *Site) keptUp(v *view, theirs *position) bool {
	last := v.Covered.ID
	acknowledged := len(theirs.Trusted) > 0 && (last == idOf(&claim.Claim{}) || v.Edition().HasSignpost(edition.SignpostID(last), theirs.Trusted))
	return v.Covered.By == idOf(&v.signpost) && acknowledged && (theirs.Abreast == last || s.Version(v.noticeAt(last, outranLabel).Address(s.Network)) == 0)
}

// PutBack records that the router's directory has turned out to be a copy.
func (s *Site) PutBack() {
	followers := s.followers(s.view())
	knowsAll := !s.first() || s.knowsWhatTheyHave(followers)
	s.change(func(v *view) {
		v.putBack()
		v.SetUnconfirmed(v.Awaiting)
		if v.Recalling = s.first(); knowsAll {
			v.know(v.unknown(followers)...)
		} else {
			v.await(followers)
		}
	})
	s.rescans.Add(1)
	s.Notify()
}

func (v *view) putBack() {
	v.Restored, v.Mirrors.Found, v.Passed, v.Abreast = true, nil, home.Key{}, home.Key{}
	v.Recalling, v.Known, v.Unscanned = true, nil, len(v.Scanned) == 0 || v.Unscanned && v.Awaiting
	v.Blank = len(v.vector()) == 0 || v.Blank && v.Awaiting
	if !v.hasCovered { // each friend may tell of the same snapshot
		v.Covered = covered{}
	}
	v.PutBack()
	v.SetUnconfirmed(true)
}

// unknown returns those of a first holder's followers that are from a lost time, and for which it does not wait yet.
func (v *view) unknown(followers []home.Key) []home.Key {
	if !v.Recalling && !v.Unconfirmed() {
		return nil
	}
	return without(followers, v.Known)
}

func without(keys, others []home.Key) []home.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key home.Key) bool { return slices.Contains(others, key) })
}

func (v *view) know(followers ...home.Key) {
	v.Known = append(without(v.Known, followers), followers...)
}

func (v *view) await(followers []home.Key) {
	if len(followers) > 0 {
		v.know(followers...)
		v.Awaited = append(without(v.Awaited, followers), followers...)
		v.SetUnconfirmed(true)
	}
}

// knowsWhatTheyHave reports whether a first holder has merged with all of some followers since its start, or is meeting one of them that may serve.
func (s *Site) knowsWhatTheyHave(followers []home.Key) bool {
	v, p := s.view(), s.present()
	unmet := func(key home.Key) bool {
		_, met := v.acks[key]
		return !met
	}
	serves := func(m *meeting) bool {
		theirs := m.heard()
		return slices.Contains(followers, m.key) && (theirs.Serving || s.keptUp(v, theirs)) && v.Edition().Covers(theirs.Seen...)
	}
	return !slices.ContainsFunc(followers, unmet) || p != nil && p.find(serves) != nil
}

// keepConfirmed lets a first holder go on once it has that evidence. No wait takes its place, nor does a retirement or a new follower.
func (s *Site) keepConfirmed(p *period) {
	s.onNews(p, func() {
		v := s.view()
		if followers := s.followers(v); len(v.unknown(followers)) > 0 {
			v = s.change(func(v *view) { v.await(v.unknown(followers)) })
		}
		if len(v.Awaited) > 0 && s.knowsWhatTheyHave(v.Awaited) {
			s.change(func(v *view) { v.SetUnconfirmed(false) })
			s.seeNow(p)
		}
	})
}

// AwaitConfirmed implements folder.Site.
func (s *Site) AwaitConfirmed(ctx context.Context) {
	if p := s.present(); p != nil {
		s.await(ctx, longestRelay-time.Since(p.began), func() bool { return len(s.view().Awaited) == 0 })
	}
}

// hearFriends gives a first holder's friends time to bring back the followers that its directory knows nothing of.
func (s *Site) hearFriends(p *period) {
	for !s.view().vouches && p.Err() == nil {
		if s.HeardFriends() || time.Since(p.began) >= longestLag {
			s.change(func(v *view) { v.asksFriends, v.vouches = false, true })
		}
		pause(p, tellEvery, nil)
	}
}
