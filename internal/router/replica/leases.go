package replica

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/arbiter"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A follower serves only under a lease: from a ping that its first holder has answered, or from a question to which most of its
// arbiters have agreed. A record counts against it only once most of those arbiters have the record, and every lease from before has ended.
// Some arbiter is in both majorities, so the follower then has the record or no lease. See journal/arbiters-that-answer.md.

const (
	// pingGranted is how long a first holder takes the lease from a ping to last. That allows for clocks whose pace differs by 5%.
	pingGranted = Overdue + Overdue/20
	// askAfter is the age of that lease from which a follower asks its arbiters, if the next ping is late.
	askAfter = Overdue - 3*time.Second
	// countEvery is about how often a holder looks at their answers.
	countEvery = 250 * time.Millisecond
	// agreeWithin is how long they may take before the status blames them.
	agreeWithin = 8 * time.Second
)

// A Question is what a holder asks of a follower's arbiters.
type Question struct {
	// Most of the Doors must agree, or of all remembered doors if there are none. With OfAny, that goes for every list of those.
	Doors []claim.Address
	OfAny bool
	Token arbiter.Token
	// Leasing is for the follower itself. It also asks about every notice that would shut a reader out, or withdraw a folder.
	Leasing bool
	// Signpost is zero if that is not asked about.
	Signpost claim.Address
	Notices  []home.Notice
	// Revocations adds the notices of all links that a first holder has revoked. No arbiter agrees before the router has those itself.
	Revocations bool
}

// A topic is all that a question about one follower's records derives from.
type topic struct {
	leader             Leader
	signpost, follower home.Key
	serial             uint64
}

// question returns one about all records by which the holders stop each other.
// Deriving those takes eleven keys, and a holder asks several times a second, so it keeps the last for each follower.
func (s *State) question(follower home.Key) Question {
	p := s.panelOf(follower)
	about, last := topic{s.Leader, s.signpostID, follower, p.Serial}, s.questions[follower]
	if last.topic != about {
		last = derivedQuestion{about, Question{Token: s.token(follower), Signpost: s.Leader.Signpost.Block}}
		last.Notices = []home.Notice{s.noticeAt(s.signpostID, mergedLabel), s.noticeAt(s.signpostID, passedLabel), s.left(follower, p.Serial)}
		for _, label := range outranLabels {
			last.Notices = append(last.Notices, s.noticeAt(s.signpostID, label))
		}
		s.questions = with(s.questions, follower, last)
	}
	last.Doors = p.Doors
	return last.Question
}

type derivedQuestion struct {
	topic
	Question
}

func (s *State) token(follower home.Key) arbiter.Token {
	key := claim.Derive(s.Leader.Seal, "wick arbiters token 1", follower[:])
	return arbiter.Token(key[:])
}

// ask puts a question to some lists, and returns the least that they have said. It asks no list that is out of reach.
func (s *State) ask(q Question, lists ...arbiters) arbiter.Verdict {
	all := arbiter.Verdict{Agreed: true}
	for _, q.Doors = range lists {
		var v arbiter.Verdict
		if s.World.ReachesMost(q.Doors) {
			v = s.World.Ask(q)
		}
		all = all.And(v)
	}
	return all
}

// askArbiters asks a follower's. If it may have named others since, those could be any doors.
func (s *State) askArbiters(follower home.Key, q Question, lists ...arbiters) arbiter.Verdict {
	v := s.ask(q, lists...) // which may bring the notice that it has
	switch {
	case s.lacksPanel(follower), s.mayHaveLeft() && !s.World.ReachesMostOfAny():
		return arbiter.Verdict{}
	case !s.mayHaveLeft():
		return v
	}
	q.OfAny = true
	return v.And(s.ask(q, nil))
}

// holds reports whether a lease lasts. None covers a visitor whose way is younger, since the router's clock may have stood still.
func (s *State) holds(from time.Time, term time.Duration) bool {
	return s.Since(from) < term && !from.Before(s.NewestWay)
}

// A lease is what lets a follower serve.
type lease struct {
	ledAt    time.Time // when it sent the last ping that a first holder has answered while that served
	agreedAt time.Time // when it asked the last question to which its arbiters have agreed
	tooOld   bool      // as in arbiter.Verdict
	had      bool      // as of the last step
}

func (s Follower) hasLease() bool {
	return s.holds(s.lease.ledAt, Overdue) || s.holds(s.lease.agreedAt, arbiter.Lease)
}

// noteLed follows each message that has been taken in whole.
func (s *State) noteLed(m *Meeting) {
	if !m.WithFirst || !m.Merged || !m.Theirs().Serving || s.LacksLinks {
		return
	}
	f := s.AsFollower()
	lapsed := !f.hasLease()
	s.lease.ledAt = m.sureAt
	// Another follower may have outrun it meanwhile. Arbiters would bring that notice with their lease, but the first holder may not know of it.
	if lapsed && f.hasLease() && !f.isOnlyFollower() {
		s.pasts = nil
	}
}

// needsArbiters reports whether it may soon have no other lease. They hear nothing while the holders are in step.
func (s Follower) needsArbiters() bool {
	m, ledAt := s.WithFirst(), s.lease.ledAt
	switch {
	case !s.Serving() || !s.Searched && s.Since(s.Began) < LeastSearch/2:
		return false
	case m == nil || !s.holds(ledAt, Overdue-time.Second):
		return true
	}
	return s.Since(ledAt) >= askAfter && s.isLate(m)
}

func (s Follower) keepLeased() {
	s.lease.tooOld = false
	if s.needsArbiters() {
		q := s.question(s.Follower)
		q.Leasing = true
		v := s.askArbiters(s.Follower, q, s.lists()...)
		if at := s.Now.Add(-v.Age); v.Agreed && at.After(s.lease.agreedAt) {
			s.lease.agreedAt = at
		}
		s.lease.tooOld = v.TooOld
	}
	if s.lease.had != s.hasLease() {
		s.lease.had = !s.lease.had
		s.changed()
	}
}

// ArbitersAreTooOld reports whether so many of them run a release that cannot answer, that it cannot serve alone.
func (s Follower) ArbitersAreTooOld() bool { return s.lease.tooOld }

// hasSpread reports whether most arbiters in each of some lists have a notice that this router has.
func (s Follower) hasSpread(notice home.Notice, lists ...arbiters) bool {
	return s.World.Given(notice) && s.ask(Question{Token: s.token(s.Follower), Notices: []home.Notice{notice}}, lists...).Agreed
}

// A receipt is what a first holder has heard from one follower's arbiters.
type receipt struct {
	terms
	// asOf is zero until they have agreed, and their earlier leases have ended. They had no notice then that the first holder lacks.
	asOf    time.Time
	unheard time.Time // since when they have been asked in vain
	tooOld  bool      // as in arbiter.Verdict
	counts  bool      // there is an asOf, and they are within reach
}

// terms are what a receipt is for.
type terms struct {
	signpost home.Key
	serial   uint64
	ofAny    bool
}

func (s First) termsFor(follower home.Key) terms {
	return terms{s.signpostID, s.panelOf(follower).Serial, s.mayHaveLeft()}
}

// needsSignpost reports whether only a signpost can stop a follower from serving what changes have replaced.
func (s First) needsSignpost(follower home.Key) bool {
	has, there := s.Has(nameOf(follower)), s.Fresh(s.With(follower))
	return !has.Covers(s.dates.late...) || !there && !has.Covers(s.Vector()...) && s.Since(s.Began) >= StartWait
}

// keepReceipts asks for those that are missing.
func (s First) keepReceipts(followers []home.Key) {
	for _, key := range followers {
		last := s.receipts[key]
		r, terms := last, s.termsFor(key)
		if r.terms != terms {
			r = receipt{terms: terms}
		}
		dueAgain := !s.outlastsNotices(r.asOf) && s.outlastsNotices(s.Now)
		if (r.asOf.IsZero() || dueAgain) && s.signpostID != noSignpost && s.signpostID == s.savedPost && s.needsSignpost(key) {
			r.take(s.Now, s.askArbiters(key, s.question(key), s.panelOf(key).Doors))
		} else {
			r.unheard, r.tooOld = time.Time{}, false
		}
		r.counts = !r.asOf.IsZero() && s.reachesArbiters(key) && !s.panelOf(key).Older && s.Since(s.Began) >= pingGranted
		if r != last {
			s.receipts = with(s.receipts, key, r)
			s.noteSilent(s.silent) // for the notices that have come meanwhile
			s.changed()
		}
	}
}

func (r *receipt) take(now time.Time, v arbiter.Verdict) {
	if r.tooOld = v.TooOld; v.Agreed {
		r.unheard = time.Time{}
	} else if r.unheard.IsZero() {
		r.unheard = now
	}
	if at := now.Add(-v.Age); v.Agreed && v.Wait <= 0 && at.Sub(r.asOf) > countEvery {
		r.asOf = at
	}
}

// hearsRecords reports whether a follower has the signpost, wherever it may serve alone.
func (s First) hearsRecords(follower home.Key) bool {
	r, p := s.receipts[follower], s.panelOf(follower)
	return r.counts && r.signpost == s.signpostID && r.serial == p.Serial || p.Waived
}

// outlastsPings reports whether every lease has ended that this router has given a follower itself, also before its start.
func (s First) outlastsPings(follower home.Key) bool {
	return min(s.Since(s.Began), s.Since(s.heardAt[follower])) >= pingGranted
}

// noteOverruled remembers the notice of passedLabel for each follower that is away. One that is cut off goes on past any later signpost.
func (s First) noteOverruled(followers []home.Key) {
	for _, key := range followers {
		if p := s.panelOf(key); !p.Overruled && !s.Fresh(s.With(key)) && s.isGiven(passedLabel) {
			p.Overruled = true
			s.setPanel(p)
			s.changed()
		}
	}
}

// HasWarned reports whether a follower has every revocation, wherever it may serve, or else what keeps it from that. It has the arbiters
// asked for a while. The last revocation was before some time, and the links have gone ahead of the answer to any ping since.
func (s First) HasWarned(follower home.Key, since time.Time) (bool, Obstacle) {
	if lasting := s.ObstacleTo(follower); lasting == FollowerTooOld || lasting == ArbitersUnknown || lasting == ArbitersAway {
		return false, lasting
	}
	q := s.question(follower)
	q.Signpost, q.Revocations = claim.Address{}, true
	switch v := s.askArbiters(follower, q, q.Doors); {
	case s.panelOf(follower).Overruled || s.isGiven(passedLabel):
		return false, FollowerOverruled
	case v.TooOld:
		return false, ArbitersTooOld
	case v.Agreed && v.Wait <= 0 && s.InTouch() && (s.Since(since) >= pingGranted || s.outlastsPings(follower)):
		return true, NoObstacle
	}
	return false, ArbitersDisagree
}

// An Obstacle says why a first holder cannot be sure that a record stops a follower.
type Obstacle uint8

// The obstacles.
const (
	NoObstacle        Obstacle = iota
	ArbitersAway               // most have no route
	ArbitersDisagree           // most do not answer, or lack the record
	ArbitersTooOld             // too many run a release that cannot answer
	FollowerTooOld             // it runs a release that does not ask them
	ArbitersUnknown            // its disk is from before the follower's present list
	FollowerOverruled          // its member may have had it serve without them
)

// ObstacleTo returns that for a follower.
func (s First) ObstacleTo(follower home.Key) Obstacle {
	switch r := s.receipts[follower]; {
	case s.panelOf(follower).Older:
		return FollowerTooOld
	case s.lacksPanel(follower):
		return ArbitersUnknown
	case !s.reachesArbiters(follower):
		return ArbitersAway
	case r.tooOld:
		return ArbitersTooOld
	case !r.unheard.IsZero() && s.Since(r.unheard) >= agreeWithin:
		return ArbitersDisagree
	}
	return NoObstacle
}

// HeldBackBy reports whether changes wait for a follower that is away, because of an Obstacle.
func (s First) HeldBackBy(follower home.Key) bool {
	latest := s.Edition().Latest()
	if !s.InTouch() || s.panelOf(follower).Waived || s.shown.Covers(latest...) || s.Has(nameOf(follower)).Covers(latest...) {
		return false
	}
	return !s.Fresh(s.With(follower)) && s.ObstacleTo(follower) != NoObstacle
}

// lists returns all lists of arbiters that it counts.
func (s Follower) lists() []arbiters {
	lists := append(slices.Clip(s.Former), s.panelOf(s.Follower).Doors)
	if len(s.Named) > 0 {
		lists = append(lists, s.Named)
	}
	return lists
}
