package replica

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/member/home"
)

// A follower serves alone only with routes to most of its arbiters, and a record in the mesh stops it only if the holder
// that posts it has such routes too. Some arbiter then joins the two, so the follower has the record. The list that the
// first holder counts is always one that the follower counts, or one that a notice says it has left. See journal/arbiters.md.

const (
	// spreadWithin is how long arbiters must stay within reach. By then a record has crossed the mesh, and a route that led nowhere has gone.
	spreadWithin = 3 * time.Second
	// countEvery is about how often they are counted.
	countEvery = 250 * time.Millisecond
	// goneAfter is when a follower's status asks its member whether they have gone for good.
	goneAfter = 24 * time.Hour
	// leftLabel is that of the notice which says that a follower has left a list.
	leftLabel = "wick arbiters left 1"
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
	// Serial counts the follower's lists, so that a disk that was put back brings back no earlier one.
	Serial uint64 `json:"serial,omitempty"`
	// Waived says that the first holder's member has had it go on without them, until it next hears that follower.
	Waived bool `json:"waived,omitempty"`
}

func (n *Notes) panelOf(follower home.Key) panel { return panelIn(n.Panels, follower) }

func panelIn(panels []panel, follower home.Key) panel {
	if at := slices.IndexFunc(panels, func(p panel) bool { return p.Of == follower }); at >= 0 {
		return panels[at]
	}
	return panel{Of: follower}
}

func (n *Notes) setPanel(to panel) {
	n.Panels = append(slices.DeleteFunc(slices.Clone(n.Panels), func(p panel) bool { return p.Of == to.Of }), to)
}

// takeLater takes those of some panels that are later than its own, and reports whether there were any.
func (s *State) takeLater(panels []panel) (taken bool) {
	for _, p := range panels {
		if had := s.panelOf(p.Of); p.Serial > had.Serial && (p.Of == s.Follower || slices.Contains(s.Followers(), p.Of)) {
			p.Waived, taken = had.Waived, true
			s.setPanel(p)
		}
	}
	return taken
}

// hearPanels takes another holder's, but for those of which it has later ones.
func (s Follower) hearPanels(theirs []panel) {
	had := s.Panels
	s.Panels = theirs
	s.takeLater(had)
}

// recallPanels takes from a follower those that its own disk has lost. What it has counted without them is void.
func (s First) recallPanels(theirs []panel) {
	if s.takeLater(theirs) {
		s.tally, s.since = tally{}, nil
	}
}

// othersLackPanel reports whether another follower could vouch for an old disk, and give that an earlier list for this one.
// One that a signpost stops cannot.
func (s First) othersLackPanel(follower home.Key) bool {
	latest := s.Edition().Latest()
	return slices.ContainsFunc(s.Followers(), func(other home.Key) bool {
		m := s.With(other)
		if other == follower || panelIn(m.Theirs().Panels, follower).Serial >= s.Saved.panelOf(follower).Serial {
			return false
		}
		return s.Fresh(m) || s.Has(nameOf(other)).Covers(latest...) || !s.Reached(other).Covers(latest...)
	})
}

// hearArbiters takes those that a follower has named, if any, and drops retired followers'.
func (s First) hearArbiters(follower home.Key, theirs *Position) {
	if had := s.panelOf(follower); len(theirs.Named) > 0 && !slices.Equal(theirs.Named, had.Doors) {
		s.setPanel(panel{Of: follower, Doors: theirs.Named, Serial: max(had.Serial, had.Serial+1)})
		followers := s.Followers()
		s.Panels = slices.DeleteFunc(s.Panels, func(p panel) bool { return !slices.Contains(followers, p.Of) })
	} else if had.Waived {
		had.Waived = false
		s.setPanel(had)
	}
}

// nameArbiters proposes better ones to a first holder that is there, once nobody can count the list before the last.
// Arbiters that are out of reach would get no notice, and may be serving a snapshot beyond a split. Only a member can say that they have gone.
func (s Follower) nameArbiters() {
	s.former.note(s.Now, s.reachesOtherLists())
	s.present.note(s.Now, s.reachesAllLists())
	s.overruled = s.overruled && (!s.present.met || s.Since(s.present.at) < spreadWithin)
	present := s.panelOf(s.Follower).Doors
	if len(s.Named) > 0 || len(s.Former) > 0 || !s.hearsFirst() || len(present) > 0 && !s.present.met && !s.overruled {
		return
	}
	if better := s.World.Arbiters(present); len(better) > 0 && !slices.Equal(better, present) {
		s.Named, s.Former = better, []arbiters{present}
		s.former = sighting{s.Now, s.reachesOtherLists()}
		s.changed()
	}
}

// HasLostArbiters reports whether they have been out of reach for so long that its member should have it name others.
func (s Follower) HasLostArbiters() bool {
	return !s.present.met && !s.present.at.IsZero() && s.Since(s.present.at) >= goneAfter && len(s.panelOf(s.Follower).Doors) > 0
}

// keepChanging takes a change of arbiters to its end, once the first holder has stored the new list.
func (s Follower) keepChanging() {
	if present := s.panelOf(s.Follower); len(s.Named) > 0 && slices.Equal(s.Named, present.Doors) {
		s.Named = nil
		s.changed()
	} else if len(s.Named) == 0 && len(s.Former) > 0 && s.mayDropFormer(present) {
		s.Former = nil
		s.changed()
	}
}

// left returns the notice for a follower's list with a serial number.
func (s *State) left(follower home.Key, serial uint64) home.Notice {
	return claim.Derive(s.Leader.Seal, leftLabel, follower[:], binary.BigEndian.AppendUint64(nil, serial))
}

// mayDropFormer gives that notice, and reports whether most of its Former arbiters have it. Any disk that counts them then has it too.
// If it had none, or a member has overruled them, it is enough that no present disk has their list.
func (s Follower) mayDropFormer(present panel) bool {
	first := s.WithFirst().Theirs()
	replaced := s.hearsFirst() && !first.OthersLackPanel && panelIn(first.Panels, s.Follower).Serial >= present.Serial
	if present.Serial <= 1 {
		return replaced
	} else if s.Saved.panelOf(s.Follower).Serial != present.Serial { // or the notice would stop it after a crash
		return false
	}
	notice := s.left(s.Follower, present.Serial-1)
	saved, begun := s.leftAt[home.Key(notice)]
	if !begun {
		s.leftAt = with(s.leftAt, home.Key(notice), saved)
		s.begin(Task{Give: notice, Done: func(s *State) { s.leftAt = with(s.leftAt, home.Key(notice), s.Now) }})
	}
	spread := s.former.met && min(s.Since(saved), s.Since(s.former.at)) >= spreadWithin
	return !saved.IsZero() && (spread || !s.former.met && s.overruled && replaced)
}

func (s Follower) reachesAllLists() bool {
	return s.World.ReachesMost(s.panelOf(s.Follower).Doors) && s.reachesOtherLists()
}

// reachesOtherLists reports whether most arbiters have a route in each list that it counts beside its panel's.
func (s Follower) reachesOtherLists() bool {
	return (len(s.Named) == 0 || s.World.ReachesMost(s.Named)) && !slices.ContainsFunc(s.Former, func(a arbiters) bool { return !s.World.ReachesMost(a) })
}

func (s Follower) hearsFirst() bool {
	return s.reachesFirst() && s.Meets(func(m *Meeting) bool { return m.WithFirst && m.Merged })
}

func (s Follower) reachesFirst() bool {
	return s.Since(s.reachedFirst) < Overdue
}

// A tally is what a holder has found out about arbiters in a period.
type tally struct {
	reached []home.Key // the followers of whose arbiters most have been within reach for spreadWithin
	// outvoted says that a follower is not among those itself, and does not hear a first holder that serves either.
	// One on an old disk may lack what another follower has published.
	outvoted bool
}

// count keeps the tally for some followers. Each signpost that a first holder has had saved needs its own time to spread.
func (s *State) count(followers []home.Key) {
	var now tally
	last := s.since
	s.since = map[home.Key]time.Time{}
	// A follower needs no arbiters for as long as it takes a meeting of the first holder's last period to be alive.
	early := s.Leads() && s.Since(s.Began) < Overdue
	for _, key := range followers {
		if !s.reachesArbiters(key) || key == s.Follower && !s.AsFollower().reachesOtherLists() {
			continue
		}
		if s.since[key] = cmp.Or(last[key], s.Now); min(s.Since(s.since[key]), s.Since(s.savedAt)) >= spreadWithin && !early {
			now.reached = append(now.reached, key)
		}
	}
	now.outvoted = !s.Leads() && !slices.Contains(now.reached, s.Follower) && (!s.AsFollower().hearsFirst() || !s.WithFirst().Theirs().Serving)
	if now.outvoted != s.tally.outvoted || !slices.Equal(now.reached, s.tally.reached) {
		s.tally = now
		s.changed()
	}
}

// reachesArbiters reports whether most of a follower's have a route now. If it may have named others since, they could be any doors.
func (s *State) reachesArbiters(follower home.Key) bool {
	p := s.panelOf(follower)
	outdated := s.Unconfirmed() || p.Serial > 0 && s.World.Given(s.left(follower, p.Serial))
	return s.World.ReachesMost(p.Doors) && (!outdated || s.World.ReachesMostOfAny())
}

// hearsRecords reports whether a follower has what this holder has posted, wherever it may serve alone.
func (s *State) hearsRecords(follower home.Key) bool {
	return slices.Contains(s.tally.reached, follower) || s.panelOf(follower).Waived
}

// HeldBackBy reports whether changes wait for a follower that is away, since its arbiters are too.
func (s First) HeldBackBy(follower home.Key) bool {
	latest := s.Edition().Latest()
	if !s.InTouch() || s.panelOf(follower).Waived || s.shown.Covers(latest...) || s.Has(nameOf(follower)).Covers(latest...) {
		return false
	}
	return !s.Fresh(s.With(follower)) && !s.reachesArbiters(follower)
}

// waiveArbiters goes on without those that hold changes back, and reports whether any did.
func (s First) waiveArbiters() (waived bool) {
	for _, key := range s.Followers() {
		if s.HeldBackBy(key) {
			p := s.panelOf(key)
			p.Waived = true
			s.setPanel(p)
			waived = true
		}
	}
	return waived
}
