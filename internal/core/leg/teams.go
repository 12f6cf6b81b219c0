package leg

import (
	"slices"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// Teams keeps a router's guards and entries. Every friend that ever carries a
// router's own sessions can name it, so both teams lie behind the same friend,
// and in an outage behind the same other one. Every router has both, owner or not.
type Teams struct {
	Guards, Entries Team
	// OnUsable is called when a team that had no usable member has one.
	OnUsable func()

	d      *Dialer
	census *census.Census
	secret [32]byte
	stored func() // the seats have changed
	only   []route.Friend
	task   sched.Task
}

// NewTeams starts legs to the stored seats, and draws the others in time.
func NewTeams(d *Dialer, c *census.Census, secret [32]byte, guards, entries TeamConfig, stored func()) *Teams {
	t := &Teams{Guards: Team{TeamConfig: guards}, Entries: Team{TeamConfig: entries}, d: d, census: c, secret: secret, stored: stored}
	t.task.Run = t.run
	for _, team := range t.both() {
		team.t, team.OnChange = t, func() {}
		if team.Local {
			team.Seats = []Seat{{Door: d.Self, Via: Anyone}}
		}
		for _, seat := range team.Seats {
			team.add(seat)
		}
	}
	return t
}

func (t *Teams) both() [2]*Team { return [2]*Team{&t.Guards, &t.Entries} }

// Review says that the census has changed.
func (t *Teams) Review() { t.d.Loop.Wake(&t.task) }

// Restrict limits the friends that may be a guard's first hop. None means any.
func (t *Teams) Restrict(friends []route.Friend) {
	t.only = slices.Clone(friends)
	t.Guards.triedAt, t.Entries.triedAt = 0, 0
	t.Guards.remove(func(m *Member) bool { return m.Via != Anyone && !t.allows(m.Via) })
	t.Review()
}

// Restriction returns what Restrict was given.
func (t *Teams) Restriction() []route.Friend { return t.only }

// allows reports whether Restrict lets a friend carry an owner's legs.
func (t *Teams) allows(f route.Friend) bool { return len(t.only) == 0 || slices.Contains(t.only, f) }

// hops returns the router's first and second hop.
func (t *Teams) hops() (first, second route.Friend) {
	first, second = Anyone, Anyone
	for _, m := range slices.Concat(t.Guards.members, t.Entries.members) {
		if first == Anyone {
			first = m.Via
		} else if second == Anyone && m.Via != first {
			second = m.Via
		}
	}
	return first, second
}

func (t *Teams) run() {
	next := sched.Never
	if t.census.OnlineFor(0) {
		// In turns, so that a small mesh's few doors are shared out.
		for drew := t.census.Settled(); drew; {
			guard, entry := t.Guards.fill(), t.Entries.fill()
			drew = guard || entry
		}
		for _, team := range t.both() {
			team.prune()
			next = min(next, team.rescue())
			team.sort()
			next = min(next, team.choose(), team.compare())
		}
	}
	t.d.Loop.At(&t.task, next)
	for _, team := range t.both() {
		team.OnChange()
		usable := len(team.Usable()) > 0
		if usable && !team.usable {
			t.OnUsable()
		}
		team.usable = usable
	}
}
