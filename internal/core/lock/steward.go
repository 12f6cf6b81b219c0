package lock

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/witness"
)

const (
	// lookEvery is how often locks follow the time unasked. No alarm will do, since clocks are set and laptops sleep.
	lookEvery = 20 * time.Second
	// mostAhead is by how many seconds a router's lock may step too soon, before it draws another.
	mostAhead = Grace / 2
	// retellEvery follows the drift between a friend's clock and the router's, and keeps the friend from forgetting.
	retellEvery = 24 * time.Hour
)

// Config connects a Steward to the rest of a router.
type Config struct {
	Loop   *sched.Loop
	Source *rand.ChaCha8
	Clock  witness.Time
	// Wake says that Fill has something for a friend.
	Wake func(friend int)
	// Changed says that Own, Earlier or Edition may have.
	Changed func()
}

// Steward has a router's own lock, and keeps those of its friends. What it tells them never depends on which keys the lock wraps,
// so no friend learns that the router owns a block. A friend can tell that a lock was lost only by missing its own earlier ones.
type Steward struct {
	Config
	task  sched.Task
	slept time.Duration

	shut     bool
	own      *running // nil while it is shut, and until witnesses have given the time
	former   locks    // of this run
	retellAt time.Duration
	friends  []friend
	edition  uint64
}

// New returns a steward that has drawn no lock yet.
func New(config Config) *Steward {
	s := &Steward{Config: config}
	s.task.Run = s.run
	s.Review()
	return s
}

// Review says that the agreed time may have changed.
func (s *Steward) Review() { s.Loop.Wake(&s.task) }

// Slept says that the loop's clock has stood still for so long.
func (s *Steward) Slept(length time.Duration) {
	s.slept += length
	s.Review()
}

// Forget wipes every lock, so that the router draws another. Those of friends go too, since with a friend's deposit they give the router's own.
func (s *Steward) Forget() {
	s.retire()
	s.former.wipe()
	for i := range s.friends {
		s.friends[i].returned.wipe()
		s.friends[i].kept.wipe()
	}
}

// Shut has the router draw no lock and take none, or with false ends that.
func (s *Steward) Shut(shut bool) {
	if s.shut != shut {
		s.shut = shut
		s.Review()
	}
}

// Own returns the router's lock, or nil. It is the steward's, and a copy must be wiped.
func (s *Steward) Own() *Lock {
	if s.follow(s.now()); s.own == nil {
		return nil
	}
	return &s.own.Lock
}

// Earlier returns copies of all that may be an earlier lock of the router's, at the slot of its Own. A friend may have lied.
func (s *Steward) Earlier(id ID) (found []Lock) {
	own := s.Own()
	search := func(list locks) {
		for _, r := range list {
			// One that is ahead would cost the keys in between, which an honest friend's may open.
			if r.ID == id && own != nil && r.At <= own.At && own.At < r.end {
				if r.MoveTo(own.At); !slices.Contains(found, r.Lock) {
					found = append(found, r.Lock)
				}
			}
		}
	}
	search(s.former)
	for i := range s.friends {
		search(s.friends[i].returned)
	}
	return found
}

func (s *Steward) now() moment {
	now := moment{age: s.Loop.Now() + s.slept}
	if _, vouched := s.Clock.Started(); vouched {
		now.unix = s.Clock.Unix()
	}
	return now
}

// follow moves the router's own lock on. Its earlier ones go with it, and so never further.
func (s *Steward) follow(now moment) {
	if s.own == nil {
		return
	}
	was := s.own.At
	if !s.own.follow(now) {
		s.own = nil
		s.Review()
		s.Changed()
		return
	}
	if at := s.own.At; at != was {
		s.own.end = at + Lasts
		moveOn := func(r *running) bool {
			if at < r.end {
				r.MoveTo(at)
			}
			return at < r.end
		}
		s.former.keep(moveOn)
		for i := range s.friends {
			s.friends[i].returned.keep(moveOn)
		}
		s.Changed()
	}
}

// retire ends the use of the router's lock, so that another is drawn.
func (s *Steward) retire() {
	if s.own != nil {
		s.former.add(s.own)
		s.own = nil
		s.Review()
		s.Changed()
	}
}

func (s *Steward) draw(now moment) {
	l := Lock{At: Present(now.unix)}
	_, _ = s.Source.Read(l.ID[1:])
	_, _ = s.Source.Read(l.Value[:])
	l.ID[0] = 1
	s.own = start(&l, into(now.unix), now)
	l = Lock{}
	s.retellAt = 0
	s.Changed()
}

func (s *Steward) run() {
	now := s.now()
	s.follow(now)
	if s.own != nil && now.unix != 0 && Present(now.unix+mostAhead) < s.own.At {
		s.retire()
	}
	if s.own == nil && !s.shut && now.unix > Grace {
		s.draw(now)
	}
	retell := now.age >= s.retellAt
	if retell {
		s.retellAt = now.age + retellEvery
	}
	for i := range s.friends {
		f := &s.friends[i]
		f.kept.follow(now)
		if f.told = f.told && !retell; s.tells(f) || f.asked && now.unix != 0 {
			s.Wake(i)
		}
	}
	s.Loop.At(&s.task, s.Loop.Now()+lookEvery)
}
