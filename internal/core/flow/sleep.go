package flow

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// A router between two large parts of the mesh carries 100,000 legs that are nearly always idle.
// As ports they would fill its memory, and each garbage collection would follow all their pointers.
// So idle flows that only pass through are put to sleep, in a third of the room and with
// no pointer, until a frame names them. See journal/starved-routers.md.

const (
	// crowdedFrom so many ports on a link, they are looked through after each restTime.
	crowdedFrom = 512
	// After a failure most of a link's flows may come to rest together. The router must go on meanwhile.
	sleepAtOnce = 2048
	sleepGap    = 50 * time.Millisecond
)

// dormitory holds the sleeping flows, which links know by their index.
type dormitory struct {
	beds []sleeper
	free []int32
	task sched.Task
	// A look that is under way has come to this link, and has yet to see these of its flows.
	atLink int
	unseen []Label
}

type sleeper struct {
	address  claim.Address
	homeward bool
	sides    [2]sleepingPort
}

// sleepingPort is what a port does not forget during a rest.
type sleepingPort struct {
	label                   Label
	lastSent                time.Duration
	credit, allowed, window int32
	brought                 int32
	friend                  uint8
	size                    Size
	width                   uint8
	sizeOwed, widthOwed     bool
}

// idle reports whether p would go on just the same after a sleep, so that it does not matter which flows have had one.
func (p *port) idle(now time.Duration) bool {
	open := p.link != nil && p.start == nil && !p.closed && !p.ignored
	rested := now-p.lastSent > restTime && windowFor(int64(p.passed)*int64(p.periodLen)/int64(restTime)) == minWindow
	return open && rested && p.queue.Len() == 0 && !p.signalled
}

// watchCrowd follows the growth of a link's ports.
func (s *Switch) watchCrowd(l *link) {
	if len(l.ports) >= crowdedFrom {
		s.Loop.By(&s.dormitory.task, s.Loop.Now()+restTime)
	}
}

// putIdleToSleep looks through the crowded links in turn, and their flows in the order of their labels.
// A map's order would decide which links stay crowded, and so when this runs next, and a simulation would not repeat.
func (s *Switch) putIdleToSleep() {
	d, now, slept := &s.dormitory, s.Loop.Now(), 0
	for ; d.atLink < len(s.links); d.atLink++ {
		l := s.links[d.atLink]
		if l == nil {
			continue
		}
		if d.unseen == nil && len(l.ports) >= crowdedFrom {
			d.unseen = slices.Sorted(maps.Keys(l.ports))
		}
		for ; len(d.unseen) > 0; d.unseen = d.unseen[1:] {
			if slept == sleepAtOnce {
				s.Loop.At(&d.task, now+sleepGap)
				return
			}
			if p := l.ports[d.unseen[0]]; p != nil && p.idle(now) && p.other.idle(now) {
				s.sleep(p.flow)
				slept++
			}
		}
		d.unseen = nil
	}
	d.atLink = 0
	for _, l := range s.links {
		if l == nil {
			continue
		}
		if s.watchCrowd(l); len(l.ports) < len(l.asleep)/4 {
			l.ports = maps.Collect(maps.All(l.ports)) // a map never shrinks
		}
	}
}

func (s *Switch) sleep(f *flow) {
	d := &s.dormitory
	if len(d.free) == 0 {
		d.beds, d.free = append(d.beds, sleeper{}), append(d.free, int32(len(d.beds)))
	}
	index := d.free[len(d.free)-1]
	d.free, d.beds[index] = d.free[:len(d.free)-1], sleeper{address: f.address, homeward: f.homeward}
	for i := range f.ports {
		p := &f.ports[i]
		d.beds[index].sides[i] = sleepingPort{
			p.label, p.lastSent, p.credit, p.allowed, p.window, p.brought, uint8(p.link.friend), p.size, p.width, p.sizeOwed, p.widthOwed,
		}
		delete(p.link.ports, p.label)
		p.link.asleep[p.label] = index
	}
}

// find returns the port that has a label on a link, or nil. It wakes a flow that sleeps.
func (s *Switch) find(l *link, label Label) *port {
	if p := l.ports[label]; p != nil {
		return p
	}
	if index, ok := l.asleep[label]; ok {
		s.rouse(index)
	}
	return l.ports[label]
}

func (s *Switch) rouse(index int32) {
	d := &s.dormitory
	back, _ := newFlow(d.beds[index].address)
	back.flow.homeward = d.beds[index].homeward
	for i, was := range d.beds[index].sides {
		p, l := &back.flow.ports[i], s.links[was.friend]
		p.link, p.label, p.lastSent, p.credit, p.allowed, p.window = l, was.label, was.lastSent, was.credit, was.allowed, was.window
		p.brought, p.size, p.width, p.sizeOwed, p.widthOwed = was.brought, was.size, was.width, was.sizeOwed, was.widthOwed
		delete(l.asleep, p.label)
		l.ports[p.label] = p
		s.watchCrowd(l)
	}
	d.free = append(d.free, index)
	if len(d.free) == len(d.beds) {
		d.beds, d.free = nil, nil
	}
}
