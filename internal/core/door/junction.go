package door

import (
	"bytes"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// copied is how much of each direction goes on every strand. It holds a page.
	copied = 64 << 10
	// holdFor is how long a hello waits for a leg that is being opened again, and
	// how long a junction takes in further copies.
	holdFor = 3 * time.Second
	// A hello with nowhere to go looks for a way this often.
	lookEvery = 100 * time.Millisecond
	// No answer is late sooner than this.
	leastLate = 600 * time.Millisecond
)

// part is what a junction needs to know of the part that its door is playing.
type part struct {
	*Door
	rtt  sched.Estimator // from passing a hello on to its reply
	live int             // junctions
}

// A junction passes one hello on, and then joins the flows that it came by to
// those that it went by. Each of those is a strand. All strands on one side
// carry the same bytes, so whichever is ahead is read, and a page is as quick
// as the best of its paths. After the first bytes only one strand goes on.
type junction struct {
	part *part
	// next passes the hello on by a way that has not been tried, or returns nil.
	next func() *strand
	// width is how many ways are tried at once.
	width int
	// holds says that a way may yet come, so the hello waits for one.
	holds bool
	// spare says whether a second strand back may carry data. If it is nil, no copy may join.
	spare func() bool
	// straight, if not nil, opens the way back that a reply has asked for.
	straight func(*leg.Return) *flow.End
	ended    func()

	began    time.Duration
	back     side // towards the reader
	ahead    side
	reply    []byte
	asks     *leg.Return
	carriers int  // strands back that are not muted
	stalled  bool // the strands back have been told that the hello is waiting
	taken    bool // the reply is taking another way
	over     bool
	task     sched.Task
}

// hope is what a strand that leads ahead has shown so far.
type hope byte

const (
	asked   hope = iota
	doubted      // it is late, or has nowhere to go
	replied
)

type strand struct {
	end *flow.End
	// over is the leg that the strand is a branch of, if any.
	over *leg.Leg
	// judged, if not nil, is told when the strand is doubted or has replied.
	judged func(good bool)
	// muted strands get the reply, and nothing more unless they lead.
	muted bool

	hope      hope
	since     time.Duration
	got, sent uint64
}

// side is the strands towards one end, and the bytes that are sent on them.
type side struct {
	strands []*strand
	lead    *strand // it gets every byte
	total   uint64
	log     []byte // all bytes so far, while a strand may still join
}

func (p *part) join(from *strand, j *junction) *junction {
	j.part, j.began, j.back.strands, j.task.Run = p, p.loop.Now(), []*strand{from}, j.run
	p.live++
	from.hope = replied
	from.end.Watch(&j.task)
	return j
}

// open reports whether a copy could still be given every byte.
func (j *junction) open() bool {
	return !j.taken && len(j.back.strands) <= claim.MaxHeralds && uint64(len(j.back.log)) == j.back.total
}

// copy takes in another flow with the same hello.
func (j *junction) copy(from *strand) {
	j.back.strands, from.hope = append(j.back.strands, from), replied
	from.end.Watch(&j.task)
	if j.reply != nil {
		j.answer(from)
	}
}

// answer gives a strand back the reply, and all that has followed it if the strand is to carry data.
func (j *junction) answer(back *strand) {
	back.end.WriteRecord(slices.Clone(j.reply))
	if back.muted = j.carriers > 1 || j.carriers == 1 && !j.spare(); !back.muted {
		j.carriers, back.sent = j.carriers+1, j.back.total
		back.end.Write(slices.Clone(j.back.log))
	}
}

// lead adds a strand ahead.
func (j *junction) lead(s *strand) {
	j.ahead.strands = append(j.ahead.strands, s)
	s.end.Watch(&j.task)
}

// answered takes the first reply.
func (j *junction) answered(s *strand, reply []byte) {
	j.reply, j.ahead.lead, j.next = slices.Clone(reply), s, nil
	if j.width > 0 {
		j.part.rtt.Observe(j.part.loop.Now() - s.since)
	}
	if j.asks != nil {
		if end := j.straight(j.asks); end != nil {
			j.back.strands = slices.Insert(j.back.strands, 0, &strand{end: end, hope: replied})
			end.Watch(&j.task)
		}
	}
	for _, back := range j.back.strands {
		j.answer(back)
	}
}

func (j *junction) run() {
	if j.over {
		return
	}
	now, next := j.part.loop.Now(), sched.Never
	for _, s := range j.ahead.strands {
		j.listen(s)
	}
	if j.reply != nil {
		young := now < j.began+holdFor
		j.pass(&j.ahead, &j.back, young && j.spare != nil)
		j.pass(&j.back, &j.ahead, false)
		if young && j.back.log != nil {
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

func (s *strand) doubt() {
	if s.hope == asked {
		if s.hope = doubted; s.judged != nil {
			s.judged(false)
		}
	}
}

// listen reads a strand's answer to the hello.
func (j *junction) listen(s *strand) {
	for s.hope != replied {
		record, ok := s.end.ReadRecord()
		switch {
		case !ok:
			if s.end.Closed() {
				s.doubt()
				s.end.Close() // with any part of a record
			}
			return
		case len(record) == leg.WaitingSize:
			s.doubt()
			continue
		case len(record) == leg.TakenSize:
			j.takenElsewhere(s)
		case len(record) == leg.ReturnSize && j.straight != nil:
			j.asks = new(leg.Return)
			fixed.Cut(record, j.asks)
			continue
		case j.reply == nil:
			j.answered(s, record)
		case !bytes.Equal(record, j.reply):
			s.end.Close() // it leads to another holder
			return
		}
		if s.hope = replied; s.judged != nil {
			s.judged(true)
		}
	}
}

// takenElsewhere ends the search for a way. An entry goes on waiting, for the guard's flow.
func (j *junction) takenElsewhere(s *strand) {
	s.end.Close()
	if j.taken, j.width = true, 0; j.holds && j.reply == nil {
		for _, back := range j.back.strands {
			back.end.WriteRecord(make([]byte, leg.TakenSize))
			back.end.Close()
		}
	}
}

// ask keeps the hello on its way, and returns when to look again, and whether there is any point.
func (j *junction) ask() (next time.Duration, alive bool) {
	now, timeout := j.part.loop.Now(), j.part.rtt.Timeout(leastLate, 2*leastLate)
	next = j.began + 2*leg.Patience
	hopeful := 0
	for _, s := range j.ahead.strands {
		if s.hope == asked && now >= s.since+timeout {
			if s.doubt(); s.over != nil {
				s.over.Probe()
			}
		} else if s.hope == asked {
			hopeful, next = hopeful+1, min(next, s.since+timeout)
		}
	}
	for ; hopeful < j.width; hopeful++ {
		s := j.next()
		if s == nil {
			break
		}
		s.since, next = now, min(next, now+timeout)
		j.lead(s)
	}
	holding := j.holds && hopeful == 0 && now < j.began+holdFor
	if holding {
		next = now + lookEvery
	}
	if holding && !j.stalled {
		j.stalled = true
		for _, back := range j.back.strands {
			back.end.WriteRecord(nil)
		}
	}
	return next, now < j.began+2*leg.Patience && (holding || j.taken || len(j.ahead.strands) > 0)
}

// pass moves what has come on one side to the other.
func (j *junction) pass(from, to *side, logged bool) {
	if !logged || to.total > copied {
		to.log = nil
	}
	buffer := &j.part.buffer
	if buffer[0] == nil {
		buffer[0], buffer[1] = make([]byte, flow.MaxRecord), make([]byte, flow.MaxRecord)
	}
	for _, s := range from.strands {
		for s.hope == replied && s.end.Buffered() > 0 {
			if known := to.total - s.got; known > 0 {
				s.got += uint64(s.end.Read(buffer[0][:min(known, flow.MaxRecord)]))
				continue
			}
			lead := to.leader()
			if lead == nil {
				// Nobody will take these. If they stayed, two junctions could each wait for the other to read.
				to.total += uint64(s.end.Buffered())
				continue
			}
			if lead.end.Room() == 0 {
				break
			}
			data := buffer[0][:s.end.Read(buffer[0][:min(lead.end.Room(), flow.MaxRecord)])]
			s.got += uint64(len(data))
			if logged && uint64(len(to.log)) == to.total {
				to.log = append(to.log, data...)
			}
			to.write(data, buffer[1])
		}
	}
}

// write may overwrite data.
func (s *side) write(data, scratch []byte) {
	after := s.total + uint64(len(data))
	for _, other := range s.strands {
		if other != s.lead && !other.muted && other.sent == s.total && after <= copied {
			other.sent = after
			other.end.Write(append(scratch[:0], data...))
		}
	}
	s.total, s.lead.sent = after, after
	s.lead.end.Write(data)
	if s.total < copied && s.total+flow.MaxRecord > copied {
		s.lead = nil // this is the last chance to take a less loaded one
	}
}

// leader returns the strand that gets every byte: the least loaded of those that have missed none.
func (s *side) leader() *strand {
	if s.lead != nil && !s.lead.end.Closed() {
		return s.lead
	}
	s.lead = nil
	least := math.MaxInt
	for _, candidate := range s.strands {
		if candidate.sent != s.total || candidate.end.Closed() {
			continue
		}
		if load := candidate.load(); load < least {
			s.lead, least = candidate, load
		}
	}
	return s.lead
}

func (s *strand) load() int {
	switch {
	case s.hope != replied:
		return math.MaxInt - 1
	case s.over != nil:
		return s.over.Load() / leg.Heavy // a session or two is no reason to leave the quickest
	}
	return 0
}

// prune drops the strands that have ended. With drain, a strand stays until all
// that came on it has been read.
func (s *side) prune(drain bool) {
	s.strands = slices.DeleteFunc(s.strands, func(t *strand) bool {
		ended := t.end.Closed() && (!drain || t.hope != replied || t.end.Buffered() == 0)
		if ended {
			t.end.Close()
		}
		return ended
	})
}

// goesOn reports whether a strand can take the next byte, or has last ones to give.
func (s *side) goesOn() bool {
	return slices.ContainsFunc(s.strands, func(t *strand) bool { return t.sent == s.total || t.end.Closed() })
}

func (j *junction) finish() {
	j.over = true
	for _, s := range slices.Concat(j.back.strands, j.ahead.strands) {
		s.end.Close()
	}
	j.part.live--
	j.part.loop.At(&j.task, sched.Never)
	if j.ended != nil {
		j.ended()
	}
}
