package hide

import (
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A leg that fails to open is tried again after gaps that double.
	redialGap    = 60 * time.Millisecond
	maxRedialGap = 4 * time.Second
	// A first leg is busy at more than one session in busyGap. Two keepalives then
	// have enough filler between them to be queued like a page, and the leg is
	// crowded if their answers are crowdedDelay apart. A slow mesh delays both.
	busyGap      = 250 * time.Millisecond
	busyBurst    = 16
	gaugeGap     = 6 * time.Second
	gaugeOrders  = 11
	crowdedDelay = 700 * time.Millisecond
	fullDelay    = 50 * time.Millisecond
	strikeMemory = 5 * time.Minute
	// A guard cannot make a first leg stray more often than this.
	strayGap   = 6 * time.Hour
	strayBurst = 6
	// A leg that is cut more often than this counts as spoiled.
	cutGap   = 2 * time.Minute
	cutBurst = 6
	// A second leg that is opened more often than this waits behind others like it.
	dialGap   = 10 * time.Minute
	dialBurst = 3
	// Second legs are many, and have this many times fewer keepalives.
	secondLegPace = 15
	// maxRadius bounds the padding that a guard can ask for.
	maxRadius = 400 * time.Millisecond
)

// line is the guest's side: it keeps one leg open to a door, and the door's
// set of tethers equal to its own.
type line struct {
	h     *Hider
	door  claim.Address
	guest id
	runID [8]byte // tells its legs from an earlier line's; a shared one would link a router's lines
	first bool    // the line starts at the owner, or at a router that might be one
	extra bool    // it is there to widen another line, so it should take another path

	leg                 *leg
	ready               bool          // the door has answered on leg
	since               time.Duration // when ready last changed
	count               uint32        // hellos sent
	failures            int           // legs that never became ready
	silences            int           // legs given up for want of an answer
	spoiled             bool          // the door says that the last leg lost its sessions
	spoiledUntil        time.Duration // until then, a second such leg counts against the guard
	strays, cuts, dials sched.Budget
	restless            bool // it has used up its dials
	dialAt              time.Duration
	asked               time.Duration // when the awaited answer was asked for, or 0
	askAt               time.Duration // next keepalive
	speakAt             time.Duration // nothing is sent on a new leg before this
	landAt              time.Duration // the first hand-over is timed to reach the door no sooner
	rtt                 time.Duration // the least seen on this leg
	lag                 time.Duration // of all that arrives by it; see pad

	slowness  slowness
	listening bool          // for a late answer on an earlier leg
	wary      bool          // a second leg that has had to stray
	hasty     bool          // this hello gets little time
	doubtedAt time.Duration // when the door last said that an echo is late, or 0
	returnAt  time.Duration // when that doubt is to be sent back, or 0

	sessions, gauges sched.Budget
	gauging          bool          // the next keepalive is to queue like a page
	plainTrip        time.Duration // of the keepalive before the filler, once it is answered
	crowdedAt        time.Duration // when such a keepalive was last late

	cargo    map[id]*cargo
	held     map[id]bool // what the door has been sent
	expected *digest     // in the answer to the last keepalive, unless orders were waiting
	orders   []pending
	stuck    []id // could not be sealed; see retrySealing

	closed bool
	task   sched.Task
}

func (h *Hider) newLine(door claim.Address, first bool, context ...[]byte) *line {
	guest := claim.Derive(h.Secret, "wick guest 1", append(context, door[:])...)
	l := &line{h: h, door: door, guest: id(guest[:]), first: first, since: h.now(), cargo: map[id]*cargo{}, held: map[id]bool{}}
	h.fill(l.runID[:])
	l.lag = l.pad(0)
	l.task.Run = l.run
	h.Loop.Wake(&l.task)
	return l
}

// close drops the line's tethers at the door, if it can, and ends it.
func (l *line) close() {
	if l.ready {
		sendPadded(l.leg.channel, &order{Op: opMark})
		sendPadded(l.leg.channel, &order{Op: opSweep})
	}
	l.closed = true
	l.hangUp()
	l.h.Loop.At(&l.task, sched.Never)
	if delete(l.h.awaiting[l.door], l.guest); len(l.h.awaiting[l.door]) == 0 {
		delete(l.h.awaiting, l.door)
	}
}

// abandon gives up the leg's path, for one that may avoid whoever spoils it.
func (l *line) abandon() {
	l.silences++
	if !l.first && l.calm() && (l.silences > 1 || l.h.now() < l.spoiledUntil) {
		for _, c := range l.cargo { // a second leg has only one
			c.troubled()
		}
	}
	l.hangUp()
	l.h.Loop.Wake(&l.task)
}

// spoil tries another path to the door, and if that has not helped, another guard.
func (l *line) spoil() {
	again := l.h.now() < l.spoiledUntil
	l.abandon()
	l.spoiled, l.spoiledUntil = true, l.h.now()+strikeMemory
	if again {
		l.h.guards.distrust(l)
	}
}

// cutTooOften counts a leg that has closed. A line that keeps coming back is
// never out of reach for long, and never steady enough to be tested. Slowness
// is no excuse on a first leg, whose guard could answer late on purpose.
func (l *line) cutTooOften() bool {
	_, _, ourLinkFailed := l.leg.channel.End.Link() // a friend's close takes the flow off its link
	excused := ourLinkFailed || l.h.inTurmoil() || l.slow() && !l.first
	return l.ready && !excused && !l.cuts.Take(l.h.now(), cutGap, cutBurst)
}

func (l *line) hangUp() {
	if l.leg == nil {
		return
	}
	if c := l.leg.channel; !l.ready && !l.closed && !l.listening && !c.End.Closed() && l.silences > 0 {
		l.listenOn(c, l.asked)
	} else {
		c.End.Close()
	}
	l.dialAt, l.doubtedAt, l.returnAt = l.h.now(), 0, 0
	switch {
	case !l.ready:
		gap := min(redialGap<<min(l.failures, 10), maxRedialGap)
		l.dialAt += l.h.between(gap/2, gap)
		l.failures++
	case !l.first && l.h.now()-l.since < time.Second:
		l.dialAt += redialGap
	}
	l.leg, l.asked, l.orders, l.stuck = nil, 0, nil, nil
	l.gauging, l.plainTrip = false, 0
	l.setReady(false)
}

func (l *line) setReady(ready bool) {
	if l.ready != ready {
		l.ready, l.since = ready, l.h.now()
		if l.first {
			l.h.survey.poke()
			l.h.Changed()
		}
	}
}

// readyFor reports whether the line has been in that state for at least d.
func (l *line) readyFor(ready bool, d time.Duration) bool {
	return l.ready == ready && l.h.now()-l.since >= d
}

func (l *line) run() {
	if l.closed {
		return
	}
	if l.leg != nil {
		l.receive()
	}
	now := l.h.now()
	switch {
	case l.leg == nil:
	case l.leg.channel.End.Closed() && (l.doubtedAt != 0 && now-l.doubtedAt < verdictWait || l.cutTooOften()):
		l.spoil()
	case l.leg.channel.End.Closed():
		l.hangUp()
	case l.asked != 0 && now >= l.giveUpAt():
		l.abandon()
	case l.ready && now >= l.speakAt:
		l.send()
	}
	if l.leg == nil && now >= l.dialAt {
		l.dial()
	}

	alarm := sched.Never
	switch {
	case l.leg == nil && now < l.dialAt:
		alarm = l.dialAt
	case l.asked != 0:
		alarm = l.giveUpAt()
	case l.ready:
		alarm = max(l.askAt, l.speakAt)
	}
	if l.returnAt != 0 {
		alarm = min(alarm, max(l.returnAt, l.speakAt))
	}
	l.h.Loop.At(&l.task, alarm)
}

func (l *line) dial() {
	h := l.h
	to, ok := h.doorClaim(l.door)
	if !ok {
		if h.awaiting[l.door] == nil {
			h.awaiting[l.door] = map[id]*line{}
		}
		h.awaiting[l.door][l.guest], l.failures = l, 0
		return
	}
	if !l.mayDial() {
		return
	}
	options := flow.Options{Path: l.path()}
	options.Roam = !l.first && options.Path == flow.Stray
	if l.first {
		options.Via, options.NoReturn = h.owner.firstHops, h.guards.has(l)
	}
	end := h.openDoor(l.door, options)
	end.Lag(l.lag) // the last leg's, until this one has been timed
	l.count++
	l.restless = !l.dials.Take(h.now(), dialGap, dialBurst)
	hello := legHello{Guest: l.guest, Run: l.runID, Count: l.count}
	h.fill(hello.Mask[:])
	c, err := channel.Dial(end, h.Source, &to, tagLeg, fixed.Append(nil, &hello))
	if err != nil {
		end.Close()
		c = &channel.Channel{End: end}
	}
	current := &leg{channel: c, mask: hello.Mask}
	l.leg, l.asked, l.rtt = current, max(h.now(), 1), sched.Never
	l.wary = l.wary || options.Roam
	l.hasty = l.wary && l.silences < briskTries && h.haste.Take(h.now(), hasteGap, hasteBurst)
	end.OnBranch = func(branch *flow.End) { l.acceptSession(current, branch) }
	end.Watch(&l.task)
}

// mayDial reports whether it is this line's turn for a key exchange. If not, the line runs again when it is.
func (l *line) mayDial() bool {
	if l.first {
		return l.h.ownWork.Pass(&l.task)
	}
	l.restless = l.restless && !l.h.retries.Pass(&l.task)
	return !l.restless && l.h.work.Pass(&l.task)
}

// path varies only once a router on the best one has proved to swallow the leg,
// since each new path of a first leg shows it to more routers.
func (l *line) path() flow.Path {
	switch {
	case !l.first && (l.spoiled || l.silences > 0),
		(l.spoiled || l.silences > 1) && l.strays.Take(l.h.now(), strayGap, strayBurst):
		return flow.Stray
	case l.extra || l.spoiled || l.silences > 0 || !l.first && l.failures > 2:
		return flow.Vary
	}
	return flow.Best
}

func (l *line) acceptSession(over *leg, end *flow.End) {
	end.Lag(l.lag)
	l.h.acceptBranch(over, end, func(tether id, hello []byte) {
		if l.first {
			l.gauge()
		}
		if c := l.cargo[tether]; c != nil {
			c.deliver(end, hello)
			return
		}
		if tether == echoSubject {
			end.WriteRecord(hello)
		}
		end.Close()
	})
}

// pad returns the lag that makes a first leg's opener see everything as late as if it sat
// at the guard's radius, so a router on the leg cannot time how far off it is, whatever it
// provokes. The secret wait covers what is left. It never changes, or it would average out.
func (l *line) pad(radius time.Duration) time.Duration {
	if !l.first || l.door == l.h.door.address {
		return 0
	}
	lag := l.h.owner.secretWait
	if !l.h.Policy.NoPad {
		lag += max(0, min(radius, maxRadius)-l.rtt)
	}
	return lag
}

// gauge measures, now and then, how long pages queue on a busy first leg.
func (l *line) gauge() {
	now := l.h.now()
	if !l.sessions.Take(now, busyGap, busyBurst) && l.ready && l.asked == 0 && l.gauges.Take(now, gaugeGap, 1) {
		l.gauging, l.askAt = true, now
		l.h.Loop.Wake(&l.task)
	}
}

// crowded judges the time that the filler took. The holder keeps most of a long
// queue in its lobby, and then a short one shows that this leg is the cause.
func (l *line) crowded(queued time.Duration) bool {
	return !l.slow() && (queued > crowdedDelay || queued > fullDelay && l.h.Sessions.LobbyWait() > crowdedDelay)
}

// timeAnswer takes the time of an answer, and reports whether it is the last that was asked for.
func (l *line) timeAnswer() bool {
	took := max(0, l.h.now()-l.asked-l.lag)
	if l.plainTrip == 0 {
		if l.noteTrip(took); l.h.guards.has(l) {
			l.h.owner.tester.timed(l, took)
		}
		if l.rtt = min(l.rtt, took); l.gauging {
			l.plainTrip = max(took, 1)
			return false
		}
	} else if l.crowded(took - l.plainTrip) {
		l.crowdedAt = l.h.now()
		l.h.survey.poke()
	}
	l.asked, l.gauging, l.plainTrip = 0, false, 0
	return true
}

func (l *line) receive() {
	for {
		record, ok := l.leg.channel.Next()
		var answer legAnswer
		if ok {
			_, ok = fixed.Cut(record, &answer)
		}
		if !ok {
			return
		}
		if answer.Spoiled {
			if l.doubtedAt = max(l.h.now(), 1); l.ready && l.returnAt == 0 {
				l.returnAt = l.h.now() + doubtDelay
			}
			continue
		}
		if answer.Troubled != (id{}) {
			if c := l.cargo[answer.Troubled]; c != nil {
				c.troubled()
			}
			continue
		}
		if l.asked != 0 && !l.timeAnswer() {
			continue
		}
		arrived := l.h.now() - l.lag
		l.lag = l.pad(time.Duration(answer.RadiusMs) * time.Millisecond)
		l.leg.channel.End.Lag(l.lag)
		if !l.ready {
			l.setReady(true)
			l.failures, l.silences, l.askAt = 0, 0, max(arrived+l.lag, l.landAt-l.rtt/2)
			l.speakAt, l.spoiled = l.askAt, false
			l.compare(answer.Tethers)
		} else if l.expected != nil && *l.expected != answer.Tethers {
			l.compare(answer.Tethers)
		}
		l.expected = nil
	}
}

func (l *line) send() {
	h, c := l.h, l.leg.channel
	if l.returnAt != 0 && h.now() >= l.returnAt {
		if l.returnAt = 0; c.End.Room() > flow.MaxRecord {
			sendPadded(c, &order{Op: opDoubt})
		}
	}
	// The first keepalive also proves to the door that the hello was no replay.
	if l.asked == 0 && h.now() >= l.askAt {
		if l.gauging {
			sendPadded(c, &order{Op: opKeepalive})
			for range gaugeOrders {
				sendPadded(c, &order{Op: opFiller})
			}
		}
		sendPadded(c, &order{Op: opKeepalive})
		l.asked, l.askAt = max(h.now(), 1), sched.Never
		if len(l.orders) == 0 {
			held := digestOf(l.held)
			l.expected = &held
		}
		switch {
		case l.door == h.door.address:
		case l.first:
			l.askAt = h.now() + h.around(h.Policy.Keepalive)
		default:
			l.askAt = h.now() + h.around(secondLegPace*h.Policy.Keepalive)
		}
	}
	l.sendOrders()
}
