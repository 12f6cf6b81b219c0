package holders

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/arbiter"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

const (
	// warnFor is how long one status has a follower's arbiters asked about revocations. That outlasts a lease.
	warnFor   = 2 * arbiter.Granted
	warnEvery = 100 * time.Millisecond
)

// Arbitration is the part of a Router by which a holder asks arbiters.
type Arbitration interface {
	// AskArbiters is arbiter.Asker.Ask.
	AskArbiters(arbiter.Question) arbiter.Verdict
	// RememberedDoors returns them by address.
	RememberedDoors() []claim.Address
	// Awaited returns the addresses at which a claim would shut one of a block's readers out, or withdraw one of its folders.
	Awaited(claim.Address) []claim.Address
	// Revocations returns the addresses of the notices by which a block's links have ended, and whether the router has all of them.
	Revocations(claim.Address) (_ []claim.Address, given bool)
	// NewestWay is as in replica.State. It takes no lock.
	NewestWay() time.Time
}

// Ask implements replica.World.
func (w world) Ask(q replica.Question) arbiter.Verdict {
	full := arbiter.Question{Doors: q.Doors, Token: q.Token, Leasing: q.Leasing}
	if len(q.Doors) == 0 {
		full.Doors = w.RememberedDoors()
	}
	if full.Many = len(full.Doors)/2 + 1; q.OfAny {
		full.Many = max(full.Many, len(full.Doors)-1)
	}
	if q.Signpost != (claim.Address{}) {
		full.About = append(full.About, q.Signpost)
	}
	for _, n := range q.Notices {
		full.About = append(full.About, w.addresses.of(n, w.Network))
	}
	if q.Leasing {
		full.About = append(full.About, w.Awaited(w.Site.Block)...)
	}
	if q.Revocations {
		revocations, given := w.Revocations(w.Site.Block)
		if !given {
			return arbiter.Verdict{}
		}
		full.About = append(full.About, revocations[max(len(revocations)+len(full.About)-arbiter.MaxAbout, 0):]...)
	}
	return w.AskArbiters(full)
}

// addresses remembers those of the notices that a holder keeps looking at, since each takes a key operation.
type addresses struct {
	mu    sync.Mutex
	known map[home.Notice]claim.Address
}

func (a *addresses) of(n home.Notice, network claim.Network) claim.Address {
	const most = 16 * home.MaxHolders
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, known := a.known[n]; !known {
		if a.known == nil || len(a.known) >= most {
			a.known = map[home.Notice]claim.Address{}
		}
		a.known[n] = n.Address(network)
	}
	return a.known[n]
}

// warnings are what a first holder knows of each follower's revocations.
type warnings struct {
	mu sync.Mutex
	of map[home.Key]*warning
}

type warning struct {
	heard    []claim.Address // the revocations that it has, or cannot serve a folder without
	asking   bool
	obstacle replica.Obstacle // that has outlasted the last try
}

// hasLinks reports whether there is a meeting in which a follower has said that it has stored the present links.
func (s *Site) hasLinks(m *replica.Meeting) bool {
	return m != nil && m.Theirs().Links.Digest == s.share(replica.Serial{}).Digest
}

// isWarned reports whether a follower can no longer honour any revoked link to a folder. If that is unknown, it has the arbiters asked.
func (s *Site) isWarned(follower home.Key, m *replica.Meeting) (bool, replica.Obstacle) {
	revocations, _ := s.Revocations(s.Block) // before the links, so that those have all of them
	p, has := s.present(), len(revocations) == 0 || s.hasLinks(m)
	s.warnings.mu.Lock()
	defer s.warnings.mu.Unlock()
	if s.warnings.of == nil {
		s.warnings.of = map[home.Key]*warning{}
	}
	w := cmp.Or(s.warnings.of[follower], &warning{})
	if s.warnings.of[follower] = w; has || slices.Equal(w.heard, revocations) {
		w.heard, w.obstacle = revocations, replica.NoObstacle
		return true, w.obstacle
	}
	if !w.asking && p != nil {
		w.asking = true
		go s.warn(p, follower, w)
	}
	return false, w.obstacle
}

// warn waits for a follower's arbiters. One that is there first has a moment to store the links, which spares them the question.
func (s *Site) warn(p *period, follower home.Key, w *warning) {
	var revocations []claim.Address
	var since time.Time
	warned, obstacle := false, replica.NoObstacle
	for until := time.Now().Add(warnFor); p.lasts() && time.Now().Before(until); pause(p, warnEvery, nil) {
		if now, _ := s.Revocations(s.Block); !slices.Equal(now, revocations) {
			revocations, since = now, time.Now()
		}
		v := s.view()
		m := v.With(follower)
		if warned = s.hasLinks(m); warned {
			break
		} else if v.Fresh(m) && v.Since(since) < replica.DiskWait {
			continue
		}
		if warned, obstacle = v.AsFirst().HasWarned(follower, since); warned || obstacle >= replica.FollowerTooOld { // which no wait ends
			break
		}
	}
	s.warnings.mu.Lock()
	defer s.warnings.mu.Unlock()
	if w.asking, w.obstacle = false, obstacle; warned {
		w.heard = revocations
	}
}

// obstacles are as a status names them.
var obstacles = map[replica.Obstacle]control.Obstacle{
	replica.ArbitersAway: control.ArbitersAway, replica.ArbitersDisagree: control.ArbitersDisagree,
	replica.ArbitersTooOld: control.ArbitersTooOld, replica.FollowerTooOld: control.FollowerTooOld,
	replica.FollowerOverruled: control.FollowerOverruled, replica.ArbitersUnknown: control.ArbitersUnknown,
}
