package door

import (
	"bytes"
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
	back.muted = j.carriers > 0
	if j.carriers == 1 {
		spared := j.spare()
		back.muted = !spared
	}
	if !back.muted {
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
		s.hope = replied
		if s.judged != nil {
			s.judged(true)
		}
	}
}

// takenElsewhere ends the search for a way. An entry goes on waiting, for the guard's flow.
func (j *junction) takenElsewhere(s *strand) {
	s.end.Close()
	j.taken, j.width = true, 0
	if j.holds && j.reply == nil {
		for _, back := range j.back.strands {
			leg.CloseTaken(back.end)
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
			s.doubt()
			if s.over != nil {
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
