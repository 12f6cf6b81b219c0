package holders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// The mesh keeps a block's signpost as the claim of a throwaway block, which looks like a notice.

const (
	// signpostEvery is about how often a followed block's holders read the signpost, and the first one asks whether another is due.
	signpostEvery = 500 * time.Millisecond
	// handOver is how long followers that are there may take to merge a signpost before it is posted.
	handOver = time.Second
	// leftAfter is how long after its message was overdue a follower is owed a signpost. That has then spread before startWait is over.
	leftAfter = time.Second
)

// posted is the last signpost that a first holder has prepared.
type posted struct {
	ID     home.Key       `json:"id"`
	List   home.Key       `json:"list,omitzero"`
	Latest edition.Vector `json:"latest,omitempty"` // the last changes that it stands for
	Seen   edition.Vector `json:"seen,omitempty"`   // and all of them
	// Friends are those that the router had then, and so that any snapshot with this signpost asks.
	Friends []home.Key `json:"friends,omitempty"`
}

// current returns the view, after a first holder has taken up any new claim.
func (s *Site) current() *view {
	v, b := s.view(), s.block()
	if !s.first() || b == nil || v.Claim == idOf(&b.Claim) {
		return v
	}
	v = s.change(func(v *view) { s.lead(v, b) })
	s.rescans.Add(1)
	s.Notify()
	raise(s.reposted)
	return v
}

// lead has a first holder take up its block's claim. Holders that this has shut off may have made up entries. If it has shut off all,
// their disks or this one's may be in other hands, so the signpost gets a key that none of those has.
func (s *Site) lead(v *view, b *home.Block) {
	remaining, under := joined(b), home.Key(idOf(&b.Claim))
	reclaimed := v.Claim != under && v.Claim != home.Key{}
	if reclaimed {
		v.Retire(namesOf(remaining))
		v.Unlisted = nil
	}
	if reclaimed && len(remaining) == 0 { // a thief may have given those
		v.SetMemo(ordersMemo, "")
	}
	if v.Upgraded {
		v.Upgraded, v.Unmet = false, remaining
	}
	if v.SignpostKey == (home.Key{}) || v.Leader.Seal != s.Seal || reclaimed && len(remaining) == 0 {
		v.SignpostKey = claim.Derive(s.Secret, "wick signpost 1", b.Key[:])
	}
	v.Claim, v.Leader = under, leader{Seal: s.Seal, Key: s.key(v)}
	v.Leader.Signpost.Block = home.Notice(v.SignpostKey).Address(s.Network)
}

func namesOf(keys []home.Key) (names []string) {
	for _, key := range keys {
		names = append(names, nameOf(key))
	}
	return names
}

func idOf(record *claim.Claim) [sha256.Size]byte { return sha256.Sum256(record[:]) }

// A follower gives a notice if it serves although the first holder may count on the signpost to stop it.
const (
	// passedLabel says that its member has had it serve. The next change then needs another signpost.
	passedLabel = "wick signpost passed 1"
	// mergedLabel stands for an acknowledgement that may never arrive.
	mergedLabel = "wick signpost merged 1"
	// outranLabel says that it shows changes which the first holder has left unpublished. That stops the followers which have not met it since.
	outranLabel = "wick signpost outran 1"
)

func (v *view) notice(label string) home.Notice { return v.noticeAt(idOf(&v.signpost), label) }

func (v *view) noticeAt(signpost home.Key, label string) home.Notice {
	return claim.Derive(v.Leader.Seal, label, signpost[:])
}

func (s *Site) isGiven(v *view, label string) bool {
	return s.Version(v.notice(label).Address(s.Network)) != 0
}

// giveNotice reports whether the mesh has it.
func (s *Site) giveNotice(p *period, v *view, label string) bool {
	b := s.block()
	if b == nil {
		return false
	}
	defer s.Notify()
	notice := home.Withdrawal{Notice: v.notice(label), StayDark: b.StayDark}.Block(s.Network)
	return s.Announce(p, &notice) == nil
}

// owedNotice returns the label of one that a follower has yet to give, if any.
func (s *Site) owedNotice(v *view) string {
	switch p := s.present(); {
	case v.signpost == claim.Claim{}:
	case v.Passed == idOf(&v.signpost) && !s.isGiven(v, passedLabel):
		return passedLabel
	case v.ServesUnacknowledged() && p != nil && p.isOnItsOwn(v) && !s.isGiven(v, mergedLabel):
		return mergedLabel
	}
	return ""
}

func (p *period) isOnItsOwn(v *view) (alone bool) {
	p.note(func() {
		heard := p.heardKnown
		if len(v.replaced) > 0 { // only the first holder is sure to end that
			heard = p.heardFirst
		}
		alone = min(time.Since(p.began), time.Since(heard)) >= overdue
	})
	return alone
}

// listKey is a signpost's serving key, which looks random. Whoever has the secret can tell whether it was posted for a list.
func listKey(secret home.Key, version uint64, list edition.Sum) claim.ServingKey {
	return claim.Derive(secret, "wick signpost list 1", binary.BigEndian.AppendUint64(nil, version), list[:])
}

// seeSignpost reads the mesh's signpost, and returns what takes it in.
func (s *Site) seeSignpost(ctx context.Context, of leader) func(*view) {
	var record claim.Claim
	var err error
	if of.Signpost != (home.Link{}) {
		record, err = s.Claim(ctx, of.Signpost.Block)
	}
	return func(v *view) {
		if err != nil || v.Leader != of || v.signpost.Beats(&record) && v.signpostOf == of {
			return
		}
		var seen edition.Signpost
		if record != (claim.Claim{}) {
			seen = edition.Signpost{Version: record.Version(), ID: idOf(&record)}
		}
		if v.Posted.ID == home.Key(seen.ID) {
			seen.List = v.Posted.List
		}
		v.See(seen)
		if !s.first() && v.Behind() {
			seen.List = v.Edition().ListHash()
			if listKey(of.Seal, seen.Version, seen.List).Serves(&record) {
				v.See(seen)
			}
		}
		v.signpost, v.signpostOf = record, of
	}
}

func (s *Site) seeNow(ctx context.Context) {
	if s.change(s.seeSignpost(ctx, s.current().Leader)).Behind() {
		s.rescans.Add(1)
		s.Notify()
	}
}

// watchSignpost catches what a split brings when it heals. For a block with no followers, a visitor's coming does.
func (s *Site) watchSignpost(p *period) {
	for p.Err() == nil {
		news, v := s.news.rung(), s.current()
		if record, err := s.Claim(p, v.Leader.Signpost.Block); err == nil && (record != v.signpost || v.Leader != v.signpostOf) {
			s.seeNow(p)
		}
		if owed := s.owedNotice(v); owed != "" {
			s.giveNotice(p, v, owed)
		}
		if s.first() {
			s.noteSaved()
		} else {
			s.publishAlone(p)
		}
		if s.first() && len(s.followers(v)) == 0 {
			select {
			case <-p.Done():
			case <-s.reposted:
			case <-news:
			}
			continue
		}
		pause(p, signpostEvery, s.reposted)
	}
}

// told is Told, but counts on an inherited signpost for no later change. The disk may be a snapshot from before a follower acknowledged that.
func (v *view) told(followers []home.Key, changes edition.Vector) bool {
	if v.inherited != nil && !v.inherited.Covers(changes...) {
		return v.AllHave(namesOf(followers), changes)
	}
	return v.Told(namesOf(followers), changes)
}

// keepTold has a first holder post a signpost whenever a follower would otherwise serve old files after an absence.
// One that is there has time to catch up.
func (s *Site) keepTold(p *period) {
	lastMet, met := map[home.Key]time.Time{}, map[home.Key]bool{}
	for ; p.Err() == nil; pause(p, signpostEvery, p.aged) {
		s.await(p, math.MaxInt64, func() bool { return len(s.followers(s.view())) > 0 })
		v := s.current()
		if v.inherited != nil && s.HeardAllFriends() {
			v = s.change(func(v *view) { v.inherited = nil })
		}
		_, late := p.dates()
		followers := s.followers(v)
		for _, key := range followers {
			if m := p.with(key); m != nil && m.fresh() {
				lastMet[key], met[key] = time.Now(), true
			} else if lastMet[key].IsZero() {
				lastMet[key] = time.Now()
			}
		}
		away := slices.DeleteFunc(slices.Clone(followers), func(key home.Key) bool { return time.Since(lastMet[key]) < startWait })
		left := slices.DeleteFunc(slices.Clone(followers), func(key home.Key) bool { return !met[key] || time.Since(lastMet[key]) < leftAfter })
		s.noteSilent(p, v, away)
		lagging := !v.AllHave(namesOf(followers), late) && s.isGiven(v, mergedLabel)
		passed := len(away) > 0 && !v.Posted.Latest.Covers(v.Edition().Latest()...) && s.isGiven(v, passedLabel)
		if lagging || passed || s.isGiven(v, outranLabel) || !v.told(followers, late) || !v.told(slices.Concat(away, left), v.vector()) {
			s.post(p)
		}
	}
}

func (s *Site) post(p *period) {
	of, prepared := s.block(), false
	if of == nil {
		return
	}
	var b home.Block
	followers, abreast, friends := s.followers(s.view()), s.abreast(p), s.friends()
	v := s.change(func(v *view) {
		notice := home.Notice(v.SignpostKey)
		var files edition.Sum
		if !v.SurelyBehind() { // or else having these files would show nothing
			files = v.Edition().ListHash()
		}
		// A follower that lacks only bytes need not stop serving the other files.
		onlyBytes := !slices.ContainsFunc(followers, func(key home.Key) bool { return !v.acks[key].Covers(v.Edition().Latest()...) })
		_, prepared = v.Prepare(onlyBytes, func(version uint64, list edition.Sum) edition.SignpostID {
			b = notice.Block(s.Network)
			b.StayDark = of.StayDark
			version = max(version, min(b.Claim.Version(), math.MaxUint64-1<<40)) // the first looks random, and leaves room for the rest
			b.Key = listKey(v.SignpostKey, version, files)
			if list != (edition.Sum{}) {
				b.Key = listKey(s.Seal, version, list)
			}
			b.Claim = claim.BlockKey(notice).Sign(s.Network, version, b.Key)
			id := idOf(&b.Claim)
			v.Posted = posted{id, list, edition.Vector{}.With(v.Edition().Latest()...), v.vector(), friends}
			v.inherited = nil
			v.cover(id)
			return id
		})
		if prepared {
			v.presume(abreast)
		}
	})
	if !prepared {
		return
	}
	lacks := func(m *meeting) bool { return m.fresh() && !m.heard().Seen.Covers(v.vector()...) }
	s.await(p, handOver, func() bool { return p.find(lacks) == nil })
	s.await(p, diskWait, func() bool { return s.saved.Load().vector().Covers(v.vector()...) })
	_ = s.Announce(p, &b) // which fails only if the period has ended
	s.seeNow(p)
	s.noteSaved()
}

func (s *Site) noteSaved() {
	if seen := s.view(); seen.signpost != seen.savedPost && s.Saved(seen.signpostOf.Signpost.Block) {
		s.change(func(v *view) { v.savedPost, v.savedAt, v.tally = seen.signpost, time.Now(), tally{} })
	}
}

// recogniseSignpost has a first holder that is behind go on if it has just the files for which the signpost was posted,
// as when its directory alone was put back. It follows each whole scan.
func (s *Site) recogniseSignpost() {
	v := s.view()
	if !v.SurelyBehind() {
		return
	}
	if record := v.signpost; listKey(v.SignpostKey, record.Version(), v.Edition().ListHash()).Serves(&record) {
		s.change(func(v *view) {
			if v.signpost == record {
				v.Confirm()
			}
		})
	}
}
