package flow

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	mark "lanternwick.org/wick/internal/harness/long"
)

// crowd opens enough flows for the middle switch to put them to sleep.
func (c *chain) crowd() (near, far []*End) {
	for range 2 * crowdedFrom {
		a, b := c.open()
		near, far = append(near, a), append(far, b)
	}
	return near, far
}

func (c *chain) mustSleep(t *testing.T) {
	t.Helper()
	for range 3 {
		c.loop.Advance(c.loop.Now() + restTime)
		c.step(1)
	}
	if l := c.switches[1].links[back]; len(l.ports) >= crowdedFrom {
		t.Fatalf("%d of %d flows are awake", len(l.ports), l.count())
	}
}

func TestAFlowThatHasSleptGoesOnAsBefore(t *testing.T) {
	c := newChain()
	near, far := c.crowd()
	sent := []*transfer{{near: near[0], far: far[0], size: 100_000}, {near: far[1], far: near[1], size: 300_000}}
	for range 3 { // credit that was lost or made up in a sleep would stop or break them
		c.carry(500, sent...)
		for _, s := range sent {
			if s.got != s.size {
				t.Fatalf("%d of %d bytes came", s.got, s.size)
			}
			s.sent, s.got = 0, 0
		}
		c.loop.Advance(c.loop.Now() + restTime)
		c.crowd()
		if c.mustSleep(t); c.switches[1].links[back].ports[1] != nil {
			t.Fatal("the first flow is awake")
		}
	}
	var branch *End
	near[2].OnBranch = func(e *End) { branch = e }
	stem := far[2].Branch()
	stem.Write([]byte("hello"))
	near[3].Close()
	c.step(5)
	if buf := make([]byte, 9); branch == nil || !bytes.Equal(buf[:branch.Read(buf)], []byte("hello")) || !far[3].Closed() || far[4].Closed() {
		t.Error("a branch or a close went astray")
	}
	stem.Close()
	for _, e := range c.accepted {
		e.Close()
	}
	c.step(50)
	c.mustBeEmpty(t)
}

func TestSleepingFlowsBreakWithTheirLink(t *testing.T) {
	c := newChain()
	near, far := c.crowd()
	c.mustSleep(t)
	c.switches[1].Down(ahead)
	c.switches[1].Up(ahead, false)
	c.step(20)
	for i := range near {
		if !near[i].Closed() || !far[i].Closed() {
			t.Fatalf("flow %d is still open", i)
		}
	}
	c.mustBeEmpty(t)
}

func TestSleepingFlowsCountTowardsTheLimitAndTakeLittleRoom(t *testing.T) {
	mark.Test(t)
	before, s := liveHeap(), gate(t)
	if each := (liveHeap() - before) / maxPorts; each > 220 {
		t.Errorf("each takes %d bytes", each)
	}
	s.Open(claim.Address{}, Options{})
	if s.flows != maxPorts+1 {
		t.Errorf("%d flows are left, although they sleep", s.flows)
	}
	for i := range maxPorts / 4 {
		open := Frame{Kind: KindOpen, Label: Label(2 * (maxPorts + i))}
		_ = s.Receive(back, open.Append(nil))
	}
	for i := range maxPorts {
		credit := Frame{Kind: KindCredit, Label: Label(2 * i)}
		_ = s.Receive(back, credit.Append(nil))
	}
	if s.flows > maxPorts+1 {
		t.Errorf("%d flows are awake", s.flows)
	}
}

// Which flows sleep first decides when the switch next looks, and a simulation must repeat that.
func TestTheSameFlowsSleepFirstInEveryRun(t *testing.T) {
	asleepFirst := func() []Label {
		s, buf := newChain().switches[1], make([]byte, 1400)
		for i := range 2 * sleepAtOnce {
			open := Frame{Kind: KindOpen, Label: Label(2 * i), Address: claim.Address{byte(i)}}
			_ = s.Receive(back, open.Append(nil))
			s.Fill(ahead, buf)
		}
		s.Loop.Advance(2 * restTime)
		s.Loop.Run()
		first := slices.Sorted(maps.Keys(s.links[back].asleep))
		s.Loop.Advance(2*restTime + sleepGap)
		if s.Loop.Run(); len(first) != sleepAtOnce || len(s.links[back].ports) != 0 {
			t.Fatalf("%d flows fall asleep at first, and %d stay awake", len(first), len(s.links[back].ports))
		}
		return first
	}
	if !slices.Equal(asleepFirst(), asleepFirst()) {
		t.Error("two runs differ")
	}
}
