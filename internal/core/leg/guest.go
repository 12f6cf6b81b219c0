package leg

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// MetricUnit is the round trip that one unit of metric stands for.
	MetricUnit = 8 * time.Millisecond
	maxRadius  = 400 * time.Millisecond
	// A leg that fails at once is tried again after retryGap, which doubles.
	retryGap = 100 * time.Millisecond
	// A guest that loses sessions is held down for holdDown, which doubles, up to memory.
	holdDown = 15 * time.Second
	// memory is how long a fault counts against a guest, and how long a spare leg outlasts its load.
	memory = 10 * time.Minute
	// A working leg may be broken this often in one memory before that is a fault.
	breaksAllowed = 6
	// Another leg is opened when all have this load.
	widenAt = 4 * Heavy
	// A leg is opened again when the route has become better by this many units, and a tenth.
	renewBy = 3
	// briskTries is how many paths are tried quickly, and refusalsAllowed how often the best may close a new leg.
	briskTries      = 10
	refusalsAllowed = 2
)

// Options say what kind of guest one is.
type Options struct {
	Role Role
	// Wait is added to the padding. It is secret, and the same for all of a router's guests of one role.
	Wait time.Duration
	// Unpadded leaves the padding out. It is for the lab's controls.
	Unpadded bool
	// Keepalive is the mean gap between probes.
	Keepalive time.Duration
	// FirstHop says how a leg may start, if at all. If nil, it takes the best route.
	FirstHop func(route.Route) (flow.Options, bool)
	// Urgent says whether the guest's block has fewer legs than it needs. If nil, no leg can wait.
	Urgent func(needed int) bool
	// Complete says whether the guest has been given all its tethers. Until
	// then the door keeps those that it has. If nil, it has.
	Complete func() bool
	// Visit takes each session that the door starts. If nil, they are refused.
	Visit func(end *flow.End, over *Leg, header []byte)
	// Changed, if not nil, is woken when Hopeful, Sound or Late may have changed.
	Changed *sched.Task
}

// Guest keeps legs to one door, and tethers at it.
type Guest struct {
	Options
	d     *Dialer
	door  claim.Address
	index int // in the dialer's list for that door
	hello hello

	lines  [maxWidth]*line
	ledger ledger
	rtt    sched.Estimator
	lag    time.Duration // of the last leg that was timed
	score  score
	seen   [3]bool // Hopeful, Sound and Late, as last reported

	failures int // legs in a row that never worked
	retryAt  time.Duration
	probeAt  time.Duration
	busyAt   time.Duration // when the legs last had a load that one alone should not
	closed   bool
	task     sched.Task
}

// stage is how far a leg has come.
type stage byte

const (
	greeting stage = iota // the hello is unanswered
	proving               // after a fault, a leg must pass a probe before it is used
	working
)

// line is a guest's end of a leg.
type line struct {
	Leg
	stage    stage
	opened   time.Duration
	metric   int // of the route at that time
	options  flow.Options
	radiusMS uint16
	shortest time.Duration // round trip, without the padding
	// A welcome that has made the padding longer is held for the difference, until dueAt.
	welcome *welcome
	dueAt   time.Duration
}

// score is what has lately gone wrong with a guest.
type score struct {
	faults    int // of any kind
	strays    int // those that were a path's doing
	heldUntil time.Duration
	breaks    sched.Budget
}

// Door returns the door that the guest goes to.
func (g *Guest) Door() claim.Address { return g.door }

func (g *Guest) now() time.Duration { return g.d.Loop.Now() }

// Wake has the guest look at its Options again.
func (g *Guest) Wake() { g.d.Loop.Wake(&g.task) }

// legs returns the legs that work, the best route first.
func (g *Guest) legs() (legs []*Leg) {
	for _, l := range g.lines {
		if l != nil && l.stage == working && !l.closed() {
			legs = append(legs, &l.Leg)
		}
	}
	return legs
}

// Leg returns the leg for a new session, or nil.
func (g *Guest) Leg() *Leg {
	g.Wake() // it may need another
	return lightest(g.legs())
}

// Call has the door pass a hello or a record on. The guest must be Up.
func (g *Guest) Call(call *Call, body []byte) *flow.End {
	return g.Leg().Branch(append(fixed.Append(nil, call), body...))
}

// Keeps reports whether l is or was one of the guest's legs.
func (g *Guest) Keeps(l *Leg) bool { return l.task == &g.task }

// Up reports whether a leg works.
func (g *Guest) Up() bool { return len(g.legs()) > 0 }

// Sound reports whether the guest is up and not held down.
func (g *Guest) Sound() bool { return g.now() >= g.score.heldUntil && g.Up() }

// Late returns since when a probe has been awaited that is overdue, or Never.
func (g *Guest) Late() time.Duration {
	if l := g.lines[0]; l != nil && l.verdict == late {
		return l.probe.moved
	}
	return sched.Never
}

// TimelySince reports whether a probe has been answered quickly since then.
func (g *Guest) TimelySince(then time.Duration) bool {
	return g.lines[0] != nil && g.lines[0].timely > then
}

// RoundTrip returns the mean time that the door has lately taken to answer.
func (g *Guest) RoundTrip() time.Duration { return g.rtt.Mean() }

// Probe tests all the guest's legs.
func (g *Guest) Probe() {
	for _, l := range g.legs() {
		l.Probe()
	}
}

// Hopeful reports whether nothing yet speaks against the guest: it has a leg,
// or is opening one, and is not held down.
func (g *Guest) Hopeful() bool {
	l := g.lines[0]
	return l != nil && !l.closed() && g.now() >= g.score.heldUntil && (l.stage == working || g.score.strays == 0)
}

// Crowded reports whether the guest is backed up, although it has opened more legs.
func (g *Guest) Crowded() bool {
	legs := g.legs()
	return len(legs) > 1 && lightest(legs).Load() >= widenAt/2
}

// Fault counts a loss of sessions against the guest.
func (g *Guest) Fault() {
	s := &g.score
	if g.now() >= s.heldUntil { // faults in one hold-down count once
		s.faults++
	}
	s.heldUntil = g.now() + sched.Doubled(holdDown, s.faults-1, memory)
	g.Wake()
}

// Close tells the door to forget the guest's tethers, if it can be told, and ends the legs.
func (g *Guest) Close() {
	if l := g.lines[0]; l != nil && l.stage != greeting {
		l.send(opMark, nil)
		l.send(opSweep, nil)
	}
	g.closed = true
	g.HangUp()
	g.d.forget(g)
	g.d.Loop.At(&g.task, sched.Never)
}

// HangUp ends the legs. New ones follow.
func (g *Guest) HangUp() {
	for slot := range g.lines {
		g.drop(slot)
	}
	g.Wake()
}

func (g *Guest) drop(slot int) {
	if l := g.lines[slot]; l != nil {
		l.close()
		g.lines[slot] = nil
	}
}

func (g *Guest) run() {
	if g.closed {
		return
	}
	now, next := g.now(), sched.Never
	if s := &g.score; now >= s.heldUntil+memory {
		s.faults, s.strays = 0, 0
	}
	for slot, l := range g.lines {
		if l != nil {
			next = min(next, g.tend(slot, l))
		}
	}
	next = min(next, g.open(), g.keepAlive())
	if l := g.lines[0]; l != nil && l.stage != greeting && (g.Complete == nil || g.Complete()) {
		g.ledger.send(&l.Leg)
	}
	if now < g.score.heldUntil {
		next = min(next, g.score.heldUntil)
	}
	g.d.Loop.At(&g.task, next)
	if g.Changed == nil {
		return
	}
	if seen := [...]bool{g.Hopeful(), g.Sound(), g.Late() != sched.Never}; seen != g.seen {
		g.seen = seen
		g.d.Loop.Wake(g.Changed)
	}
}

// tend reads what has come on a leg, drops it if it has failed, and returns when to look again.
func (g *Guest) tend(slot int, l *line) time.Duration {
	if l.welcome == nil {
		g.hearWelcome(l)
	}
	if l.stage == greeting && l.welcome != nil {
		if g.now() < l.dueAt {
			return l.dueAt
		}
		g.welcomed(slot, l)
	}
	next := l.opened + g.helloTimeout(l)
	if l.stage != greeting {
		for op, body, ok := l.receive(); ok; op, body, ok = l.receive() {
			switch {
			case op == opSpoiled:
				l.verdict = spoiled
			case op == opRadius && len(body) >= 2:
				g.pad(l, binary.BigEndian.Uint16(body))
			case op == opRepeat:
				g.ledger.again = true
			}
		}
		var rtt, probeLag time.Duration
		if l.probe != nil {
			probeLag = l.probe.end.Lagging()
		}
		if rtt, next = l.judge(); rtt > 0 {
			l.stage, g.failures = working, 0
			l.time(rtt, probeLag)
			g.pad(l, l.radiusMS)
			g.d.Loop.Wake(g.Changed)
		}
	}

	switch silent := l.stage == greeting && g.now() >= next; {
	case l.verdict == spoiled || silent:
		g.failures++
		if slot == 0 {
			if g.score.strays++; !silent {
				g.score.strays++ // it is no accident
			}
			g.Fault()
		}
	case !l.closed():
		return next
	case l.stage != working:
		g.failures++
		g.retryAt = g.now() + sched.Between(g.d.rand, retryGap/2, sched.Doubled(retryGap, g.failures, holdDown/2))
	case slot == 0:
		g.broke()
	}
	g.drop(slot)
	return sched.Never
}

func (g *Guest) broke() {
	if allowed := g.score.breaks.Take(g.now(), memory/breaksAllowed, breaksAllowed); !allowed {
		g.Fault()
	}
}

// helloTimeout is generous at first, since an open may wait for a repair. Then
// several paths are tried briskly, in case a router swallows flows. After that
// it doubles, in case the mesh is slow.
func (g *Guest) helloTimeout(l *line) time.Duration {
	expected := max(g.rtt.Timeout(0, 0), 2*time.Duration(l.metric)*MetricUnit+g.lag)
	if 0 < g.failures && g.failures <= briskTries && g.score.strays > 0 {
		return expected + leastTimeout
	}
	return sched.Doubled(expected+flow.RepairWait, g.failures-briskTries, 2*Patience)
}

func (g *Guest) hearWelcome(l *line) {
	record, ok := l.channel.Next()
	if !ok {
		return
	}
	w, lag := new(welcome), l.channel.End.Lagging()
	if _, ok := fixed.Cut(record, w); !ok {
		l.close()
		return
	}
	l.time(g.now()-l.opened, lag)
	g.pad(l, w.RadiusMS)
	l.welcome, l.dueAt = w, (g.now() + g.lag - lag).Truncate(time.Millisecond)
}

func (g *Guest) welcomed(slot int, l *line) {
	g.rtt.Observe(g.now() - l.opened)
	if g.failures > refusalsAllowed && g.score.strays == 0 {
		g.score.strays, g.score.heldUntil = 1, max(g.score.heldUntil, g.now()) // or it would be renewed at once
	}
	if l.stage = proving; g.score.strays == 0 {
		l.stage, g.failures = working, 0
	}
	if slot == 0 {
		g.ledger.resume(l.welcome.Tethers)
	}
	l.send(opPong, nil) // any record shows the door that the hello was no replay
	if l.stage == proving || g.Role != Herald {
		l.Probe()
	}
}

// pad holds back all that arrives by a leg and its branches, so that from the
// leg every guest of the door seems as far away as the door's radius, and a
// secret time more. Otherwise a router on the leg could time how near we are.
func (g *Guest) pad(l *line, radiusMS uint16) {
	if l.radiusMS = radiusMS; g.Role != Herald && !g.Unpadded {
		g.lag = max(0, min(time.Duration(radiusMS)*time.Millisecond, maxRadius)-l.shortest) + g.Wait
		l.channel.End.Lag(g.lag)
	}
}

// time takes in a round trip that was padded by the given lag.
func (l *line) time(rtt, lag time.Duration) {
	if bare := max(rtt-lag, 1); l.shortest == 0 || bare < l.shortest {
		l.shortest = bare
	}
}

func (g *Guest) keepAlive() time.Duration {
	if g.now() >= g.probeAt {
		g.probeAt = g.now() + sched.Around(g.d.rand, g.Keepalive)
		g.Probe()
	}
	return g.probeAt
}

// way returns how the leg in a slot should start now.
func (g *Guest) way(slot int, r route.Route) (options flow.Options, ok bool) {
	if ok = r.Local || g.door == g.d.Self; ok {
		return options, true
	}
	if ok = len(r.Hops) > 0; ok && g.FirstHop != nil {
		options, ok = g.FirstHop(r)
	}
	// A router that refuses flows is got round in the same way as one that swallows them.
	switch strays := max(g.score.strays, g.failures-refusalsAllowed); {
	case strays > 2 && g.FirstHop == nil:
		options = flow.Options{Path: flow.Stray, Via: g.d.Roam(g.door, Anyone)}
	case strays > 1:
		options.Path = flow.Stray
	case strays > 0 || slot > 0:
		options.Path = flow.Vary
	}
	return options, ok
}

// wanted returns the slot whose leg should be opened, or opened again, and
// whether that can wait. It returns -1 if there is none.
func (g *Guest) wanted(r route.Route) (slot int, spare bool) {
	first := g.lines[0]
	if first == nil {
		// While many legs wait, each block gets one before any gets a second.
		if g.Urgent != nil && g.d.urgent.Crowded() {
			return 0, g.failures > refusalsAllowed || !g.Urgent(1)
		}
		return 0, g.hello.Count > 0 && g.Urgent != nil && (g.failures > refusalsAllowed || !g.Urgent(2))
	}
	if options, _ := g.way(0, r); first.stage == working && g.score.strays == 0 {
		// A leg that was opened in an outage would keep its long way for good.
		shorter := r.Metric+renewBy+r.Metric/10 < first.metric
		if shorter || options.Path < first.options.Path || !slices.Equal(options.Via, first.options.Via) {
			return 0, true
		}
	}
	legs, load := g.legs(), 0
	for _, l := range legs {
		load += l.Load()
	}
	if load >= widenAt/2 {
		g.busyAt = g.now()
	}
	free := slices.Index(g.lines[:], nil)
	if free == len(legs) && free > 0 && lightest(legs).Load() >= widenAt {
		return free, true
	}
	if g.now() >= g.busyAt+memory {
		for slot := 1; slot < maxWidth; slot++ {
			g.drop(slot)
		}
	}
	return -1, false
}

// open starts a leg if one is wanted and its turn has come, and returns when to look again.
func (g *Guest) open() time.Duration {
	d := g.d
	var hops [8]route.Hop
	r := d.Table.Route(g.door, hops[:0])
	slot, spare := g.wanted(r)
	options, routed := g.way(max(slot, 0), r)
	doorClaim, known := d.Claim(g.door)
	switch {
	case slot < 0 || !routed || !known:
		return sched.Never // Dialer.Changed tells of a route
	case g.now() < g.retryAt:
		return g.retryAt
	}
	if turn := d.gate(g, spare).Pass(&g.task); !turn {
		return sched.Never
	}

	g.drop(slot)
	h := &g.hello
	h.Count, h.Slot = h.Count+1, uint8(slot)
	_, _ = d.Source.Read(h.Secret[:])
	end := d.Open(g.door, options)
	end.Lag(g.lag)
	c, err := channel.Dial(end, d.Source, &doorClaim, TagLeg, fixed.Append(nil, h))
	if err != nil {
		end.Close()
		return sched.Never
	}
	l := &line{
		Leg:    Leg{loop: d.Loop, source: d.Source, channel: c, secret: h.Secret, task: &g.task, rtt: &g.rtt},
		opened: g.now(), metric: r.Metric, options: options,
	}
	g.lines[slot] = l
	l.listen(func(end *flow.End, header []byte) {
		if g.Wake(); g.Visit == nil || g.closed {
			end.Close()
			return
		}
		g.Visit(end, &l.Leg, header)
	})
	end.Watch(&g.task)
	return sched.Never
}
