package owner

import (
	"bytes"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

// A ping is given leastTest at least, and as long as legsInATest round trips of the leg that it leaves by.
const (
	leastTest   = 2 * time.Second
	legsInATest = 12
)

// tester finds out a guard that passes no sessions, which nothing else would
// show an owner. It pings one of the owner's blocks through another guard, so
// the one under test cannot tell the ping from a reader's.
//
// Every ping is a chance for a herald and a friend to compare notes. So the
// first always goes by the same herald, and only a second goes by all of them.
type tester struct {
	o           *Owner
	ping        *session.Stream
	tested, via *leg.Member
	block       *block
	second      bool
	failures    int // in a row
	sent        time.Duration
	dueAt       time.Duration
	rtt         sched.Estimator
	task        sched.Task
}

// testWay is a ping's flow.
type testWay struct {
	end *flow.End
	via *leg.Member
}

func (w testWay) End() *flow.End         { return w.end }
func (w testWay) LegTrip() time.Duration { return w.via.RoundTrip() }
func (testWay) Answered()                {}

// plan makes sure that a test is due.
func (t *tester) plan() {
	if t.dueAt == 0 {
		t.postpone()
	}
}

// postpone gives up the test under way. New tethers need time to reach their heralds.
func (t *tester) postpone() {
	o := t.o
	if t.ping != nil {
		t.ping.Abort()
	}
	t.ping, t.second, t.dueAt = nil, false, 0
	if o.SelfTest > 0 && len(o.order) > 0 {
		t.dueAt = o.loop.Now() + sched.Between(o.rand, o.SelfTest*2/3, o.SelfTest*4/3)
		o.loop.At(&t.task, t.dueAt)
	}
}

func (t *tester) run() {
	now := t.o.loop.Now()
	switch {
	case t.dueAt == 0:
	case t.ping != nil && t.ping.Established():
		t.rtt.Observe(now - t.sent)
		t.failures = 0
		t.postpone()
	case now < t.dueAt:
		t.o.loop.At(&t.task, t.dueAt)
	case t.ping == nil:
		t.start()
	case !t.second:
		t.ping.Abort()
		t.second = true
		t.start()
	default:
		t.judge()
	}
}

// judge ends a test whose second ping is overdue, once it is clear that the mesh is not just slow.
func (t *tester) judge() {
	damning, next := t.via.Vouches(t.sent)
	switch until := t.sent + leg.Patience; {
	case damning:
		t.failed()
	case t.via.Up() && t.o.loop.Now() < until:
		t.o.loop.At(&t.task, min(next, until))
		return
	}
	t.postpone()
}

// failed blames the guard. If the last test failed too, the named heralds may be at fault,
// so the fallback heralds serve for a while. Nothing that a visitor says brings them in.
func (t *tester) failed() {
	t.tested.Fault()
	if t.failures++; t.failures > 1 {
		t.block.fallBackUntil = t.o.loop.Now() + fallBackFor
		t.o.loop.Wake(&t.block.task)
	}
}

func (t *tester) start() {
	o := t.o
	usable := o.Teams.Guards.Usable()
	i := slices.IndexFunc(o.order, func(b *block) bool { return b.Legs == 2 && b.spread && b.reachable() })
	if i < 0 || len(usable) == 0 || t.second && usable[0] != t.tested {
		t.postpone()
		return
	}
	b := o.order[i]
	heralds := slices.DeleteFunc(slices.Clone(b.heralds), b.lost)
	if len(heralds) == 0 {
		t.postpone()
		return
	}
	via := usable[min(1, len(usable)-1)]
	if !t.second {
		// By a secret order, or a stranger could mint the door that comes first.
		heralds = []claim.Address{slices.MinFunc(heralds, func(a, b claim.Address) int {
			x, y := claim.Derive(o.Secret, "wick test herald 1", a[:]), claim.Derive(o.Secret, "wick test herald 1", b[:])
			return bytes.Compare(x[:], y[:])
		})}
	} else if i := slices.IndexFunc(o.Teams.Guards.Members(), func(m *leg.Member) bool { return m != usable[0] && m != via && m.Sound() }); i >= 0 {
		via = o.Teams.Guards.Members()[i] // or a standby could promote itself
	}

	link := claim.Link{Block: b.holder.Block, Secret: b.Secret, Pass: b.holder.Probe}
	t.block, t.tested, t.via, t.sent = b, usable[0], via, o.loop.Now()
	if t.second {
		via.Probe()
	}
	t.ping = o.Sessions.Probe(link, func(current *claim.Claim, hello []byte) session.Way {
		if !via.Up() {
			return nil
		}
		call := &leg.Call{Wish: leg.Wish{Name: leg.OpenName(current)}}
		call.More = byte(len(heralds) - 1)
		copy(call.Heralds[:], heralds)
		if !link.Bare() {
			call.Proof = leg.SignHello(link.Secret.Signer(leg.GateKey, current), hello)
		}
		return testWay{via.Call(call, hello), via}
	})
	t.ping.Notify = func() { o.loop.Wake(&t.task) }
	t.dueAt = t.sent + t.rtt.Timeout(max(leastTest, legsInATest*via.RoundTrip()), 2*leastTest)
	o.loop.At(&t.task, t.dueAt)
}
