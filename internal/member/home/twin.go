package home

import (
	"encoding/hex"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/sealed"
)

// A Twin is a notice that a grant has had on another disk, as the sealed copy tells. That disk listens for no other,
// and may be put back in its turn. So a twin is given when the member takes the grant back here, but never ends it.
type Twin struct {
	Notice Notice `json:"notice"`
	// Parted says that the other disk has another identity, so that the notice's echo is given in its place.
	Parted bool `json:"parted,omitempty"`
}

func (t Twin) given() Notice {
	if t.Parted {
		return t.Notice.echo()
	}
	return t.Notice
}

// told returns the notices of a grant that go into the sealed copy.
func (s *State) told(g *Grant) (twins []Twin) {
	for _, n := range g.own() {
		twins = append(twins, Twin{Notice: n})
	}
	for _, n := range g.Parted {
		twins = append(twins, Twin{n, true})
	}
	return append(twins, s.Twins[g.id]...)
}

// noticeItems returns an item for each of those. Their endings are those of the grants around it,
// with which it would go under no notice of its own.
func (s *State) noticeItems(ending func(id string) claim.Address) (items []sealed.Item) {
	within := map[string]string{}
	for _, g := range s.Grants() {
		if within[g.id] = g.within; g.unshown { // a friend's invitation is on no other disk under another notice
			continue
		}
		id, _ := hex.DecodeString(g.id) // grantID has made it
		for _, twin := range s.told(&g) {
			item := sealed.Item{Kind: sealed.Notice, Ending: ending(g.within), Within: ending(within[g.within]), Name: string(id), Data: string(twin.Notice[:])}
			if twin.Parted {
				item.Kind = sealed.PartedNotice
			}
			items = append(items, item)
		}
	}
	return items
}

// takeTwins reports whether any of the items is a new twin. It keeps one whose grant is not here, which another friend may give back.
func (r *recollection) takeTwins(items []sealed.Item) (news bool) {
	known := r.State.withdrawn()
	for _, n := range r.Recalled.Former.Notices {
		known[n] = true
	}
	for _, g := range r.Grants() {
		for _, n := range g.owed() {
			known[n] = true
		}
	}
	for _, item := range items {
		if !item.IsNotice() || len(item.Data) != len(Notice{}) {
			continue
		}
		id, twin := hex.EncodeToString([]byte(item.Name)), Twin{Notice([]byte(item.Data)), item.Kind == sealed.PartedNotice}
		if known[twin.Notice] || known[twin.given()] || slices.Contains(r.Twins[id], twin) || r.ended(item.Ending) || r.ended(item.Within) {
			continue
		}
		if r.learnOwn(); r.ended(item.Ending) || r.ended(item.Within) || r.mesh.has(twin.Notice) || r.mesh.has(twin.given()) {
			continue
		}
		r.addTwin(id, twin)
		news = true
	}
	return news
}

func (s *State) addTwin(id string, twin Twin) {
	if twin.Notice == (Notice{}) || slices.Contains(s.Twins[id], twin) {
		return
	}
	if s.Twins == nil {
		s.Twins = map[string][]Twin{}
	}
	s.Twins[id] = append(s.Twins[id], twin)
}

// dropTwins returns what is to be given for the twins of a grant, if the member has just taken it back.
// If a notice has ended it, they stay, since the other disk may have granted it again.
func (s *State) dropTwins(g Grant, kept map[Notice]bool) (notices []Notice) {
	if kept[g.Notice] || s.heard[g.id] {
		return nil
	}
	for _, twin := range s.Twins[g.id] {
		notices = append(notices, twin.given())
	}
	delete(s.Twins, g.id)
	return notices
}

// partTwins is for a renewal.
func (s *State) partTwins() {
	for _, twins := range s.Twins {
		for i := range twins {
			twins[i].Parted = true
		}
	}
	for i := range s.Recalled.Waiting {
		s.Recalled.Waiting[i].EndingKey = Key{}
	}
}
