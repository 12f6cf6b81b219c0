package node_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/virtual"
)

// returns is the audit's plan "return" in virtual time. Islands of three hang from a mainland, each by a bridge that is
// away for a while. One of those lies behind a round trip of 1.2 s with 5% loss.
type returns struct {
	*nodemesh.Mesh
	links    []claim.Link
	backAt   time.Duration
	requests []*errand
}

// errand is one request, and the time of its answer's first byte.
type errand struct {
	reader, site, sends, wants int
	began, answered            time.Duration
	err                        error
}

const mainland = 8

type bridge struct {
	how   string
	delay time.Duration
	loss  float64
	holds bool // it is the old holder, and not the reader
}

var bridges = []bridge{
	{"off", 75 * time.Millisecond, 0, false}, {"asleep", 75 * time.Millisecond, 0, false}, {"unplugged", 75 * time.Millisecond, 0, false},
	{"off", 600 * time.Millisecond, 0.05, false}, {"unplugged", 300 * time.Millisecond, 0, false},
	{"off", 75 * time.Millisecond, 0, true}, {"asleep", 75 * time.Millisecond, 0, true}, {"unplugged", 75 * time.Millisecond, 0, true},
}

func playReturns(t *testing.T, seed uint64) *returns {
	p := &returns{Mesh: nodemesh.New(t, mainland+3*len(bridges), seed)}
	p.Delay, p.Loss, p.Lines = 2*time.Millisecond, map[[2]int]float64{}, map[[2]int]*nodemesh.Line{}
	for _, r := range p.Routers {
		r.Friends, r.ByteTime = nil, 8*time.Nanosecond
		r.Adjust = func(c *node.Config) { c.UplinkKbit, c.Accept = 0, answerErrand }
	}
	for i, r := range p.Routers[:mainland] {
		if join(r, p.Routers[(i+1)%mainland]); i < mainland/2 {
			join(r, p.Routers[i+mainland/2])
		}
	}
	for heir, b := range bridges {
		island := p.Routers[mainland+3*heir:]
		join(island[0], p.Routers[heir], island[1])
		join(island[1], island[2])
		for _, way := range [][2]int{{heir, island[0].Number}, {island[0].Number, heir}} {
			p.Loss[way], p.Lines[way] = b.loss, &nodemesh.Line{Delay: b.delay, Room: 1024}
		}
	}
	for _, r := range p.Routers {
		r.Start()
	}
	for _, r := range p.Routers {
		p.links = append(p.links, p.hold(r, r.Number, 1))
	}
	p.Must("all sites are up", time.Minute, func() bool {
		return !slices.ContainsFunc(p.Routers, func(r *nodemesh.Router) bool {
			status := r.Node.Block(p.links[r.Number].Block)
			return !status.Saved || !status.Reachable || r.Node.Directory().Len() < len(p.Routers)
		})
	})
	p.Run(2 * time.Second)

	const leave, rekey, back, length = 800 * time.Millisecond, 4800 * time.Millisecond, 24 * time.Second, 40 * time.Second
	zero := p.Loop.Now()
	p.backAt = zero + back
	var moved []int
	for heir, b := range bridges {
		r := p.Routers[mainland+3*heir]
		reader, seized := r.Number, r.Number+1
		if b.holds {
			reader, seized = seized, reader
		}
		moved = append(moved, seized)
		virtual.At(&p.Loop, zero+leave, func() { p.absent(r, b.how, true) })
		virtual.At(&p.Loop, zero+rekey, func() { p.hold(p.Routers[heir], seized, 2) })
		virtual.At(&p.Loop, p.backAt, func() {
			if p.absent(r, b.how, false); b.how == "off" {
				for _, site := range moved {
					p.ask(r.Number, site, 0, 50<<10)
				}
			}
		})
		for i := range 120 {
			virtual.At(&p.Loop, p.backAt+time.Duration(i-10)*40*time.Millisecond, func() { p.ask(reader, seized, i%2*100, 100) })
		}
	}
	for at := zero; at < zero+length; at += time.Duration(p.Rand.ExpFloat64() / (0.3 * 1.41 * float64(len(p.Routers))) * float64(time.Second)) {
		reader, site, sends, wants := p.Rand.IntN(len(p.Routers)), p.Rand.IntN(len(p.Routers)), 0, 50<<10
		if p.Rand.Float64() < 0.3 {
			site = moved[p.Rand.IntN(len(moved))]
		}
		switch kind := p.Rand.IntN(141); {
		case kind < 2:
			wants = 1<<20 + p.Rand.IntN(5<<20)
		case kind < 41:
			sends, wants = 1+p.Rand.IntN(200<<10), 100
		}
		virtual.At(&p.Loop, at, func() { p.ask(reader, site, sends, wants) })
	}
	for at := zero; at < zero+length; at += time.Duration(p.Rand.ExpFloat64() * float64(time.Second)) {
		r, site := p.Routers[p.Rand.IntN(len(p.Routers))], 100+int(at/time.Millisecond)
		virtual.At(&p.Loop, at, func() {
			if r.Node != nil && !r.Paused {
				p.hold(r, site, 1)
			}
		})
	}
	p.Run(length)
	p.Until(time.Minute, func() bool { return !slices.ContainsFunc(p.requests, func(e *errand) bool { return e.err == nil }) })
	return p
}

// hold has a router serve a site, of which two in three are unlisted.
func (p *returns) hold(r *nodemesh.Router, site int, version uint64) claim.Link {
	h := p.Holding(claim.BlockKey{1, byte(site), byte(site >> 8)}, version, 2)
	link := claim.Link{Block: h.Claim.Address(nodemesh.Network)}
	if site%3 != 1 {
		h, link = linked(h, []byte{1}), numberedLink(link.Block, 1)
	}
	r.Held = append(r.Held, h)
	r.Node.Hold(p.Loop.Now(), h)
	r.Flush()
	return link
}

func (p *returns) absent(r *nodemesh.Router, how string, away bool) {
	switch {
	case how == "unplugged":
		for _, f := range r.Friends {
			p.Cut[[2]int{r.Number, f}], p.Cut[[2]int{f, r.Number}] = away, away
		}
	case how == "asleep" && away:
		r.Paused = true
	case how == "asleep":
		r.Resume()
	case away:
		r.Kill()
	default:
		r.Start()
	}
}

// ask sends so many bytes after a head, and wants so many back. Only a head alone is safe to repeat.
func (p *returns) ask(reader, site, sends, wants int) {
	r := p.Routers[reader]
	if r.Node == nil || r.Paused {
		return
	}
	e := &errand{reader: reader, site: site, sends: sends, wants: wants, began: p.Loop.Now()}
	out, opening := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(sends)), uint32(wants)), session.Opening{}
	if sends == 0 {
		opening.Early = len(out)
	}
	s, buf := r.Node.Open(e.began, p.links[site], nodemesh.Web, out, opening), make([]byte, 32<<10)
	out = append(out, make([]byte, sends)...)[opening.Early:]
	s.Notify = func() {
		n, _ := s.Write(out)
		out = out[n:]
		for n = 1; n > 0 && e.err == nil; {
			if n, e.err = s.Read(buf); n > 0 {
				e.answered = cmp.Or(e.answered, p.Loop.Now())
			}
		}
		if e.err != nil {
			s.Notify = nil
			s.Close()
		}
	}
	r.Flush()
	// The earliest may end with their routers, and an old holder's visits to itself end with its claim.
	if e.began > p.backAt-23*time.Second && reader != site {
		p.requests = append(p.requests, e)
	}
}

func answerErrand(s *session.Stream) {
	var request []byte
	left, buf := -1, make([]byte, 32<<10)
	s.Notify = func() {
		for n := 1; n > 0; {
			n, _ = s.Read(buf)
			request = append(request, buf[:n]...)
		}
		if left < 0 && len(request) >= 8 && len(request)-8 == int(binary.BigEndian.Uint32(request)) {
			left = int(binary.BigEndian.Uint32(request[4:]))
		}
		for n := 1; n > 0 && left > 0; left -= n {
			n, _ = s.Write(buf[:min(left, len(buf))])
		}
		if left == 0 {
			s.Notify = nil
			s.Close()
		}
	}
}

// wait is the time to the first byte, from the return or from the request if that came later.
func (p *returns) wait(e *errand) time.Duration {
	return cmp.Or(e.answered, p.Loop.Now()) - max(e.began, p.backAt)
}

var returnSeeds = flag.Uint64("returns", 3, "how many seeds of the plan \"return\" to play")

// The protocol's round trips take 13 s. See journal/long-lossy-lines.md.
func TestRequestsAreSoonAnsweredAfterAReturnBehindALongLossyLine(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	var slowest []time.Duration
	for seed := range *returnSeeds {
		p := playReturns(t, seed)
		e := slices.MaxFunc(p.requests, func(a, b *errand) int { return cmp.Compare(p.wait(a), p.wait(b)) })
		if slowest = append(slowest, p.wait(e)); p.wait(e) > promised {
			t.Errorf("seed %d: router %d waited %v for site %d", seed, e.reader, p.wait(e), e.site)
		}
	}
	if slices.Sort(slowest); slowest[len(slowest)/2] > 20*time.Second {
		t.Error("the median run is too slow")
	}
	t.Logf("the slowest request of each run: %v", slowest)
}

// Their hellos have failed for so long that the next would go by roundabout ways, or to heralds that the site does not use, and seldom.
func TestReadersWhoWereCutOffAreSoonAnswered(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		m, island := withOutsiders(t, 16, 3, seed)
		for _, r := range island {
			r.Adjust = nil
		}
		join(island[0], m.Routers[0], island[1])
		join(island[1], island[2])
		owner := m.Start().Routers[8]
		block := owner.Claim(2)
		m.Split(16, true)
		m.Run(2 * time.Second)
		var pages []*nodemesh.Fetch
		for _, r := range island {
			pages = append(pages, r.Fetch(block, 1))
			m.Run(time.Second)
		}
		m.Run(20 * time.Second)
		m.Split(16, false)
		healed := m.Loop.Now()
		for _, page := range pages {
			page.From(owner, promised)
		}
		if took := m.Loop.Now() - healed; took > 2*time.Second {
			t.Errorf("seed %d: the last page came after %v", seed, took)
		}
	}
}
