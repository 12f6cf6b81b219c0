package owner

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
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

// mostKeyLists bounds those that one test follows, since a guard or a herald could answer every ping with one.
const mostKeyLists = 8

// tester finds out whether a guard passes no sessions, when the poller has
// found a reason to ask. It pings one of the owner's blocks through another guard, so
// the one under test cannot tell the ping from a reader's.
//
// Every ping is a chance for a herald and a friend to compare notes. So the
// first always goes by the same herald, and only a second goes by all of them.
type tester struct {
	o           *Owner
	ping        *session.Stream
	tested, via *doorset.Member
	block       *block
	second      bool
	keyLists    int                // that this test has been sent
	failures    int                // in a row
	controls    []*channel.Channel // to the heralds, beside a second ping
	sent        time.Duration
	dueAt       time.Duration
	rtt         sched.Estimator
	task        sched.Task
}

// testWay is a ping's flow.
type testWay struct {
	end *flow.End
	via *doorset.Member
}

func (w testWay) End() *flow.End         { return w.end }
func (w testWay) LegTrip() time.Duration { return w.via.RoundTrip() }
func (testWay) Answered()                {}

// test begins to test a block's guard, unless a test is under way.
func (t *tester) test(b *block) {
	if t.ping == nil {
		t.block = b
		t.start()
	}
}

// stop ends the test under way. Something called for it, so both its legs are probed.
// A probe before the test would warn the guard.
func (t *tester) stop() {
	if t.ping != nil {
		t.ping.Abort()
		t.tested.Probe()
		t.via.Probe()
	}
	t.closeControls()
	t.ping, t.second, t.keyLists = nil, false, 0
}

func (t *tester) closeControls() {
	for _, c := range t.controls {
		c.End.Close()
	}
	t.controls = nil
}

// heraldsWork reports whether most heralds have answered their controls. One that has more hellos than it can take drops those with the pings.
func (t *tester) heraldsWork() bool {
	answers := 0
	for _, c := range t.controls {
		if _, answered := c.Next(); answered {
			answers++
		}
	}
	return 2*answers > len(t.controls)
}

func (t *tester) run() {
	now := t.o.loop.Now()
	switch {
	case t.ping == nil:
	case t.ping.Established():
		t.rtt.Observe(now - t.sent)
		t.failures = 0
		t.stop()
	case t.ping.GotKey() && t.keyLists < mostKeyLists:
		// The herald has picked a tether with another inner gate, so the guard has not had the ping.
		t.ping.Abort()
		t.keyLists++
		t.start()
	case now < t.dueAt:
		t.o.loop.At(&t.task, t.dueAt)
	case t.tested.FullSince(t.sent), t.o.Sessions.SwampedSince(t.sent):
		t.stop()
	case !t.second:
		t.ping.Abort()
		t.via.Probe()
		t.second = true
		t.start()
	default:
		t.judge()
	}
}

// judge ends a test whose second ping is overdue, once it is clear that the mesh is not just slow.
func (t *tester) judge() {
	damning, next := t.via.Vouches(t.tested.ExcusedUntil(t.sent))
	until := t.sent + leg.MaxSilence
	if due := min(t.tested.ComparableAt(t.via.Via, t.sent), until); damning && t.o.loop.Now() < due {
		damning, next = false, due
	}
	switch {
	case damning:
		t.failed()
	case t.via.Up() && t.o.loop.Now() < until:
		t.o.loop.At(&t.task, min(next, until))
		return
	}
	t.stop()
}

// failed blames the guard, unless the pings may not have got that far. If the last test failed too, the named heralds may be at fault,
// so the fallback heralds serve for a while. Nothing that a visitor says brings them in.
func (t *tester) failed() {
	if t.heraldsWork() {
		t.tested.Fault()
	}
	t.failures++
	if t.failures > 1 {
		t.block.fallBackUntil = t.o.loop.Now() + fallBackFor
		t.o.loop.Wake(&t.block.task)
	}
}

func (t *tester) start() {
	o, b := t.o, t.block
	usable := o.DoorSets.Guards.Usable()
	if b.stopped || !b.testable() || len(usable) == 0 || t.second && usable[0] != t.tested {
		t.stop()
		return
	}
	via, heralds := usable[min(1, len(usable)-1)], b.servingHeralds()
	if !t.second {
		heralds = b.testHeralds()[:1]
	} else if i := slices.IndexFunc(o.DoorSets.Guards.Members(), func(m *doorset.Member) bool { return m != usable[0] && m != via && m.Sound() }); i >= 0 {
		via = o.DoorSets.Guards.Members()[i] // or a standby could promote itself
	}

	link := claim.Link{Block: b.holder.Block, Secret: b.Secret, Pass: b.holder.Probe}
	t.tested, t.via, t.sent = usable[0], via, o.loop.Now()
	if t.second {
		via.Probe()
		t.closeControls()
		for _, herald := range heralds {
			if c := via.Control(herald, flow.Vary, leg.AskReply, nil); c != nil {
				t.controls = append(t.controls, c)
			}
		}
	}
	t.ping = o.Sessions.Probe(link, func(current *claim.Claim, hello []byte) session.Way {
		if !via.Up() {
			return nil
		}
		call := &leg.Call{Wish: leg.Wish{Name: leg.OpenName(current), Pick: byte(t.keyLists / 2)}}
		if t.second { // or a dropper beside the standby could convict the guard
			call.Plan = leg.Plan{More: byte(len(heralds) - 1), Detours: 4, Listed: true, Path: flow.Vary}
		}
		copy(call.Heralds[:], heralds)
		if !link.Bare() {
			gates := b.inner.signers(leg.GateKey, current)
			if t.keyLists > 0 {
				gates = append(gates, o.InnerGates(link, leg.GateKey, current)...)
			}
			hello = call.SignInner(hello, gates[:min(len(gates), leg.MaxInner)]...)
			call.Proof = leg.SignHello(link.Secret.Signer(leg.GateKey, current), hello)
		}
		return testWay{via.Call(call, hello), via}
	})
	t.ping.Notify = func() { o.loop.Wake(&t.task) }
	t.dueAt = t.sent + t.rtt.Timeout(max(leastTest, legsInATest*via.RoundTrip()), 2*leastTest)
	o.loop.At(&t.task, t.dueAt)
}
