package holders

import (
	"bufio"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

// hear takes in one message.
func (s *Site) hear(p *period, m *meeting, in *bufio.Reader) error {
	var got message
	if err := got.read(in); err != nil {
		return err
	}
	s.current()
	if !s.lasts(m, s.block()) {
		return errNoHolder
	}
	if got.Ask != nil || got.Gift != nil {
		return s.hearAsking(p, m, &got)
	}
	defer s.Notify()
	m.heardAt.Store(new(time.Now()))
	if m.withFirst {
		p.note(func() { p.heardFirst = time.Now() })
	}
	if m.withFirst || cmp.Or(got.Position, m.heard()).Trust {
		p.note(func() { p.heardKnown = time.Now() })
	}
	if got.Ping {
		m.pinged.Store(true)
	}
	defer func() { s.recall(m.heard().Forgotten, m) }()
	if got.Position == nil {
		return nil
	}
	takeIn := s.takeInAsFollower
	if s.first() {
		takeIn = s.takeInAsFirst
	}
	merged, err := takeIn(m, &got)
	m.told.Store(got.Position)
	if merged {
		m.merged.Store(true)
	}
	if merged && got.Position.Serving {
		s.endSearch(p)
	}
	return err
}

// takeInAsFirst acknowledges what a joining follower has brought only after a scan has judged that, since its copies wait until then.
func (s *Site) takeInAsFirst(m *meeting, got *message) (merged bool, err error) {
	known := slices.Contains(s.followers(s.view()), m.key)
	merged = s.change(func(v *view) { err = v.hearFollower(m, known, got) }).Edition().Covers(got.Position.Seen...)
	if got.Differs {
		s.rescans.Add(1)
	}
	if got.Differs && m.foreign {
		ctx, cancel := context.WithTimeout(s.running, scanWait)
		defer cancel()
		s.scan(ctx)
	}
	if merged {
		followers := s.followers(s.view())
		s.change(func(v *view) {
			v.acknowledge(m.key, got.Position)
			v.hearArbiters(m.key, got.Position.Named, followers)
		})
	}
	return merged, err
}

func (s *Site) takeInAsFollower(m *meeting, got *message) (merged bool, err error) {
	e := s.change(func(v *view) {
		merged, err = v.hearHolder(m, got.Position, got.difference)
	}).Edition()
	if got.Orders != "" && m.withFirst {
		s.keeper.Repeat(parseOrders(got.Orders))
	}
	if got.Differs {
		s.seeNow(s.running)
	}
	if got.Digest != (home.Key{}) && slices.Equal(e.Vector(), got.Position.Seen) {
		m.diverged.Store(e.Digest() != got.Digest)
	}
	s.take(got.Shared, got.Position.Links, m)
	return merged, err
}

func (v *view) hearFollower(m *meeting, known bool, got *message) (err error) {
	key, theirs, d := m.key, got.Position, got.difference
	m.foreign = m.foreign && !m.merged.Load() || theirs.Foreign || slices.ContainsFunc(theirs.Scanned, v.hasReplaced)
	switch {
	case got.Repair:
		err = v.Repair(d)
	case m.foreign && len(d.Seen) > 0:
		v.Mirrors.Numbers, err = upgrade.Join(&v.Holder, d, v.Mirrors.Numbers, theirs.Imported)
	case v.Blank && slices.Contains(v.Awaited, key) && len(d.Changes) > 0:
		v.Blank, err = false, v.Join(d)
		for _, id := range theirs.Scanned { // whose history begins after the folder's time, so it cannot show which contents are old
			v.Outdate(folderAt(id.Port), d)
		}
	default:
		err = v.Merge(d)
	}
	if !known && len(v.Unlisted) < home.MaxHolders {
		v.Unlisted = append(slices.Clip(v.Unlisted), key)
	}
	v.Unmet = slices.DeleteFunc(slices.Clone(v.Unmet), func(unmet home.Key) bool { return unmet == key })
	return err
}

func (v *view) acknowledge(key home.Key, theirs *position) {
	v.Acknowledge(nameOf(key), theirs.Stored, theirs.Firm)
	acks := map[home.Key]edition.Vector{}
	maps.Copy(acks, v.acks)
	acks[key] = theirs.Stored
	v.acks = acks
}

// hearHolder reports whether a follower now has all that another holder has.
func (v *view) hearHolder(m *meeting, theirs *position, d edition.Difference) (merged bool, _ error) {
	before := *v
	if err := v.Merge(d); err != nil {
		return false, err
	}
	v.show(before.shown().With(theirs.Published...))
	v.elsewhere = v.elsewhere.With(theirs.Shown...)
	if m.withFirst {
		v.away = theirs.Away
	}
	if m.withFirst || !before.vector().Covers(d.Seen...) { // a follower that has just returned calls all changes firm
		v.noteReplaced(&before, theirs.Firm)
		v.Panels = theirs.Panels
	}
	v.giveUpEarlier(theirs.Copied)
	if !v.Edition().Covers(theirs.Seen...) {
		return theirs.Foreign, nil // which gives other followers nothing
	}
	if m.withFirst {
		v.Scanned, v.Mirrors, v.watching, v.tally.outvoted = theirs.Scanned, theirs.Mirrors, true, false
		v.SetMemo(folder.PacesMemo, theirs.Paces)
	} else {
		v.Scanned = slices.Concat(v.Scanned, slices.DeleteFunc(slices.Clone(theirs.Scanned), func(id FolderID) bool { return slices.Contains(v.Scanned, id) }))
	}
	if theirs.Serving {
		v.Vouch()
	}
	if m.withFirst && theirs.Trust {
		if !theirs.Unmarked {
			v.Trust(theirs.Stored)
		}
		v.Foreign, v.Passed = v.Foreign && !theirs.Seen.Covers(v.vector()...), home.Key{}
		if !v.Foreign {
			v.Imported = nil
		}
	}
	return true, nil
}

func nameOf(key home.Key) string { return string(key[:]) }
