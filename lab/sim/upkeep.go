package sim

import (
	"context"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Upkeep is what a mesh did while nobody fetched anything.
type Upkeep struct {
	// The bytes that each router sent: on its links, and among those for routing and for the directory.
	All, Routing, Directory []int64
	Beacons                 int // that owners signed
}

// Idle warms up a new Sim, and plays the workload's events without its fetches.
func (s *Sim) Idle(ctx context.Context) (u Upkeep, err error) {
	s.RunUntil(s.Warmup)
	s.Schedule(s.Workload.Steps())
	var before []traffic
	for _, r := range s.routers {
		before = append(before, r.sent())
	}
	u.Beacons = -s.sequences()
	for end := s.Time(s.Workload.Duration); s.Now() < end && ctx.Err() == nil; {
		s.RunUntil(min(end, s.Now()+time.Second))
	}
	u.Beacons += s.sequences()
	for i, r := range s.routers {
		sent := r.sent()
		u.All = append(u.All, sent.bytes-before[i].bytes)
		u.Routing = append(u.Routing, sent.routingBytes-before[i].routingBytes)
		u.Directory = append(u.Directory, sent.directoryBytes-before[i].directoryBytes)
	}
	return u, ctx.Err()
}

// sequences adds up the numbers of the beacons that the blocks' first holders have stored.
func (s *Sim) sequences() (sum int) {
	for _, b := range s.held() {
		if stored := s.routers[b.holders[0]].disk.store.Peek(b.address); stored != nil {
			sum += int(uint16(stored.Beacon.Sequence())) // without its flag
		}
	}
	return sum
}

// watchReturns has each router that returns with a disk that is behind fetch a page, and records what catching up cost it.
func (p *player) watchReturns() {
	history := workload.NewHistory(p.Workload)
	for _, e := range p.Workload.Events {
		f, ok := history.FirstPage(e, func(block int) bool { return p.blocks[block] != nil })
		if !ok {
			continue
		}
		r, wait := p.routers[e.Router], record.Never
		p.At(p.Time(f.At+1), func() {
			f.At++ // once it has started
			p.Fetch(f, (p.Workload.Duration - f.At).Duration(), func(got record.Fetch) { wait = got.Wait })
		})
		var look func()
		look = func() {
			if now := p.millis(p.Now()); now < p.Workload.Duration && (wait == record.Never || now < f.At+wait+record.ReturnTail) {
				p.At(p.Time(min(now+1000, p.Workload.Duration)), look)
			} else if r.node != nil {
				stats := r.node.Directory().Stats()
				in, out := r.linkBytes()
				p.journal.Add(record.Return{
					At: e.At, Router: e.Router, Disk: e.Disk, FirstPage: wait,
					In: in, Out: out, DirectoryIn: int64(stats.ReceivedBytes), DirectoryOut: int64(stats.SentBytes),
				})
			}
		}
		p.At(p.Time((f.At/1000+1)*1000), look)
	}
}

// linkBytes returns what the running process has received from its friends, and sent them.
func (r *Router) linkBytes() (in, out int64) {
	for i := range r.ports {
		info := r.node.Link(r.ports[i].id)
		in, out = in+int64(info.ReceivedBytes), out+int64(info.SentBytes)
	}
	return in, out
}
