package holders

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// A follower asks every one to two of these, so that its visits have no beat to recognise.
	askEvery = 2 * time.Second
	// Likewise, this is how often it looks for a first holder that is away.
	lookEvery = 3 * time.Second
	// Once that has been away for patience times as long, the pause grows with its absence. It calls when it is back.
	patience     = 60
	longestPause = time.Minute
	// A follower that returns looks this often and this long before it takes the others to be away.
	leastLooks  = 3
	leastSearch = 5 * time.Second
	// A follower looks whether the first holder is still there once an answer is this much later than the last.
	overdue = 1500 * time.Millisecond
	// A follower that cannot show its files to be newer than this leaves readers to the holder that is ahead.
	longestLag = 15 * time.Second
	// If that one fails, it keeps back the files that were this much further behind.
	copyTime = 5 * time.Second
)

// progress is how a follower is doing.
type progress struct {
	asOf      time.Time // the copy has all that the first holder had then
	standsIn  bool      // no holder that is up has better files
	searched  bool      // it has made sure of that, and one look at a time will do
	outranked time.Time // when another follower was last seen to be ahead
	outOfDate bool      // its list is below the floor, or it is overtaken
	overtaken time.Time // when the first holder last said so, unless it has stopped
	recent    bool      // the copy was at most longestLag behind when the first holder last answered
	heardAt   time.Time // when the holder that it follows last answered
	asIs      bool      // its member has chosen to serve it, whatever it lacks
	stage     stage
	err       error // what keeps it from being in step

	expected   uint64 // a number that the first holder had at expectedAt
	expectedAt time.Time

	untaken   error // why links could not be stored, as on a full disk
	untakenAt time.Time

	source  home.Key // whom it follows, as in answer
	pick    byte
	pass    claim.Pass
	taken   bool // a digest has been taken since the start
	touched bool // it has heard the first holder since it was last away
	looks   int
}

func (p *progress) ready() bool { return p.standsIn && !p.outOfDate || time.Since(p.asOf) < longestLag }

// unrivalled outlasts a look or two that miss the follower which is ahead.
func (p *progress) unrivalled() bool { return time.Since(p.outranked) >= leastSearch }

type stage int

const (
	looking stage = iota
	alone
	behind
	inStep
)

func (s *Site) note(change func(*progress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.progress)
}

func (s *Site) now() progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress
}

// Ready reports whether a follower may serve its copy: it has caught up, or no holder that is up is ahead of it.
func (s *Site) Ready() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress.ready()
}

// Lapse says that the router may have missed news. It serves its copy again once Run has looked for the others.
// The first holder may have run all the while, so the files that the copy lacks age as if it had.
func (s *Site) Lapse() {
	s.note(func(p *progress) { *p = progress{taken: p.taken} })
}

// Run keeps a follower in step until ctx ends, and calls a first holder's followers.
// It is to run afresh each time that the router has caught up with the mesh.
func (s *Site) Run(ctx context.Context) {
	if s.Following == nil {
		s.lead(ctx)
		return
	}
	if s.wasWhole() {
		s.keep(func(e *Stored) {
			if taken, known := unseal(e.Seal, s.copy.Edition()); known && taken.latest < e.Copied && taken.tag != e.Tag { // its folder was put back
				e.Floor, e.Copied, e.Void = max(e.Floor, e.Copied), taken.oldest, 0
			}
		})
		s.retag() // the router may have been killed in the middle of a pass
	}
	s.heedFloor() // before a holder vouches for a copy
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { s.watchFloor(ctx) })
	watching.Go(func() { s.watchWaivers(ctx) })
	for heardAt := time.Now(); ctx.Err() == nil; {
		seen := s.search(ctx)
		if seen.ahead != nil {
			err := s.follow(ctx, seen.ahead)
			heardAt = time.Now()
			s.noteUnlessOver(ctx, func(p *progress) { p.stage, p.err = looking, err })
			if err != nil {
				pause(ctx, lookEvery, nil)
			}
			pause(ctx, lookEvery/8, nil)
			continue
		}
		s.heedFloor()
		whole, wait := s.wasWhole(), min(max(time.Since(heardAt)/patience, lookEvery), longestPause)
		if tag := s.tag(ctx); whole && tag != "" && tag != s.stored().Tag { // a new claim changes every tag, and no pass will note that
			s.retag()
		}
		s.noteUnlessOver(ctx, func(p *progress) {
			p.searched, p.stage, p.err, p.asOf = p.unrivalled(), alone, cmp.Or(seen.refusal, p.untaken), time.Time{}
			if p.standsIn = whole && p.searched; seen.first {
				p.stage = behind
			}
			if seen.first || !p.searched { // it must soon notice if that one recovers, or fails
				heardAt, wait = time.Now(), askEvery
			}
		})
		if pause(ctx, wait, s.called) {
			heardAt = time.Now()
		}
	}
}

// noteUnlessOver keeps a verdict that was cut short from undoing a Lapse.
func (s *Site) noteUnlessOver(ctx context.Context, change func(*progress)) {
	s.note(func(p *progress) {
		if ctx.Err() == nil {
			change(p)
		}
	})
}

// pause waits for one to two times least, and reports whether a signal cut that short.
func pause(ctx context.Context, least time.Duration, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
	case <-time.After(least + rand.N(least)):
	}
	return false
}

// search looks once while the copy is being served. Before that it must be sure that nobody is ahead, and
// one look can miss a holder: a herald passes the pick of one that has just failed to any other, and one that
// uses all its guards has three picks. So each look goes on from the picks of the last.
func (s *Site) search(ctx context.Context) sight {
	began := time.Now()
	if last := s.now().outranked; time.Since(last) < leastSearch {
		began = last // nobody has been seen ahead since
	}
	for looks, from := 1, anyPick(); ; looks, from = looks+1, from+s.picks() {
		seen, p := s.look(ctx, from), s.now()
		settled := p.standsIn || p.searched || p.touched && seen.answered || p.outranked.After(began)
		sure := looks >= leastLooks && time.Since(began) >= leastSearch || time.Since(began) >= longestLag
		if seen.ahead != nil || seen.refusal != nil || sure || settled || ctx.Err() != nil {
			return seen
		}
		pause(ctx, lookEvery/8, nil)
	}
}

// A sight is what one look has shown.
type sight struct {
	ahead    *peer // the first to answer from which there is something to get
	answered bool  // every pick was, which shows that the mesh is not just slow
	first    bool  // the first holder was among them
	refusal  error
}

// anyPick leaves room for the picks of leastLooks looks.
func anyPick() byte { return rand.N[byte](255 - leastLooks*(home.MaxHolders+2)) }

// look asks as many picks at once as there are holders.
func (s *Site) look(ctx context.Context, first byte) (seen sight) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var turn int
	s.note(func(p *progress) { turn, p.looks = p.looks, p.looks+1 })
	pass, picks, answers := s.pass(turn), s.picks(), byte(0)
	var mu sync.Mutex
	var all sync.WaitGroup
	for next := range picks {
		all.Go(func() {
			p, err := s.reach(ctx, first+next, pass, false)
			if err == nil && !p.fromFirst() && s.sameFolder(&p.answer) {
				s.meet(ctx, &p.position)
			}
			if err == nil {
				s.expect(&p.answer)
			}
			useful := err == nil && s.ahead(ctx, &p.answer)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, errUsedUp):
				seen.refusal = err
			case useful && ctx.Err() == nil:
				seen.ahead = p
				found()
			case err == nil:
				answers, seen.first = answers+1, seen.first || p.fromFirst()
				p.Close()
			}
		})
	}
	all.Wait()
	seen.answered = answers == picks
	return seen
}

// follow stays with the first holder until that falls silent or loses its files, and with another until it has nothing more.
// It returns only errors that are this router's to mend.
func (s *Site) follow(ctx context.Context, p *peer) error {
	p.Conn = abrupt{p.Conn}
	defer p.Close()
	s.note(func(now *progress) {
		now.source, now.pick, now.pass, now.looks, now.searched = p.Key, p.pick, p.pass, 0, false
	})
	var copying sync.WaitGroup
	defer copying.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for started, tag := false, p.Tag; ; tag = p.Tag {
		failed := s.take(&p.answer)
		s.expect(&p.answer)
		done := !s.isSource(ctx, &p.answer)
		if failed != nil {
			s.noteUnlessOver(ctx, func(now *progress) {
				if now.untaken, now.untakenAt = failed, time.Now(); !done { // readers are that holder's, though we cannot follow it
					now.standsIn, now.asOf, now.touched = false, time.Time{}, now.touched || p.fromFirst()
					now.recent, now.heardAt = false, p.asked
				}
			})
			return failed
		}
		if !p.fromFirst() && s.sameFolder(&p.answer) {
			s.meet(ctx, &p.position)
		}
		// The mirror ends with this function, and one that has just caught up must count.
		if !done || started {
			s.judge(ctx, p)
		}
		if done || ctx.Err() != nil {
			return nil
		}
		if s.hasFiles() && !started {
			started = true
			copying.Go(func() { s.copy.Follow(ctx, func(result mirror.Result, err error) { s.passed(ctx, result, err) }) })
		}
		wait := askEvery
		s.note(func(p *progress) {
			if p.stage != inStep { // it may soon leave readers to the other holder, and must then notice if that fails
				wait /= 2
			}
		})
		if pause(ctx, wait, s.news); !s.askAgain(ctx, p) {
			return nil
		} else if p.Tag != tag {
			s.copy.Nudge()
		}
	}
}

// askAgain reports whether the holder has answered. If that is overdue, and all picks lead to others
// meanwhile, the follower stands in at once. It still waits for the answer, which would end that.
func (s *Site) askAgain(ctx context.Context, p *peer) bool {
	first, limit := p.fromFirst(), overdue+p.took
	p.asked = time.Now()
	waiting, stop := context.WithCancel(ctx)
	var doubting sync.WaitGroup
	defer doubting.Wait()
	defer stop()
	doubting.Go(func() {
		for wait := limit; first; wait = overdue {
			received := s.copy.Progress().Received
			select {
			case <-waiting.Done():
				return
			case <-time.After(wait):
			}
			seen := s.look(waiting, anyPick())
			if other := seen.ahead; other != nil {
				if other.Close(); !other.fromFirst() {
					stop() // there is more to be had from that one
				}
			} else if whole := s.wasWhole(); seen.answered && s.copy.Progress().Received == received {
				s.heedFloor()
				s.noteUnlessOver(waiting, func(p *progress) { p.standsIn = whole && p.unrivalled() })
				return
			}
		}
	})
	return p.SetWriteDeadline(p.asked.Add(answerWait)) == nil && s.ask(waiting, p, false) == nil && p.listen(waiting) == nil
}

// take stores the links of an answer.
func (s *Site) take(a *answer) error {
	if a.Shared != nil && !s.More {
		if f := s.State().Following(s.Block); f != nil && f.Pending { // the member has just named the folder
			s.keep(func(e *Stored) { e.Disk = "" })
		}
		if err := s.Update(func(state *home.State) error {
			return home.Owner{Network: s.Network, State: state}.Take(s.Block, *a.Shared)
		}); err != nil {
			return err
		}
		s.note(func(p *progress) { p.taken, p.untaken, p.untakenAt = true, nil, time.Time{} })
		raise(s.news)
	}
	s.keep(func(e *Stored) {
		if a.Shared != nil || s.More || a.Digest == e.Digest && a.Heard > e.Heard {
			e.Heard, e.Digest = a.Heard, a.Digest
		}
		if s.sameFolder(a) && (a.fromFirst() || e.Seal == home.Key{}) {
			self := who(s.key())
			if e.Seal != (home.Key{}) && e.Seal != a.Seal {
				e.Foreign, e.Wary, e.AsIs, e.Void, e.Origin = true, e.Wary || e.Self != self, 0, 0, past{}
			}
			e.Seal, e.Self = a.Seal, self
		}
		if s.sameFolder(a) && a.Seal == e.Seal && (a.fromFirst() || a.Origin != past{} || a.latest() > s.latest(*e)) && a.comesFrom(s.latest(*e)) {
			e.Origin = a.Origin
		}
	})
	return nil
}

func (s *Site) wary() bool { return s.stored().Wary }

// trust has a wary follower take its first holder's files, and reports whether it was refusing them.
func (s *Site) trust() (refused bool) {
	if refused = errors.Is(s.now().err, mirror.ErrUnordered); refused {
		s.keep(func(e *Stored) { e.Wary = false })
		s.copy.Nudge()
	}
	return refused
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// passed takes the mirror's report, also of a pass that was cut short. Other
// followers must be able to get what it has copied, even if the source never answers again.
func (s *Site) passed(ctx context.Context, result mirror.Result, err error) {
	s.noteUnlessOver(ctx, func(p *progress) {
		if result.AsOf.After(p.asOf) && p.source == (home.Key{}) {
			p.asOf = result.AsOf
		}
		if p.err = err; errors.Is(err, mirror.ErrChanging) || errors.Is(err, mirror.ErrOlder) {
			p.err = nil
		}
	})
	before := s.stored()
	if result.Tag == "" || result.Exact && result.Tag == before.Tag && result.Fetched+result.Removed == 0 {
		return
	}
	s.tags.last.Store(nil)
	tag := result.Tag
	if !result.Exact {
		tag = s.intactTag()
	}
	had, _ := unseal(before.Seal, result.Edition)
	if had.oldest > before.Copied && s.now().source == (home.Key{}) { // a site that keeps changing may never be in step
		s.keep(func(e *Stored) { e.PutBack = false })
	}
	if s.keep(func(e *Stored) { e.Copied, e.Tag = max(e.Copied, had.oldest), tag }) != before {
		raise(s.news)
	}
}

// retag stores the tag that a copy at rest has now.
func (s *Site) retag() {
	if tag := s.intactTag(); tag != "" && (s.copy.Edition() != "" || s.stored().Seal == home.Key{}) {
		s.keep(func(e *Stored) {
			if taken, known := unseal(e.Seal, s.copy.Edition()); known && tag != e.Tag { // its folder may have been put back
				e.Copied = min(e.Copied, taken.oldest)
			}
			e.Tag = tag
		})
	}
}

// intactTag returns that of a copy which is at rest, or "" if it has lost a file. Nobody must take that for dropped.
func (s *Site) intactTag() (tag string) {
	if files := s.files(); files != nil && s.copy.Intact() {
		tag, _ = files.Tag() // which is empty if it fails
	}
	return tag
}

// judge compares the copy with the files of a holder that has just answered.
func (s *Site) judge(ctx context.Context, a *peer) {
	same := !s.hasFiles() || a.Tag != "" && a.Tag == s.tag(ctx)
	standsIn := a.Partial && a.fromFirst() && s.wasWhole() && s.latest(s.stored()) >= a.Copied
	s.noteUnlessOver(ctx, func(p *progress) {
		if p.stage = behind; same {
			p.stage = inStep
		}
		if same && a.fromFirst() { // a third may be ahead of any other
			p.asOf = a.asked
		}
		p.standsIn, p.touched = standsIn, p.touched || a.fromFirst()
		p.recent, p.heardAt = time.Since(p.asOf) < longestLag, a.asked
	})
	if same && s.hasFiles() {
		inMesh, _ := s.inMesh(&s.floor)
		s.keep(func(e *Stored) {
			e.PutBack = e.PutBack && a.OutOfDate
			if e.Copied, e.Tag = max(e.Copied, a.Copied), a.Tag; a.fromFirst() { // a floor from under an earlier claim may be forged
				e.Floor, e.Former, e.Foreign, e.Wary = max(inMesh.number, min(a.Floor, a.Copied)), 0, false, false
			}
		})
	}
}
