package holders

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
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
	// A follower whose files have been behind for this long leaves readers to the holder that is ahead.
	longestLag = 15 * time.Second
)

// progress is how a follower is doing.
type progress struct {
	ready bool // its copy is as good as any that readers could get
	stage stage
	err   error // what keeps it from being in step

	source home.Key // whom it follows, as in answer
	pick   byte
	taken  bool // a digest has been taken since the start

	offered   edition   // the last that the source has answered with
	matchedAt time.Time // when the copy last had all that the source did
}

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

// Ready reports whether a follower may serve its copy: it has caught up, or no holder that is up is ahead of it.
func (s *Site) Ready() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress.ready
}

// Lapse says that the router may have missed news. It serves its copy again once Run has looked for the others.
func (s *Site) Lapse() { s.note(func(p *progress) { *p = progress{taken: p.taken} }) }

// Run keeps a follower in step until ctx ends, and calls a first holder's followers.
// It is to run afresh each time that the router has caught up with the mesh.
func (s *Site) Run(ctx context.Context) {
	if s.following == nil {
		s.call(ctx)
		return
	}
	s.wasWhole() // before the mirror makes its folder again
	for heardAt := time.Now(); ctx.Err() == nil; {
		p, err := s.search(ctx)
		if p != nil {
			err = s.follow(ctx, p)
			heardAt = time.Now()
			s.noteUnlessOver(ctx, func(p *progress) { p.stage, p.err = looking, err })
			if err != nil {
				pause(ctx, lookEvery, nil)
			}
			pause(ctx, lookEvery/8, nil)
			continue
		}
		whole := s.wasWhole()
		s.noteUnlessOver(ctx, func(p *progress) { p.ready, p.stage, p.err, p.matchedAt = whole, alone, err, time.Time{} })
		if pause(ctx, min(max(time.Since(heardAt)/patience, lookEvery), longestPause), s.called) {
			heardAt = time.Now()
		}
	}
}

// wasWhole reports whether the copy has had all the files of some edition, and has not been emptied since.
// Any other would tell readers that files do not exist.
func (s *Site) wasWhole() bool {
	if _, err := os.Stat(filepath.Join(s.copy.Folder, path.Dir(mirror.ChangedFolder))); err != nil {
		s.keep(func(e *edition) { e.Copied, e.Tag = 0, "" })
	}
	return s.stored().Copied > 0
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
// one look can miss a holder: a herald passes the pick of one that has just failed to any other.
func (s *Site) search(ctx context.Context) (*peer, error) {
	began := time.Now()
	for looks := 1; ; looks++ {
		p, err := s.look(ctx, rand.N[byte](255-home.MaxHolders))
		sure := looks >= leastLooks && time.Since(began) >= leastSearch || time.Since(began) >= longestLag
		if p != nil || err != nil || sure || s.settled() || ctx.Err() != nil {
			return p, err
		}
		pause(ctx, lookEvery/8, nil)
	}
}

func (s *Site) settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress.ready || s.progress.stage == alone
}

// look asks all holders at once, and returns the first to answer that is ahead of us. Its only error is a refusal.
func (s *Site) look(ctx context.Context, first byte) (ahead *peer, refusal error) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var mu sync.Mutex
	var all sync.WaitGroup
	for next := range s.picks() {
		all.Go(func() {
			p, err := s.reach(ctx, first+next, false)
			useful := err == nil && s.ahead(ctx, &p.answer)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, errUsedUp):
				refusal = err
			case useful && ctx.Err() == nil:
				ahead = p
				found()
			case err == nil:
				p.Close()
			}
		})
	}
	all.Wait()
	return ahead, refusal
}

// ahead reports whether there is anything to get from a holder.
func (s *Site) ahead(ctx context.Context, a *answer) bool {
	return a.fromFirst() || a.Shared != nil || s.lacksFiles(ctx, a)
}

// lacksFiles reports whether another follower has files that are newer than ours, or that ours have lost.
func (s *Site) lacksFiles(ctx context.Context, a *answer) bool {
	ours := s.stored()
	return a.Tag != "" && (a.Copied > ours.Copied || a.Copied >= max(ours.Heard, ours.Copied) && !slices.Contains([]string{a.Tag, ours.Tag}, s.tag(ctx, s.offer())))
}

func (s *Site) offer() home.Offer {
	if f := s.router.State().Following(s.block); f != nil {
		return f.Offer
	}
	return home.Offer{}
}

// follow stays with the first holder until that falls silent, and with another until it has nothing more.
// It returns only errors that are this router's to mend.
func (s *Site) follow(ctx context.Context, p *peer) error {
	defer p.Close()
	s.note(func(now *progress) { now.source, now.pick, now.offered = p.Key, p.pick, p.edition })
	var copying sync.WaitGroup
	defer copying.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for started := false; ; {
		if err := s.take(&p.answer); err != nil {
			return err
		}
		files := s.offer().Files != home.Port{}
		done := !p.fromFirst() && (!files || !s.lacksFiles(ctx, &p.answer))
		// The mirror ends with this function, and one that has just caught up must count.
		if !done || started {
			s.judge(ctx, &p.answer, files)
		}
		if done || started && !files {
			return nil
		}
		if files && !started {
			started = true
			copying.Go(func() { s.copy.Follow(ctx, s.passed) })
		}
		if pause(ctx, askEvery, s.news); s.ask(ctx, p, false) != nil || p.listen(ctx) != nil {
			return nil
		}
	}
}

// take stores the links of an answer.
func (s *Site) take(a *answer) error {
	if a.Shared != nil {
		if err := s.router.Update(func(state *home.State) error {
			return home.Owner{Network: s.network, State: state}.Take(s.block, *a.Shared)
		}); err != nil {
			return err
		}
		s.note(func(p *progress) { p.taken = true })
		raise(s.news)
	}
	s.keep(func(e *edition) {
		if a.Shared != nil || a.Digest == e.Digest && a.Heard > e.Heard {
			e.Heard, e.Digest = a.Heard, a.Digest
		}
	})
	return nil
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// passed takes the mirror's report. The mirror asks for lists by itself, so it may have files that no answer has
// numbered yet. Other followers must be able to get those, even if the source never answers again.
func (s *Site) passed(result mirror.Result, err error) {
	var offered edition
	s.note(func(p *progress) {
		if offered, p.err = p.offered, err; err == nil {
			p.matchedAt = time.Now()
		}
	})
	if err != nil || result.Tag == s.stored().Tag && result.Fetched+result.Removed == 0 {
		return
	}
	s.tags.last.Store(nil)
	s.keep(func(e *edition) {
		if result.Tag == offered.Tag {
			e.Copied = offered.Copied
		} else if result.Tag != e.Tag {
			e.Copied |= 1
		}
		e.Tag = result.Tag
	})
	raise(s.news)
}

// judge compares the copy with the files of a holder that has just answered.
func (s *Site) judge(ctx context.Context, a *answer, files bool) {
	same, whole := !files || a.Tag != "" && a.Tag == s.tag(ctx, s.offer()), s.wasWhole()
	s.noteUnlessOver(ctx, func(p *progress) {
		if p.offered, p.stage = a.edition, behind; same {
			p.stage, p.matchedAt = inStep, time.Now()
		}
		p.ready = time.Since(p.matchedAt) < longestLag || a.Lost && whole
	})
	if same && files {
		s.keep(func(e *edition) { e.Copied, e.Tag = a.Copied, a.Tag })
	}
}
