package holders

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A folder's floor is the number below which a copy is known to be out of date. The mesh keeps it, as the version of
// a throwaway block, so that a follower learns it even if no other holder is up: journal/floors.md.

// A floor has no mark. It is unsaved if the first holder could not store that it has given it.
type floor struct {
	number  uint64
	unsaved bool
}

// A floorRecord is a number that the mesh keeps for a folder: its floor, or the highest floor that a follower's member has waived.
type floorRecord struct {
	label string
	place atomic.Pointer[floorPlace]
}

// A floorPlace is what takes key operations to work out from a floor's notice.
type floorPlace struct {
	notice  home.Notice
	address claim.Address
	least   uint64
}

func unmarked(number uint64) uint64 { return min(number, lastNumber) / numberStep * numberStep }

// noticeOf changes with the serving key, so a retired holder can neither read nor raise later floors.
func (s *Site) noticeOf(r *floorRecord) (_ home.Notice, ok bool) {
	b, seal := s.State().BlockAt(s.Block), s.stored().Seal
	if b == nil || seal == (home.Key{}) || !s.hasFiles() {
		return home.Notice{}, false
	}
	return claim.Derive(seal, r.label, b.Key[:]), true
}

// leastVersion looks random, and leaves room for every floor.
func leastVersion(first *home.Block) uint64 {
	return min(first.Claim.Version(), math.MaxUint64-4*(lastNumber/numberStep))
}

// floorBlock returns what tells the mesh a floor. Its serving key shows a first holder whether it has the files with that number.
func (s *Site) floorBlock(n home.Notice, f floor, tag string) home.Block {
	b := n.Block(s.Network)
	version := leastVersion(&b) + 2*(f.number/numberStep)
	if f.unsaved {
		version++
	}
	b.Key = claim.Derive(n, "wick floor key 1", binary.BigEndian.AppendUint64(nil, version), []byte(tag))
	b.Claim = claim.BlockKey(n).Sign(s.Network, version, b.Key)
	return b
}

// inMesh returns zero if the mesh has none.
func (s *Site) inMesh(r *floorRecord) (floor, home.Notice) {
	n, ok := s.noticeOf(r)
	if !ok {
		return floor{}, n
	}
	at := r.place.Load()
	if at == nil || at.notice != n {
		b := n.Block(s.Network)
		at = &floorPlace{n, b.Address, leastVersion(&b)}
		r.place.Store(at)
	}
	version := s.Version(at.address)
	above := version - min(version, at.least)
	return floor{min(above/2, lastNumber/numberStep) * numberStep, above%2 == 1}, n
}

// heedFloor has a follower find out whether its copy is out of date.
func (s *Site) heedFloor() {
	f, _ := s.inMesh(&s.floor)
	e := s.keep(func(e *Stored) {
		if e.Floor = max(e.Floor, f.number); e.PutBack { // in the lost time it may have lifted another over that
			e.Lent = max(e.Lent, f.number)
		}
	})
	latest := s.listed(e)
	s.note(func(p *progress) {
		p.outOfDate = s.hasFiles() && (e.PutBack || e.Floor > max(latest, e.AsIs, e.Void) || time.Since(p.overtaken) < silentAfter)
		p.asIs = e.AsIs >= max(latest, 1)
	})
}

// floorToPass returns the floor to tell another holder, or zero. One with a mark was never in the mesh, and binds only this follower.
// One that its own files have not reached may be forged, or from a lost time.
func (e *Stored) floorToPass() (number uint64, lastTag string) {
	if e.Floor == 0 || e.Floor != unmarked(e.Floor) || e.Floor > e.reached() || e.Later != 0 || e.Foreign {
		return 0, ""
	}
	return e.Floor, e.Tag
}

// takesFloor reports whether a follower is bound by the floor of a holder that hands it a new claim, or has no files to outrank it with.
// The same files under an earlier number are spared, since their waiver may be as much out of reach as the floor.
func (s *Site) takesFloor(a *answer, e Stored) bool {
	b := s.State().BlockAt(s.Block)
	newClaim := a.Shared != nil && b != nil && !bytes.Equal(a.Shared.Claim, b.Claim[:])
	spared := e.Tag != "" && e.Tag == a.LastTag
	return (newClaim || a.Lost) && !spared && s.hasFiles() && s.sameFolder(a) && a.Seal == e.Seal && a.comesFrom(s.latest(e))
}

// watchFloor catches what a split brings when it heals.
func (s *Site) watchFloor(ctx context.Context) {
	for ctx.Err() == nil {
		s.heedFloor()
		pause(ctx, askEvery/4, nil)
	}
}

// owedWaiver returns the record that has a first holder raise the floor again, if the mesh lacks that,
// and a follower serves below the floor or cannot store that it has lifted another over it.
func (s *Site) owedWaiver() *home.Block {
	f, _ := s.inMesh(&s.floor)
	waived, n := s.inMesh(&s.waiver)
	var lifted bool
	e, of := s.keep(func(*Stored) { lifted = s.unsaved && s.lent >= f.number }), s.State().BlockAt(s.Block)
	if of == nil || f.number <= waived.number || !lifted && (f.number > e.AsIs || f.number <= s.listed(e)) {
		return nil
	}
	b := s.floorBlock(n, floor{number: f.number}, "")
	b.StayDark = of.StayDark
	return &b
}

func (s *Site) watchWaivers(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, askEvery/4, nil) {
		s.passIfSpared(ctx)
		if b := s.owedWaiver(); b != nil {
			_ = s.Announce(ctx, b) // or else the next turn does
		}
	}
}

// expect takes the number of an answer. A follower that goes on lacking it needs no mesh to know that.
func (s *Site) expect(a *answer) {
	e := s.stored()
	if e.PutBack && s.sameFolder(a) && a.Tag != "" && a.Tag == e.Tag && !a.OutOfDate {
		s.keep(func(e *Stored) { e.PutBack = false })
	}
	// A lagging follower's knowledge of which files are old cannot be copied. One that has been away has none of its own.
	if a.Lagging && s.sameFolder(a) && a.Seal == e.Seal && (a.Tag != "" && a.Copied >= s.latest(e) || s.now().heardAt.IsZero() && a.latest() > s.latest(e)) {
		s.keep(func(e *Stored) { e.Floor = max(e.Floor, a.latest()) })
	}
	if a.Floor > e.Floor && s.takesFloor(a, e) {
		s.keep(func(e *Stored) { e.Floor = max(e.Floor, min(a.Floor, a.reached())) })
	}
	if !s.hasFiles() || !a.fromFirst() || !s.sameFolder(a) || a.Seal != e.Seal || e.Seal == (home.Key{}) {
		return
	}
	s.note(func(p *progress) {
		if p.overtaken = (time.Time{}); a.Overtaken {
			p.overtaken = time.Now()
		}
	})
	if a.Again && e.Copied == 0 && e.Former != 0 {
		tag := s.intactTag()
		s.keep(func(e *Stored) { e.Copied, e.Tag, e.Former = e.Former, tag, 0 })
	}
	if a.Void != 0 {
		s.keep(func(e *Stored) { e.Void = a.Void })
		return
	}
	latest, missed := s.listed(e), uint64(0)
	s.note(func(p *progress) {
		if p.expected <= latest {
			p.expected, p.expectedAt = a.Copied, time.Now()
		} else if time.Since(p.expectedAt) >= longestLag-askEvery { // the change came up to a pause earlier
			missed = p.expected
		}
	})
	s.keep(func(e *Stored) { e.Floor = max(e.Floor, missed) })
}

// lags implements mirror.Mirror.Lags. A file stops ageing when the holder with a later one falls silent, unless this router has been away since.
func (s *Site) lags() (limit time.Time, lags bool) {
	p := s.now()
	return cmp.Or(p.heardAt, time.Now()).Add(-longestLag - copyTime), !p.recent && !p.asIs && time.Since(p.asOf) >= longestLag
}

// serveAsItIs has a follower serve its copy though that is out of date, and reports whether it is.
func (s *Site) serveAsItIs() (wasHeld bool) {
	s.heedFloor()
	if wasHeld = s.now().outOfDate || s.copy.Outdated(""); wasHeld {
		s.keep(func(e *Stored) { e.AsIs, e.PutBack = max(e.Floor, s.listed(*e)), false })
		s.heedFloor()
		for began := time.Now(); s.owedWaiver() != nil && time.Since(began) < leastSearch; { // its member may switch it off next
			time.Sleep(askEvery / 20)
		}
	}
	return wasHeld
}
