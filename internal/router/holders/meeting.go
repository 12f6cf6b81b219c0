package holders

import (
	"bufio"
	"context"
	"maps"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

const (
	// pingEvery is about how often a visitor makes sure of an idle meeting. While either side lacks something, it does so three times as often.
	pingEvery = 3 * time.Second
	// overdue is when a holder that has said nothing may have failed.
	overdue = 2*pingEvery + 2*time.Second
	// tellEvery lets a burst of changes share a message.
	tellEvery = 50 * time.Millisecond
)

// A meeting is a connection on which two holders tell each other of every change, for as long as it lasts.
type meeting struct {
	conn      net.Conn
	key       home.Key // the other holder's
	period    uint64   // likewise
	under     claim.Claim
	visiting  bool // this holder has begun it
	withFirst bool
	foreign   bool // what the follower has may be another router's, or of a folder that is no longer published

	told     atomic.Pointer[position] // nil until the other holder's first message has been taken in
	heardAt  atomic.Pointer[time.Time]
	merged   atomic.Bool              // this holder has had all that the other has told of
	diverged atomic.Bool              // a follower owes its whole edition
	pinged   atomic.Bool              // it owes a message
	scanned  atomic.Pointer[position] // has the Check and Whole that a first holder owes
}

// heard returns the other holder's position, which is zero before it has told one.
func (m *meeting) heard() *position {
	if told := m.told.Load(); told != nil {
		return told
	}
	return &position{}
}

// fresh reports whether the other holder's next message is not yet overdue.
func (m *meeting) fresh() bool {
	at := m.heardAt.Load()
	return at == nil || time.Since(*at) < overdue
}

// meetingsThat returns the meetings that pass a test.
func (p *period) meetingsThat(pass func(*meeting) bool) (found []*meeting) {
	p.note(func() { found = slices.Clone(p.meetings) })
	return slices.DeleteFunc(found, func(m *meeting) bool { return !pass(m) })
}

// met returns one meeting for each holder with which this one has merged, the first holder's first.
func (p *period) met() (met []*meeting) {
	for _, m := range p.meetingsThat(func(m *meeting) bool { return m.merged.Load() }) {
		if m.withFirst {
			met = slices.Insert(met, 0, m)
		} else if !slices.ContainsFunc(met, func(other *meeting) bool { return other.key == m.key }) {
			met = append(met, m)
		}
	}
	return met
}

func (p *period) find(pass func(*meeting) bool) *meeting {
	if found := p.meetingsThat(pass); len(found) > 0 {
		return found[0]
	}
	return nil
}

func (p *period) first() *meeting { return p.find(func(m *meeting) bool { return m.withFirst }) }

func (p *period) with(key home.Key) *meeting {
	return p.find(func(m *meeting) bool { return m.key == key && m.merged.Load() })
}

// hasMerged reports whether nothing is still to come from a holder that has just been found.
func (p *period) hasMerged() bool {
	return p.find(func(m *meeting) bool { return !m.merged.Load() }) == nil
}

func (p *period) end(pass func(*meeting) bool) {
	for _, m := range p.meetingsThat(pass) {
		p.note(func() { p.meetings = slices.DeleteFunc(p.meetings, func(other *meeting) bool { return other == m }) })
		abrupt{m.conn}.Close()
	}
}

// isMeeting reports whether there is a meeting with a holder in its present period. Any from an earlier one is over.
func (p *period) isMeeting(key home.Key, period uint64) bool {
	p.end(func(m *meeting) bool { return m.key == key && m.period != period })
	return p.find(func(m *meeting) bool { return m.key == key }) != nil
}

// begin adds a meeting, unless it is a visit that is not needed. A holder that visits again has given up its last visit.
func (p *period) begin(m *meeting) (begun bool) {
	p.end(func(old *meeting) bool {
		return old.key == m.key && (old.period != m.period || !m.visiting && !old.visiting) || old.withFirst && m.withFirst && old.key != m.key
	})
	p.note(func() {
		if begun = !m.visiting || !slices.ContainsFunc(p.meetings, func(old *meeting) bool { return old.key == m.key }); begun {
			p.meetings = append(p.meetings, m)
		}
	})
	return begun
}

// meet returns when the meeting is over. The visitor speaks first, unless it has only come to see who is there.
func (s *Site) meet(p *period, m *meeting) {
	ctx, over := context.WithCancel(p)
	var work sync.WaitGroup
	defer work.Wait()
	defer over()
	in := bufio.NewReader(patient{m.conn})
	if !m.visiting {
		if _, err := in.Peek(1); err != nil {
			return
		}
		p.begin(m)
	}
	context.AfterFunc(ctx, func() {
		p.end(func(other *meeting) bool { return other == m })
		s.relay.CloseIdleConnections()
		if s.Notify(); m.withFirst && m.merged.Load() {
			raise(s.called)
		}
	})
	work.Go(func() {
		s.tell(ctx, m)
		over()
	})
	if s.first() {
		work.Go(func() { s.scanFor(ctx, m) })
	}
	for s.hear(p, m, in) == nil {
	}
}

// lasts reports whether the claim under which the other holder was recognised still stands. A retired one must get and give nothing more.
func (s *Site) lasts(m *meeting, b *home.Block) bool {
	if m.visiting {
		return s.Version(s.Block) <= m.under.Version()
	}
	return b != nil && b.Standing == home.Held && b.Claim == m.under
}

// tell sends what the other holder lacks, whenever there is any.
func (s *Site) tell(ctx context.Context, m *meeting) {
	var last *position
	var sent edition.Vector
	var shared home.Key
	pinged, interval := time.Now(), about(pingEvery)
	for due, compared := false, false; ctx.Err() == nil; {
		news := s.news.rung()
		next := message{Ping: due && m.visiting}
		due = m.pinged.Swap(false) || due
		merged, scanned, theirs, links := m.merged.Load(), m.scanned.Load(), m.told.Load(), s.share(m.heard().Links)
		if !s.lasts(m, links.block) {
			return
		}
		v := s.view()
		ours := s.position(v, m, scanned)
		if last != nil && !due { // news of each file that a copy gains can wait
			ours.Epoch = last.Epoch
		}
		if theirs != nil {
			unjudged := s.first() && theirs.Foreign && !ours.Seen.Covers(theirs.Seen...) // its copy must not follow what the join will put in doubt
			if sent = sent.With(theirs.Seen...); !sent.Covers(ours.Seen...) && (!v.Foreign || m.withFirst) && !unjudged {
				next.Differs, next.difference, sent = true, v.Edition().Since(sent), sent.With(ours.Seen...)
			}
			if !links.isFor(theirs.Links) {
				shared = home.Key{}
			} else if links.Digest != shared || due && theirs.Untaken {
				next.Shared, shared, ours.Links = &links.Shared, links.Digest, links.serial
			}
		}
		if s.first() && !compared && merged {
			next.Digest, compared = v.Edition().Digest(), true
		} else if m.diverged.Swap(false) {
			next.Differs, next.Repair, next.difference = true, true, v.Edition().Since(nil)
		}
		if next.Differs || next.Digest != (home.Key{}) || next.Shared != nil || !reflect.DeepEqual(ours, last) {
			next.Position = ours
		}
		if due {
			pinged, interval = time.Now(), about(pingEvery)
		}
		if (theirs != nil || m.visiting) && (next.Position != nil || due) {
			if last = ours; next.write(m.conn) != nil {
				return
			}
			pause(ctx, tellEvery, nil)
		}
		wait := interval
		if !m.visiting {
			wait = overdue // the visitor may be busy sending
		} else if ours.Lacking || m.heard().Lacking {
			wait /= 3
		}
		select {
		case <-ctx.Done():
		case <-news:
		case <-time.After(time.Until(pinged.Add(wait))):
		}
		due = time.Since(pinged) >= wait
	}
}

func (s *Site) position(v *view, m *meeting, scanned *position) *position {
	ours := &position{Seen: v.vector(), Scanned: v.Scanned, Serving: v.Serving(), Links: v.Links, Mirrors: v.Mirrors, Epoch: s.epoch()}
	if s.first() {
		ours.Mounts = s.mounts()
		if ours.Stored, ours.Trust = s.saved.Load().acks[m.key]; scanned != nil {
			ours.Check, ours.Whole = scanned.Check, scanned.Whole
		}
		return ours
	}
	p, state := s.period.Load(), s.State()
	ours.Imported = v.Imported
	ours.Serving = ours.Serving && p.hasSearched() && !v.Foreign
	ours.Foreign, ours.Lacking, ours.Untaken, ours.Links = v.Foreign, s.lacking(v), v.untaken != nil, s.linksHad(v, state)
	if f := state.Following(s.Block); m.withFirst && f != nil {
		ours.Stored, ours.Check, ours.Forgotten, ours.Reports = s.saved.Load().vector(), s.checks.Load(), f.Forgotten, s.reports()
	}
	return ours
}

// hear takes in one message.
func (s *Site) hear(p *period, m *meeting, in *bufio.Reader) error {
	var got message
	err := got.read(in)
	if s.current(); err != nil {
		return err
	} else if !s.lasts(m, s.block()) {
		return errNoHolder
	}
	defer s.Notify()
	m.heardAt.Store(new(time.Now()))
	if m.withFirst {
		s.heardFirst.Store(m.heardAt.Load())
	}
	if got.Ping {
		m.pinged.Store(true)
	}
	theirs := got.Position
	if theirs == nil {
		theirs = m.heard()
		s.recall(theirs.Forgotten, m)
		return nil
	}
	var merged, vouched bool
	if s.first() {
		known := slices.Contains(s.followers(s.view()), m.key)
		s.change(func(v *view) {
			merged, err = v.hearFollower(m, known, &got)
		})
		if s.recall(theirs.Forgotten, m); got.Differs {
			s.rescans.Add(1)
		}
	} else {
		s.change(func(v *view) { merged, err = v.hearHolder(m, theirs, got.difference) })
		if vouched = merged && theirs.Serving; got.Differs {
			s.seeNow(p)
		}
		if e := s.view().Edition(); got.Digest != (home.Key{}) && slices.Equal(e.Vector(), theirs.Seen) {
			m.diverged.Store(e.Digest() != got.Digest)
		}
		s.take(got.Shared, theirs.Links, m)
	}
	if m.told.Store(theirs); merged {
		m.merged.Store(true)
	}
	if vouched {
		s.endSearch(p)
	}
	return err
}

// hearFollower reports whether a first holder now has all that a follower has.
func (v *view) hearFollower(m *meeting, known bool, got *message) (merged bool, err error) {
	key, theirs, d := m.key, got.Position, got.difference
	m.foreign = m.foreign && !m.merged.Load() || theirs.Foreign || slices.ContainsFunc(theirs.Scanned, v.hasReplaced)
	if got.Repair {
		err = v.Repair(d)
	} else if m.foreign && len(d.Seen) > 0 {
		v.Mirrors.Numbers, err = upgrade.Join(&v.Holder, d, v.Mirrors.Numbers, theirs.Imported)
	} else {
		err = v.Merge(d)
	}
	if !known && len(v.Unlisted) < home.MaxHolders {
		v.Unlisted = append(slices.Clip(v.Unlisted), key)
	}
	v.Unmet = slices.DeleteFunc(slices.Clone(v.Unmet), func(unmet home.Key) bool { return unmet == key })
	if merged = v.Edition().Covers(theirs.Seen...); merged {
		v.Acknowledge(nameOf(key), theirs.Stored)
		acks := map[home.Key]edition.Vector{}
		maps.Copy(acks, v.acks)
		acks[key] = theirs.Stored
		v.acks = acks
	}
	return merged, err
}

// hearHolder reports whether a follower now has all that another holder has.
func (v *view) hearHolder(m *meeting, theirs *position, d edition.Difference) (merged bool, _ error) {
	before := v.Edition()
	if err := v.Merge(d); err != nil {
		return false, err
	} else if !before.Covers(d.Seen...) {
		v.noteReplaced(before, m.withFirst && m.merged.Load())
	}
	if !v.Edition().Covers(theirs.Seen...) {
		return theirs.Foreign, nil // which gives other followers nothing
	}
	if m.withFirst {
		v.Scanned, v.Mirrors, v.mounts = theirs.Scanned, theirs.Mirrors, theirs.Mounts
	} else {
		v.Scanned = slices.Concat(v.Scanned, slices.DeleteFunc(slices.Clone(theirs.Scanned), func(id FolderID) bool { return slices.Contains(v.Scanned, id) }))
	}
	if theirs.Serving {
		v.Vouch()
	}
	if m.withFirst && theirs.Trust {
		v.Trust(theirs.Stored)
		v.Foreign, v.Passed = v.Foreign && !theirs.Seen.Covers(v.vector()...), home.Key{}
		if !v.Foreign {
			v.Imported = nil
		}
	}
	return true, nil
}

func nameOf(key home.Key) string { return string(key[:]) }

// scanFor answers a follower's questions whether it is in step.
func (s *Site) scanFor(ctx context.Context, m *meeting) {
	var done uint64
	s.onNews(ctx, func() {
		if asked := m.heard().Check; asked > done {
			done = asked
			m.scanned.Store(&position{Check: asked, Whole: s.scan(ctx)})
			s.Notify()
		}
	})
}
