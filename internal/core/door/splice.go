package door

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// holdFor is how long a hello waits for a leg that is being opened again, and
	// how long a guard can send an answer again by another subflow.
	holdFor = 3 * time.Second
	// A hello with nowhere to go looks for a way this often.
	lookEvery = 50 * time.Millisecond
	// Thousands may wait for a guest that is away, so they look less often.
	lookSlowly = 10 * lookEvery
)

// part is what a splice needs to know of the part that its door is playing.
type part struct {
	*Door
	live int // splices
}

// A splice passes one hello on, and then joins the flows that it came by to
// those that it went by. Each of those is a subflow. It tries another way only
// when one has closed or has said that it cannot go on. Silence is the reader's business.
//
// The reply goes back on every subflow, and all other bytes on one. The reader's
// first bytes take a subflow that has brought the reply, and the answer then follows them.
type splice struct {
	part *part
	// next passes the hello on by a way that has not been tried, or returns nil.
	next func() *subflow
	// width is how many ways are tried at once.
	width int
	// holds says that a way may yet come, so the hello waits for one.
	holds bool
	// discreet keeps from a reader who gets no reply whether the holder refused it or is away; see withhold.
	discreet bool
	// look, if not 0, takes the place of lookEvery.
	look time.Duration
	// straight, if not nil, opens the way back that a reply has asked for.
	straight func(*leg.Return) *flow.End
	ended    func()

	began   time.Duration
	back    side // towards the reader
	ahead   side
	reply   []byte
	asks    *leg.Return
	stalled bool // the subflows back have been told that the hello is waiting
	away    bool // they have been told that a holder is away
	taken   bool // the reply is taking another way
	over    bool
	task    sched.Task
}

func (p *part) join(from *flow.End, j *splice) *splice {
	j.part, j.began, j.task.Run = p, p.loop.Now(), j.run
	p.live++
	j.copy(from)
	return j
}

// open reports whether a copy of the hello could still be given every byte.
func (j *splice) open() bool {
	return !j.taken && len(j.back.subflows) <= claim.MaxHeralds && (j.reply == nil || j.back.logging)
}

// copy takes in another flow with the same hello.
func (j *splice) copy(from *flow.End) {
	j.back.subflows = append(j.back.subflows, &subflow{end: from, hope: replied})
	from.Watch(&j.task)
	if j.reply != nil {
		from.WriteRecord(slices.Clone(j.reply))
	} else if j.stalled {
		from.WriteRecord(nil)
	}
}

// lead adds a subflow ahead.
func (j *splice) lead(s *subflow) {
	j.ahead.subflows = append(j.ahead.subflows, s)
	s.end.Watch(&j.task)
}

// answered takes the first reply.
func (j *splice) answered(reply []byte) {
	j.reply, j.next, j.back.lead, j.back.logging = slices.Clone(reply), nil, j.back.subflows[0], j.straight != nil
	j.began = j.part.loop.Now()
	if j.discreet && j.away {
		j.tellAway()
	}
	for _, back := range j.back.subflows {
		back.end.WriteRecord(slices.Clone(j.reply))
	}
	if j.asks == nil {
		return
	}
	if end := j.straight(j.asks); end != nil {
		j.copy(end)
		j.back.lead = j.back.subflows[len(j.back.subflows)-1]
	}
}

func (j *splice) run() {
	if j.over {
		return
	}
	next := sched.Never
	for _, s := range j.ahead.subflows {
		j.listen(s)
	}
	if j.reply != nil {
		if j.part.loop.Now() >= j.began+holdFor {
			j.back.stopLogging()
		}
		j.choose()
		j.pass(&j.ahead, &j.back)
		j.pass(&j.back, &j.ahead)
		if j.back.logging {
			next = j.began + holdFor
		}
	}
	j.back.prune(j.reply != nil)
	j.ahead.prune(true)
	alive := j.back.goesOn() && (j.ahead.goesOn() || j.reply == nil)
	if alive && j.reply == nil {
		next, alive = j.ask()
	}
	if alive {
		j.part.loop.At(&j.task, next)
	} else {
		j.finish()
	}
}

// listen reads a subflow's answer to the hello.
func (j *splice) listen(s *subflow) {
	for s.hope != replied {
		record, ok := s.end.ReadRecord()
		switch {
		case !ok:
			if s.end.Closed() {
				s.judge(doubted)
				s.end.Close() // with any part of a record
			}
			return
		case len(record) == leg.WaitingSize:
			s.judge(doubted)
			continue
		case len(record) == leg.AwaySize:
			if j.reply == nil && j.straight == nil && !j.away {
				if j.away = true; !j.discreet {
					j.tellAway()
				}
			}
			continue
		case len(record) == leg.TakenSize:
			j.takenElsewhere(s)
		case len(record) == leg.ReturnSize && j.straight != nil:
			j.asks = new(leg.Return)
			fixed.Cut(record, j.asks)
			continue
		case j.reply == nil:
			j.answered(record)
		case !bytes.Equal(record, j.reply):
			s.end.Close() // it leads to another holder
			return
		}
		s.judge(replied)
	}
}

// takenElsewhere ends the search for a way. An entry goes on waiting, for the guard's flow.
func (j *splice) takenElsewhere(s *subflow) {
	s.end.Close()
	j.taken, j.width = true, 0
	if j.holds && j.reply == nil {
		for _, back := range j.back.subflows {
			leg.CloseTaken(back.end)
		}
	}
}

// ask keeps the hello on its way, and returns when to look again, and whether there is any point.
func (j *splice) ask() (next time.Duration, alive bool) {
	now, hopeful := j.part.loop.Now(), 0
	for _, s := range j.ahead.subflows {
		if s.hope == asked {
			hopeful++
		}
	}
	for ; hopeful < j.width; hopeful++ {
		s := j.next()
		if s == nil {
			break
		}
		j.lead(s)
	}
	if j.discreet && hopeful == 0 && !j.taken {
		return j.withhold()
	}
	if !j.holds || hopeful > 0 || now >= j.began+holdFor {
		next = j.began + 4*leg.MaxSilence
		return next, now < next && (j.taken || len(j.ahead.subflows) > 0)
	}
	if !j.stalled {
		j.stalled = true
		for _, back := range j.back.subflows {
			back.end.WriteRecord(nil)
		}
	}
	return now + cmp.Or(j.look, lookEvery), true
}

func (j *splice) tellAway() { j.back.subflows[0].end.WriteRecord(make([]byte, leg.AwaySize)) }

// withhold is ask for a discreet splice whose hello has nowhere to go. A revoked link passes
// the gate, so whatever the cause, the reader hears the same at the same time: that the holder is away.
func (j *splice) withhold() (next time.Duration, alive bool) {
	now, until := j.part.loop.Now(), j.began+holdFor
	if now >= until {
		j.tellAway()
	}
	return min(now+lookEvery, until), now < until
}

// choose settles on one subflow each way, once the reader's first bytes have come.
func (j *splice) choose() {
	if j.ahead.lead != nil {
		return
	}
	i := slices.IndexFunc(j.back.subflows, (*subflow).readable)
	if i < 0 {
		return
	}
	for _, s := range j.ahead.subflows {
		if lead := j.ahead.lead; s.hope == replied && (lead == nil || lead.end.Closed() || s.straight || !lead.straight && s.got > lead.got) {
			j.ahead.lead = s
		}
	}
	spoke := j.back.subflows[i]
	if j.back.logging && spoke != j.back.lead {
		j.part.Copies++
		spoke.end.Announce(j.back.lead.end.Announced())
		spoke.end.Write(j.back.log)
		j.back.lead = spoke
	}
	j.back.stopLogging()
	for _, s := range j.back.subflows {
		if s != spoke && s != j.back.lead {
			s.end.Close()
		}
	}
}

// pass moves what has come on one side to the other. Each byte is taken from the subflow that has it first.
func (j *splice) pass(from, to *side) {
	if j.part.buffer == nil {
		j.part.buffer = make([]byte, flow.MaxRecord)
	}
	buffer := j.part.buffer
	for _, s := range from.subflows {
		for to.lead != nil && s.readable() {
			if known := to.total - s.got; known > 0 {
				s.got += uint64(s.end.Read(buffer[:min(known, flow.MaxRecord)]))
				continue
			}
			data := buffer[:s.end.Read(buffer[:min(to.room(), flow.MaxRecord)])]
			if len(data) == 0 {
				break
			}
			if s.got += uint64(len(data)); to == &j.back {
				to.lead.end.Announce(s.end.Size()) // only this way, or a reader could mark a flow on the owner's leg
			}
			to.write(data)
		}
	}
}

func (j *splice) finish() {
	j.over = true
	for _, s := range slices.Concat(j.back.subflows, j.ahead.subflows) {
		s.end.Close()
	}
	j.part.live--
	j.part.loop.At(&j.task, sched.Never)
	if j.ended != nil {
		j.ended()
	}
}
