package leg

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// MaxMembers bounds a team. Each door that a router uses is one more chance for observers.
	MaxMembers = 6
	// drawGap is how long a team with no hope waits before it draws another
	// door. It doubles while the doors have routes and fail all the same.
	drawGap = time.Second
	// A door that was drawn when the mesh was this many times smaller is drawn again.
	outgrown = 4
	// A draw behind one friend is from at least this many doors.
	leastChoice = 4
	// maxRenewals is how often Renew may draw at once. After that it is once an hour.
	maxRenewals = 8
)

// Anyone stands for a first hop that is not chosen yet.
const Anyone route.Friend = -1

// Seat is what is stored of a team's member.
type Seat struct {
	Door claim.Address
	Via  route.Friend // its legs start with this friend
	Pool int          // how many doors there were when it was drawn
}

// Member is one of a team's doors.
type Member struct {
	*Guest
	Via      route.Friend
	forced   bool // Via was chosen to get round a dropper, however much longer its route is
	pool     int
	lastUp   time.Duration
	lastDown time.Duration
}

// TeamConfig describes one team.
type TeamConfig struct {
	Options         // of every member; the team sets FirstHop and Changed
	Share   float64 // its doors come from this nearest share of all
	// Local makes the router's own door the only member. It is for the lab's controls.
	Local bool
	// First stands in for the first draw, for the lab.
	First claim.Address
	Seats []Seat
}

// Team is the doors that a router uses in one role, in order of preference: two
// behind the router's first hop, a reserve behind its second, and any that an
// outage has added.
type Team struct {
	TeamConfig
	// OnChange is called when the members or their states may have changed.
	OnChange func()

	t        *Teams
	members  []*Member
	usable   bool
	renewals sched.Budget
	draws    int           // since a member was last sound
	drawAt   time.Duration // 0 while there is hope
	triedAt  int           // the number of doors when a vacancy last could not be filled
}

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
			team.compare()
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

// Members returns the team in order of preference. Do not change it.
func (t *Team) Members() []*Member { return t.members }

// Stored returns the seats to give to the next NewTeams.
func (t *Team) Stored() (seats []Seat) {
	for _, m := range t.members {
		if m.door != t.t.d.Self {
			seats = append(seats, Seat{m.door, m.Via, m.pool})
		}
	}
	return seats
}

// Usable returns the members that sessions may go by, best first. They share
// one first hop, and it is the router's first while that works.
func (t *Team) Usable() []*Member {
	// A member that is late is passed over only if another shows that the mesh is not slow.
	lead := slices.IndexFunc(t.members, func(m *Member) bool {
		return m.Sound() && !slices.ContainsFunc(t.members, func(other *Member) bool { return other.TimelySince(m.Late()) && other != m })
	})
	if lead < 0 {
		lead = slices.IndexFunc(t.members, (*Member).Up)
	}
	if lead < 0 {
		return nil
	}
	usable := []*Member{t.members[lead]}
	for i, m := range t.members {
		if i != lead && m.Via == usable[0].Via && m.Up() {
			usable = append(usable, m)
		}
	}
	return usable
}

// Doors returns the members' doors, the usable ones first.
func (t *Team) Doors() (doors []claim.Address) {
	for _, m := range slices.Concat(t.Usable(), t.members) {
		if !slices.Contains(doors, m.door) {
			doors = append(doors, m.door)
		}
	}
	return doors
}

// Reinforce adds a member behind the first hop that is in use, if there are
// fewer than limit. A stranger can bring about the need, so the limit bounds what that earns it.
func (t *Team) Reinforce(limit int) {
	usable := t.Usable()
	if t.Local || len(usable) == 0 || len(t.members) >= MaxMembers {
		return
	}
	if !usable[0].TimelySince(t.t.d.Loop.Now() - holdDown) {
		usable[0].Probe() // in a slow mesh more doors would not help
		return
	}
	behind := slices.DeleteFunc(slices.Clone(t.members), func(m *Member) bool { return m.Via != usable[0].Via })
	if len(behind) < limit && len(behind) == len(usable) {
		t.draw(t.behind(usable[0].Via))
	}
}

// Renew draws another member behind the router's first or second hop, in place
// of the last if the team is full. It is for when none has long brought a reply.
func (t *Team) Renew() {
	first, second := t.t.hops()
	doors := t.choice(func(d route.Door) bool { return d.Via == first || d.Via == second })
	if t.Local || len(doors) == 0 {
		return
	}
	// A site that stalls its only reader can bring this about too.
	if allowed := t.renewals.Take(t.t.d.Loop.Now(), absence/24, maxRenewals); allowed {
		t.makeRoom()
		t.draw(doors)
	}
}

func (t *Team) makeRoom() {
	if len(t.members) == MaxMembers {
		oldest := t.members[MaxMembers/2] // of those that were added
		t.remove(func(m *Member) bool { return m == oldest })
	}
}

func (t *Team) add(seat Seat) {
	d := t.t.d
	m := &Member{Via: seat.Via, pool: seat.Pool, lastUp: d.Loop.Now(), lastDown: d.Loop.Now()}
	options := t.Options
	options.Changed = &t.t.task
	options.FirstHop = func(r route.Route) (flow.Options, bool) { return t.firstHop(m, r) }
	name := claim.Derive(t.t.secret, "wick guest name 2", []byte{byte(t.Role)}, seat.Door[:])
	m.Guest = d.Guest(seat.Door, ID(name[:]), options)
	t.members = append(t.members, m)
}

// firstHop keeps a member's legs to its own first hop, or else the router's
// second. A leg starts only as a forwarder might have sent it on.
func (t *Team) firstHop(m *Member, r route.Route) (flow.Options, bool) {
	restricted := t.Role == Guard && len(t.t.only) > 0
	if m.Via == Anyone {
		i := slices.IndexFunc(r.Hops, func(h route.Hop) bool { return t.t.allows(h.Friend) })
		if i < 0 || !t.t.census.Settled() {
			return flow.Options{}, false
		}
		m.Via = r.Hops[i].Friend
		t.t.stored()
	}
	_, second := t.t.hops()
	for _, friend := range []route.Friend{m.Via, second} {
		i := slices.IndexFunc(r.Hops, func(h route.Hop) bool { return h.Friend == friend })
		if i < 0 || restricted && !t.t.allows(friend) || !restricted && !m.forced && r.Hops[i].Metric > r.Hops[0].Metric+flow.VarySlack {
			continue
		}
		options := flow.Options{Via: []route.Friend{friend}, NoReturn: true}
		if r.Hops[i].Metric > r.Hops[0].Metric {
			options.Path = flow.Vary
		}
		return options, true
	}
	return flow.Options{}, false
}

func (t *Team) remove(doomed func(*Member) bool) {
	t.members = slices.DeleteFunc(t.members, func(m *Member) bool {
		if !doomed(m) {
			return false
		}
		m.Close()
		t.triedAt = 0
		t.t.stored()
		return true
	})
}

// place returns 0 for the first two members behind the first hop, 1 for the
// first behind the second, and 2 for the rest.
func (t *Team) place(m *Member) int {
	first, second := t.t.hops()
	earlier := 0
	for _, other := range t.members[:slices.Index(t.members, m)] {
		if other.Via == m.Via {
			earlier++
		}
	}
	switch {
	case m.door == t.t.d.Self:
	case m.Via == first && earlier < 2, m.Via == Anyone:
		return 0
	case m.Via == second && earlier < 1:
		return 1
	}
	return 2
}

func (t *Team) sort() {
	places := map[*Member]int{}
	for _, m := range t.members {
		places[m] = t.place(m)
	}
	slices.SortStableFunc(t.members, func(a, b *Member) int { return cmp.Compare(places[a], places[b]) })
}

// compare probes the other members when one is late, to learn whether they are too.
func (t *Team) compare() {
	for _, late := range t.members {
		for _, m := range t.members {
			if since := late.Late(); since != sched.Never && !m.TimelySince(since) {
				m.Probe()
			}
		}
	}
}

// prune lets go of members that are long gone, outgrown, or no longer needed.
func (t *Team) prune() {
	c, now := t.t.census, t.t.d.Loop.Now()
	steady, sound := len(t.members) > 0, false
	var extra []*Member
	for _, m := range t.members {
		if m.Via == Anyone {
			m.Wake()
		}
		if m.Sound() {
			m.lastUp, sound = now, sound || m.door != t.t.d.Self
		} else {
			m.lastDown = now
		}
		if m.busyAt > 0 && now < m.busyAt+memory {
			m.lastDown = now // a busy site would only draw others
		}
		if t.place(m) == 2 {
			extra = append(extra, m)
		} else {
			steady = steady && now-m.lastDown >= 3*memory
		}
	}
	t.remove(func(m *Member) bool {
		if m.door == t.t.d.Self {
			return sound && !t.Local
		}
		gone := now-m.lastUp >= absence && c.OnlineFor(absence)
		idle := steady && len(t.members) > 2 && now-m.lastDown >= 3*memory && slices.Contains(extra, m)
		return gone || idle || c.Settled() && c.Doors() > outgrown*max(m.pool, census.MinPool)
	})
}

// fill draws for one vacant place, and reports whether it did.
func (t *Team) fill() bool {
	doors := t.t.census.Doors()
	if t.Local || len(t.members) >= MaxMembers || t.triedAt == doors {
		return false
	}
	var filled [3]int
	for _, m := range t.members {
		if m.Via == Anyone && m.door != t.t.d.Self {
			return false // the first hop is not known yet
		}
		filled[t.place(m)]++
	}
	first, second := t.t.hops()
	other := func(d route.Door) bool { return d.Via != first && (second == Anyone || d.Via == second) }
	drew := filled[0] < 2 && t.draw(t.behind(first))
	drew = drew || filled[1] < 1 && t.draw(t.choice(other))
	drew = drew || len(t.Stored()) < 2 && t.draw(t.behind(Anyone))
	if !drew && filled[0]+filled[1] < 3 {
		t.triedAt = doors
	}
	return drew
}

// rescue draws another member when none has any hope, and returns when to look again.
func (t *Team) rescue() time.Duration {
	now := t.t.d.Loop.Now()
	if slices.ContainsFunc(t.members, (*Member).Sound) {
		t.draws = 0
	}
	if t.Local || slices.ContainsFunc(t.members, (*Member).Hopeful) || len(t.members) == 0 && !t.t.census.Settled() {
		t.drawAt = 0
		return sched.Never
	}
	if t.drawAt == 0 {
		t.drawAt = now + sched.Doubled(drawGap, t.draws, 2*Patience)
	}
	if now < t.drawAt {
		return t.drawAt
	}

	// A friend whose legs fail although they have routes may be swallowing them.
	failing := map[route.Friend]int{}
	for _, m := range t.members {
		if m.score.faults > 0 {
			failing[m.Via]++
		}
	}
	first, second := t.t.hops()
	rank := func(f route.Friend) int {
		return 4*failing[f] + slices.Index([]route.Friend{first, second, f}, f)
	}
	t.makeRoom()
	if pool := t.unused(); len(pool) > 0 {
		best := slices.MinFunc(pool, func(a, b route.Door) int { return rank(a.Via) - rank(b.Via) }).Via
		if aside := t.aside(pool, rank); failing[best] > 0 && len(aside) > 0 && failing[aside[0].Via] < failing[best] {
			t.draw(aside)
			t.members[len(t.members)-1].forced = true
		} else {
			t.draw(t.behind(best))
		}
	} else if self := t.t.d.Self; !slices.ContainsFunc(t.members, func(m *Member) bool { return m.door == self }) && (t.Role == Entry || len(t.t.only) == 0) {
		t.add(Seat{Door: self, Via: Anyone}) // there is nobody else to hide behind
	}
	if len(failing) > 0 {
		t.draws++
	}
	t.drawAt = now + sched.Doubled(drawGap, t.draws, 2*Patience)
	return t.drawAt
}

// aside returns the nearest doors that the best-ranked friend leads on to,
// although it is not the best way to them. A friend that lures flows is that to all.
func (t *Team) aside(pool []route.Door, rank func(route.Friend) int) (doors []route.Door) {
	for _, d := range pool {
		for f := range route.Friend(route.MaxFriends) {
			if !d.Behind(f) || t.Role == Guard && !t.t.allows(f) {
				continue
			}
			if len(doors) > 0 && rank(f) < rank(doors[0].Via) {
				doors = nil
			}
			if len(doors) == 0 || f == doors[0].Via && len(doors) < leastChoice {
				doors = append(doors, route.Door{Address: d.Address, Via: f})
			}
		}
	}
	return doors
}

// unused returns the other routers' doors that neither team has, nearest first.
// Each one's Via is the first hop that a leg to it would take.
func (t *Team) unused() (doors []route.Door) {
	members := slices.Concat(t.t.Guards.members, t.t.Entries.members)
	for _, d := range t.t.census.Pool() {
		if d.Address == t.t.d.Self || slices.ContainsFunc(members, func(m *Member) bool { return m.door == d.Address }) {
			continue
		}
		if t.Role == Guard && !t.t.allows(d.Via) {
			i := slices.IndexFunc(t.t.only, d.Behind)
			if i < 0 {
				continue
			}
			d.Via = t.t.only[i]
		}
		doors = append(doors, d)
	}
	return doors
}

func (t *Team) behind(friend route.Friend) []route.Door {
	return t.choice(func(d route.Door) bool { return friend == Anyone || d.Via == friend })
}

// choice returns the near doors that suit, or the nearest few if those are too few.
func (t *Team) choice(suits func(route.Door) bool) []route.Door {
	near := t.t.census.Near(t.Share)
	doors := slices.DeleteFunc(t.unused(), func(d route.Door) bool { return !suits(d) })
	// A friend's own door would see both who we are and what we do.
	if strangers := slices.DeleteFunc(slices.Clone(doors), t.t.d.mayBeAFriends); len(strangers) > 0 {
		doors = strangers
	}
	within := 0
	for within < len(doors) && (within < leastChoice || doors[within].Distance <= near[len(near)-1].Distance) {
		within++
	}
	// A group that shares a route counts as two at most: it may be one friend's mint.
	return census.Thin(doors[:within], 2)
}

func (t *Team) draw(doors []route.Door) bool {
	if len(doors) == 0 {
		return false
	}
	d := doors[t.t.d.rand.IntN(len(doors))]
	if len(t.members) == 0 && t.First != (claim.Address{}) && t.First != t.t.d.Self {
		d = route.Door{Address: t.First, Via: Anyone}
	}
	t.add(Seat{d.Address, d.Via, t.t.census.Doors()})
	t.t.stored()
	return true
}
