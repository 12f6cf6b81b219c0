package holders

import (
	"cmp"
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/member/home"
)

// A follower serves alone only with routes to most of its arbiters, and a record in the mesh stops it only if the holder
// that posts it has such routes too. Some arbiter then joins the two, so the follower has the record. The list that the
// first holder counts is always one that the follower counts. See journal/arbiters.md.

const (
	// spreadWithin is how long arbiters must stay within reach. By then a record has crossed the mesh, and a route that led nowhere has gone.
	spreadWithin = 3 * time.Second
	// countEvery is about how often they are counted.
	countEvery = 250 * time.Millisecond
)

// arbiters are doors, by address. The empty list stands for the whole mesh.
type arbiters []claim.Address

func (a arbiters) MarshalText() ([]byte, error) {
	return base64.RawStdEncoding.AppendEncode(nil, fixed.Append(nil, a)), nil
}

func (a *arbiters) UnmarshalText(text []byte) error {
	raw, err := base64.RawStdEncoding.AppendDecode(nil, text)
	const size = len(claim.Address{})
	if err != nil || len(raw)%size != 0 || len(raw) > census.MaxArbiters*size {
		return errors.New("no list of arbiters")
	}
	*a = nil
	for door := range slices.Chunk(raw, size) {
		*a = append(*a, claim.Address(door))
	}
	return nil
}

// A panel is the arbiters that a first holder has for one follower.
type panel struct {
	Of    home.Key `json:"of"`
	Doors arbiters `json:"doors,omitempty"`
	// Waived says that the first holder's member has had it go on without them, until it next hears that follower.
	Waived bool `json:"waived,omitempty"`
}

func (n *Notes) panelOf(follower home.Key) panel {
	if at := slices.IndexFunc(n.Panels, func(p panel) bool { return p.Of == follower }); at >= 0 {
		return n.Panels[at]
	}
	return panel{Of: follower}
}

func (n *Notes) setPanel(to panel) {
	n.Panels = append(slices.DeleteFunc(slices.Clone(n.Panels), func(p panel) bool { return p.Of == to.Of }), to)
}

// hearArbiters has a first holder take those that one of its followers has named, if any, and drop retired followers'.
func (v *view) hearArbiters(follower home.Key, named arbiters, followers []home.Key) {
	if had := v.panelOf(follower); len(named) > 0 && !slices.Equal(named, had.Doors) {
		v.setPanel(panel{Of: follower, Doors: named})
		v.Panels = slices.DeleteFunc(v.Panels, func(p panel) bool { return !slices.Contains(followers, p.Of) })
	} else if had.Waived {
		v.setPanel(panel{Of: follower, Doors: had.Doors})
	}
}

// nameArbiters has a follower that is meeting its first holder propose better ones, once that has stored the last.
func (s *Site) nameArbiters(p *period, own home.Key) {
	v := s.view()
	if agreed := v.panelOf(own).Doors; len(v.Named) > 0 && slices.Equal(v.Named, agreed) {
		s.change(func(v *view) { v.Named = nil })
	} else if len(v.Named) == 0 && p.hearsFirst(v) {
		if better := s.Arbiters(agreed); !slices.Equal(better, agreed) {
			s.change(func(v *view) { v.Named = better })
		}
	}
}

func (p *period) hearsFirst(v *view) bool {
	return v.watching && p.find(func(m *meeting) bool { return m.withFirst && m.heardAt.Load() != nil && m.fresh() }) != nil
}

// A tally is what a holder has found out about arbiters.
type tally struct {
	reached []home.Key // the followers of whose arbiters most have been within reach for spreadWithin
	// outvoted says that a follower is not among those itself, and does not hear its first holder either.
	outvoted bool
}

// keepCounted keeps the view's tally. Each signpost that a first holder has had saved needs its own time to spread.
func (s *Site) keepCounted(p *period) {
	var own home.Key
	if !s.first() {
		own = s.key(s.view())
	}
	var since map[home.Key]time.Time
	for ; p.Err() == nil; pause(p, countEvery, nil) {
		keys := s.awaitFollowers(p, own)
		v, last := s.view(), since
		since = map[home.Key]time.Time{}
		var reached []home.Key
		for _, key := range keys {
			if !s.reachesArbiters(v, key) || key == own && len(v.Named) > 0 && !s.ReachesMost(v.Named) {
				continue
			}
			if since[key] = cmp.Or(last[key], time.Now()); min(time.Since(since[key]), time.Since(v.savedAt)) >= spreadWithin {
				reached = append(reached, key)
			}
		}
		outvoted := func(v *view) bool { return !s.first() && !slices.Contains(reached, own) && !p.hearsFirst(v) }
		if outvoted(v) != v.tally.outvoted || !slices.Equal(reached, v.tally.reached) {
			s.change(func(next *view) {
				if next.savedPost == v.savedPost {
					next.tally = tally{reached, outvoted(next)}
				}
			})
		}
		if !s.first() {
			s.nameArbiters(p, own)
		}
	}
}

// reachesArbiters reports whether most of a follower's have a route now. It may have named others since the time of a disk that was put back.
func (s *Site) reachesArbiters(v *view, follower home.Key) bool {
	return s.ReachesMost(v.panelOf(follower).Doors) && (!v.Unconfirmed() || s.ReachesMostOfAny())
}

// awaitFollowers returns the site's followers, once it has any.
func (s *Site) awaitFollowers(p *period, own home.Key) (keys []home.Key) {
	s.await(p, math.MaxInt64, func() bool {
		if keys = s.followers(s.view()); !s.first() && !slices.Contains(keys, own) {
			keys = append(keys, own)
		}
		return len(keys) > 0
	})
	return keys
}

// hearsRecords reports whether a follower has what this holder has posted, wherever it may serve alone.
func (v *view) hearsRecords(follower home.Key) bool {
	return slices.Contains(v.tally.reached, follower) || v.panelOf(follower).Waived
}

// isOutvoted reports whether arbiters keep a follower from serving.
func (v *view) isOutvoted() bool { return v.tally.outvoted && v.Passed != idOf(&v.signpost) }

// holdsBack reports whether a first holder's changes wait for a follower that is away, since its arbiters are too.
func (s *Site) holdsBack(v *view, follower home.Key) bool {
	latest, panel, p := v.Edition().Latest(), v.panelOf(follower), s.present()
	if p == nil || panel.Waived || s.Published().Covers(latest...) || v.Has(nameOf(follower)).Covers(latest...) {
		return false
	}
	m := p.with(follower)
	return (m == nil || !m.fresh()) && !s.reachesArbiters(v, follower)
}

// waiveArbiters has a first holder go on without those that hold its changes back, and reports whether any did.
func (s *Site) waiveArbiters() (waived bool) {
	for _, key := range s.followers(s.view()) {
		if s.holdsBack(s.view(), key) {
			s.change(func(v *view) { v.setPanel(panel{key, v.panelOf(key).Doors, true}) })
			waived = true
		}
	}
	return waived
}
