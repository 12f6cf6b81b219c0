package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/router/holders"
	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/lab/workload"
)

// Package holders needs disks and goroutines, so the simulator plays only its traffic: the same visits, at its pace and of about its sizes.

// A Followed block has two holders, of which the workload's second follows the first.
type Followed struct {
	Block int
	// Changes are the files that the first holder's member writes, by At and Bytes. The follower copies each.
	Changes []workload.Fetch
	// Lacking says that the follower has no room for the files, so that it relays all that readers ask of it.
	Lacking bool
}

// A holder's message has its kind, its length and one number, and is padded to about the size of the real one.
type message struct {
	kind   byte
	number int
}

const (
	greetToMeet byte = iota
	greetToCall
	greetForFile
	welcome    // with the router's number
	position   // with the count of changes that the sender has
	difference // likewise
	ping
	pong
	askForFile // with its size
	file       // likewise

	messageHead = 9
	// bothPicks reach both holders.
	bothPicks = 2
)

var messageSizes = [...]int{
	greetToMeet: 300, greetToCall: 310, greetForFile: 320, welcome: 330, position: 400, difference: 550, ping: 17, pong: messageHead,
	askForFile: requestSize, file: headerSize,
}

func (m message) bytes() []byte {
	size := messageSizes[m.kind]
	if m.kind == file {
		size += m.number
	}
	text := make([]byte, size)
	text[0] = m.kind
	binary.BigEndian.PutUint32(text[1:], uint32(size))
	binary.BigEndian.PutUint32(text[5:], uint32(m.number))
	return text
}

// part is one router's part in a followed block, for as long as its process lasts.
type part struct {
	*Followed
	router   *Router
	meeting  *visit
	lastMet  time.Duration
	pick     byte // that last led to the first holder
	asked    int  // the changes that a follower has, or is copying
	nextLook int  // a look that was planned under another number is dropped
}

// visit is either end of a connection between holders.
type visit struct {
	*part
	stream  *session.Stream
	in, out []byte
	heardAt time.Duration
	hear    func(message)
	ended   func() // may be nil
	over    bool
	relayed []func() // wait for the files that were asked for within a meeting
}

// Meet has the holders of these blocks meet from the workload's start. Call it before the mesh runs.
func (s *Sim) Meet(blocks []Followed) {
	for i := range blocks {
		f := &blocks[i]
		first := s.routers[s.Workload.Blocks[f.Block].Holders[0]]
		for _, holder := range s.Workload.Blocks[f.Block].Holders {
			s.routers[holder].followed = append(s.routers[holder].followed, f)
		}
		for _, change := range f.Changes {
			s.post(first, s.Time(change.At), first.when(func(now time.Duration) {
				if p := first.parts[f.Block]; p != nil && p.meeting != nil {
					p.meeting.send(message{difference, p.written()})
				}
			}))
		}
	}
}

// Copied returns how many of a block's changes the router has as its follower.
func (r *Router) Copied(block int) int { return r.copied[block] }

// catchUp is about how long a router that has started takes to catch up with the mesh.
const catchUp = 2 * time.Second

func (r *Router) takeParts() {
	r.parts = map[int]*part{}
	for _, f := range r.followed {
		p := &part{Followed: f, router: r, lastMet: r.now}
		r.parts[f.Block] = p
		p.later(max(r.sim.Warmup-r.now, 0)+p.about(catchUp), func() {
			if p.first() {
				p.call(0)
			} else {
				p.look(r.now)
			}
		})
	}
}

func (p *part) firstHolder() int { return p.router.sim.Workload.Blocks[p.Block].Holders[0] }
func (p *part) first() bool      { return p.router.Number == p.firstHolder() }

func (p *part) about(least time.Duration) time.Duration {
	return least + time.Duration(p.router.random.Int64N(int64(least)))
}

// later runs f after a pause, unless the process has ended by then.
func (p *part) later(pause time.Duration, f func()) {
	r := p.router
	r.after(r.now+pause, r.when(func(time.Duration) {
		if r.parts[p.Block] == p {
			f()
		}
	}))
}

// written counts the changes so far.
func (p *part) written() int {
	n, _ := slices.BinarySearchFunc(p.Changes, p.router.sim.millis(p.router.now)+1, func(f workload.Fetch, at workload.Millis) int { return int(f.At - at) })
	return n
}

// look greets every pick unless the first holder has just been heard, and plans the next look.
func (p *part) look(began time.Duration) {
	r, from := p.router, byte(p.router.random.Uint32())
	for next := range byte(bothPicks) {
		if p.meeting == nil || r.now-p.meeting.heardAt > replica.Overdue {
			p.greet(greetToMeet, from+next, func(v *visit, met int) { p.begin(v, met, from+next) })
		}
	}
	pause := holders.LookPause(r.now - p.lastMet)
	if p.meeting == nil && r.now-began < replica.LeastSearch {
		pause = holders.SearchPause
	}
	p.nextLook++
	planned := p.nextLook
	p.later(p.about(pause), func() {
		if p.nextLook == planned {
			p.look(began)
		}
	})
}

// lookNow is for a follower that has been called, or whose meeting has ended.
func (p *part) lookNow() {
	p.lastMet = p.router.now
	p.later(0, func() { p.look(0) })
}

// begin has a follower meet the router that has welcomed it, if that is the one that it misses.
func (p *part) begin(v *visit, met int, pick byte) {
	if met != p.firstHolder() || p.meeting != nil && p.router.now-p.meeting.heardAt <= replica.Overdue {
		v.end()
		return
	}
	old := p.meeting
	p.meeting, p.pick, p.asked = v, pick, p.router.copied[p.Block]
	if old != nil {
		old.end()
	}
	v.hear = func(m message) {
		p.lastMet = p.router.now
		if m.kind == difference {
			p.copy(m.number)
		}
		if m.kind == file {
			done := v.relayed[0]
			v.relayed = v.relayed[1:]
			done()
		}
	}
	v.ended = func() {
		if p.meeting == v {
			p.meeting = nil
			p.lookNow()
		}
	}
	v.send(message{position, p.asked})
	v.keepPinging()
}

func (v *visit) relay(size int, done func()) {
	v.relayed = append(v.relayed, done)
	v.send(message{askForFile, size})
}

func (v *visit) keepPinging() {
	pause := v.about(replica.PingEvery)
	if v.Lacking {
		pause /= 3
	}
	v.later(pause, func() {
		if !v.over {
			v.send(message{kind: ping})
			v.keepPinging()
		}
	})
}

// copy fetches, in one visit, the files of the changes that the follower has missed.
func (p *part) copy(written int) {
	r, size := p.router, 0
	for _, change := range p.Changes[min(p.asked, written):written] {
		size += change.Bytes
	}
	p.asked = written
	if size > 0 && !p.Lacking {
		p.fetch(size, 0, func() {
			r.copied[p.Block] = max(r.copied[p.Block], written)
			if p.meeting != nil {
				p.meeting.send(message{position, p.asked})
			}
		})
	}
}

// fetch asks the first holder for bytes. The pick that leads there changes as holders come and go.
func (p *part) fetch(size int, tried byte, done func()) {
	pick := p.pick + tried
	p.greet(greetForFile, pick, func(v *visit, met int) {
		if met != p.firstHolder() {
			v.end()
			if tried+1 < 3*bothPicks {
				p.fetch(size, tried+1, done)
			}
			return
		}
		p.pick = pick
		v.hear = func(message) {
			v.end()
			done()
		}
		v.send(message{askForFile, size})
	})
}

// call has a first holder that has started ask its follower to look, for as long as that stays away.
func (p *part) call(done int) {
	p.later(p.about(holders.CallPause(done)), func() {
		if p.meeting != nil || done == holders.Calls {
			return
		}
		for pick := range byte(bothPicks) {
			p.greet(greetToCall, pick, func(v *visit, _ int) { v.end() })
		}
		p.call(done + 1)
	})
}

func (p *part) greet(kind, pick byte, welcomed func(v *visit, router int)) {
	r := p.router
	stream := r.node.Dial(r.now, r.sim.Link(p.Block), session.Service{Kind: session.TCP, Port: holders.Port}, message{kind: kind}.bytes())
	stream.Prefer(pick)
	v := p.open(stream)
	v.hear = func(m message) { welcomed(v, m.number) }
	p.later(holders.HandshakeWait, func() {
		if !stream.Established() {
			v.end()
		}
	})
}

// answer serves another holder, or this one's own look.
func (p *part) answer(stream *session.Stream) {
	v := p.open(stream)
	v.hear = func(m message) {
		switch m.kind {
		case greetToMeet, greetToCall, greetForFile:
			v.send(message{welcome, p.router.Number})
			if m.kind == greetToCall && !p.first() && p.meeting == nil {
				p.lookNow()
			}
		case position:
			p.meeting = v
			if m.number < p.written() {
				v.send(message{difference, p.written()})
			} else {
				v.send(message{position, m.number})
			}
		case ping:
			v.send(message{kind: pong})
		case askForFile:
			v.send(message{file, m.number}) // with no filler
		}
	}
	v.ended = func() {
		if p.meeting == v {
			p.meeting = nil
		}
	}
	v.work()
}

func (p *part) open(stream *session.Stream) *visit {
	v := &visit{part: p, stream: stream, heardAt: p.router.now}
	stream.Notify = v.work
	v.watch()
	return v
}

// watch ends a visit whose other end has fallen silent.
func (v *visit) watch() {
	if left := v.heardAt + holders.SilentAfter - v.router.now; left <= 0 {
		v.end()
	} else if !v.over {
		v.later(left, v.watch)
	}
}

func (v *visit) send(m message) {
	v.out = append(v.out, m.bytes()...)
	v.write()
}

func (v *visit) write() {
	if len(v.out) > 0 && !v.over {
		n, _ := v.stream.Write(v.out) // a Read tells of any failure
		v.out = v.out[n:]
	}
}

func (v *visit) work() {
	v.write()
	chunk := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(chunk)
	for !v.over && v.stream.Established() {
		n, err := v.stream.Read(chunk[:])
		v.in = append(v.in, chunk[:n]...)
		for !v.over && len(v.in) >= messageHead && len(v.in) >= int(binary.BigEndian.Uint32(v.in[1:])) {
			m := message{v.in[0], int(binary.BigEndian.Uint32(v.in[5:]))}
			v.in, v.heardAt = v.in[binary.BigEndian.Uint32(v.in[1:]):], v.router.now
			v.hear(m)
		}
		if err != nil {
			v.end()
		} else if n == 0 {
			return
		}
	}
}

func (v *visit) end() {
	if v.over {
		return
	}
	v.over, v.stream.Notify = true, nil
	v.stream.Abort()
	if v.ended != nil {
		v.ended()
	}
}
