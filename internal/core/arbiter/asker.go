package arbiter

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// askFor is how long a question is asked after the last call that has named it.
	askFor = 2 * time.Second
	// A round begins between leastGap and longestGap after the last: as late as leaves tripsToSpare round trips of the lease.
	leastGap, longestGap = time.Second, Lease * 6 / 10
	tripsToSpare         = 3
	// lookEvery is how often a round that lacks answers is looked at.
	lookEvery = 250 * time.Millisecond
	// opensAtOnce bounds the flows that one look opens, since a guard queues only so many.
	opensAtOnce = 32
	// never is the time of an agreement that there has not been.
	never = -sched.Never / 4
)

// Config connects an Asker to the rest of a router.
type Config struct {
	Loop      *sched.Loop
	Rand      *rand.Rand
	Secret    [32]byte // for the addresses that pad a question
	Directory Directory
	// Guards returns the guests of the guards in use. Those doors know the site already, and an entry must not.
	Guards  func() []*leg.Guest
	Reaches func(claim.Address) bool
}

// An Asker puts the questions of a router's holders.
type Asker struct {
	Config
	polls []*poll
}

// A Verdict is what doors have said so far.
type Verdict struct {
	// Agreed says that enough doors have agreed, each to a question that left at most Age ago.
	// Unless the question is Leasing, they have agreed on the claims that the router has now.
	Agreed bool
	Age    time.Duration
	// Wait is how long a lease may yet last that those doors have granted before they had these claims.
	Wait time.Duration
	// TooOld says that so many of the doors run a release that cannot answer, that the rest are too few.
	TooOld bool
}

// And returns the verdict on two questions together.
func (v Verdict) And(w Verdict) Verdict {
	return Verdict{v.Agreed && w.Agreed, max(v.Age, w.Age), max(v.Wait, w.Wait), v.TooOld || w.TooOld}
}

// Ask returns the verdict on a question, and has that asked for a while.
func (a *Asker) Ask(q Question) Verdict {
	if q.Many < 1 || q.Many > len(q.Doors) || len(q.About) > MaxAbout {
		return Verdict{}
	}
	at := slices.IndexFunc(a.polls, func(p *poll) bool { return p.isOf(&q) })
	if at < 0 {
		at, a.polls = len(a.polls), append(a.polls, a.newPoll(q))
	}
	p := a.polls[at]
	p.wantedAt = a.Loop.Now()
	return p.verdict()
}

// Hurry has every question asked again at once, since the answers so far no longer count.
func (a *Asker) Hurry() {
	for _, p := range a.polls {
		p.nextAt = 0
		a.Loop.Wake(&p.task)
	}
}

// A poll asks one question in rounds. Each begins with just enough doors, the quickest, and goes on to all the others if those fail.
type poll struct {
	*Asker
	Question
	padded []claim.Address
	lines  []*line
	task   sched.Task

	wantedAt time.Duration
	began    time.Duration // of the present round
	spreadAt time.Duration // when it goes on to all doors
	nextAt   time.Duration // when the next begins, if this one has succeeded
}

func (a *Asker) newPoll(q Question) *poll {
	p := &poll{Asker: a, Question: q, padded: a.pad(&q), began: a.Loop.Now(), nextAt: a.Loop.Now() + longestGap/2}
	for _, door := range q.Doors {
		p.lines = append(p.lines, &line{poll: p, door: door, agreedAt: never})
	}
	p.spreadAt = p.began + p.crossing(q.Many) // further doors would only slow a long question down
	p.task.Run = p.run
	a.Loop.Wake(&p.task)
	return p
}

// crossing returns how much longer than the shortest question this one takes on the slowest line, if it goes to so many doors at once.
func (p *poll) crossing(doors int) time.Duration {
	bytes := (len(p.padded) - leastAbout) * claim.AddressSize * min(doors, opensAtOnce)
	return time.Duration(bytes/slowestLine) * time.Second
}

// pad hides how many addresses a question has, and which is which.
func (a *Asker) pad(q *Question) []claim.Address {
	padded := slices.Clone(q.About)
	for size, i := 1<<bits.Len(uint(max(len(padded), leastAbout)-1)), uint32(0); len(padded) < size; i++ {
		decoy := claim.Derive(a.Secret, "wick arbiter decoy 1", q.Token[:], binary.BigEndian.AppendUint32(nil, i))
		padded = append(padded, claim.Address(decoy[:]))
	}
	slices.SortFunc(padded, claim.Address.Compare)
	return padded
}

func (p *poll) isOf(q *Question) bool {
	return p.Token == q.Token && p.Leasing == q.Leasing && p.Many == q.Many && slices.Equal(p.Doors, q.Doors) && slices.Equal(p.About, q.About)
}

// own returns the digest of the router's claims. It need not have stored them, since a lease ends with its process.
func (p *poll) own() digest {
	sum, _ := digestOf(p.Directory, p.padded)
	return sum
}

// agreeing returns the lines whose agreement counts.
func (p *poll) agreeing() []*line {
	var own digest
	if !p.Leasing {
		own = p.own()
	}
	return slices.DeleteFunc(slices.Clone(p.lines), func(l *line) bool { return l.agreedAt == never || !p.Leasing && l.agreedOn != own })
}

func (p *poll) verdict() (v Verdict) {
	able := slices.DeleteFunc(slices.Clone(p.lines), func(l *line) bool { return l.tooOld })
	lines, now := p.agreeing(), p.Loop.Now()
	if v.TooOld = len(able) < p.Many; len(lines) < p.Many {
		return v
	}
	slices.SortFunc(lines, func(a, b *line) int { return cmp.Compare(b.agreedAt, a.agreedAt) })
	v.Agreed = true
	for _, l := range lines[:p.Many] {
		v.Age, v.Wait = max(v.Age, now-l.agreedAt), max(v.Wait, l.clearAt-now)
	}
	return v
}

func (p *poll) run() {
	now := p.Loop.Now()
	if now > p.wantedAt+askFor {
		p.end()
		return
	}
	for _, l := range p.lines {
		l.hear()
	}
	agreeing := p.agreeing()
	if p.hasSucceeded(agreeing) && now >= p.nextAt {
		p.beginRound()
	}
	next := min(p.wantedAt+askFor+lookEvery, p.nextAt)
	if !p.hasSucceeded(agreeing) {
		p.askMore(agreeing)
		next = now + lookEvery
	}
	p.Loop.At(&p.task, next)
}

// hasSucceeded reports whether enough of the agreeing doors have agreed in the present round.
func (p *poll) hasSucceeded(agreeing []*line) bool {
	return len(slices.DeleteFunc(slices.Clone(agreeing), func(l *line) bool { return l.agreedAt < p.began })) >= p.Many
}

func (p *poll) beginRound() {
	slices.SortStableFunc(p.lines, func(a, b *line) int { return cmp.Compare(a.cost(), b.cost()) })
	trip := min(p.lines[p.Many-1].cost(), Lease)
	ends := p.began + Lease // what the last round has won, at least
	gap := min(max(Lease-tripsToSpare*trip, leastGap), longestGap)
	p.began = p.Loop.Now()
	p.spreadAt, p.nextAt = max(p.began+trip*3/2+lookEvery, min(ends-2*trip-time.Second, p.began+Lease/4)), p.began+sched.Between(p.Rand, gap*9/10, gap)
}

// askMore asks those doors whose turn it is, and that have not agreed in this round.
func (p *poll) askMore(agreeing []*line) {
	wanted, opened := p.Many, 0
	for _, l := range p.lines {
		if wanted <= 0 && p.Loop.Now() < p.spreadAt {
			break
		} else if !l.hasFailed() {
			wanted--
		}
		if l.agreedAt >= p.began && slices.Contains(agreeing, l) {
			continue
		}
		if l.channel != nil {
			l.askAgain()
		} else if opened < opensAtOnce && l.open() {
			opened++
		}
	}
}

func (p *poll) end() {
	for _, l := range p.lines {
		l.hangUp()
	}
	p.polls = slices.DeleteFunc(p.polls, func(other *poll) bool { return other == p })
	p.task.Run = func() {} // closing a flow wakes it
	p.Loop.At(&p.task, sched.Never)
}
