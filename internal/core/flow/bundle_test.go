package flow

import (
	"testing"
	"time"
)

func (c *chain) bundled() (b *Bundle, near, far *End) {
	near, far = c.switches[0].Pipe()
	b = NewBundle(&c.loop)
	b.Ask = func() {}
	b.Add(near, 1)
	return b, near, far
}

func TestReportsSettleAFlowThatHasCarriedGigabytes(t *testing.T) {
	for _, before := range []int64{0, 1 << 30, 1<<31 - 1500, 1<<32 - 1500, 1<<32 - 500, 5 << 32} {
		b, near, far := newChain().bundled()
		near.bundled.written, far.arrivals = before, before
		near.Write(make([]byte, 1000))
		first := Report{1, far.Arrived()}
		near.Write(make([]byte, 3000))
		if b.Hear([]Report{first}, 0); b.window.Flying != 3000 {
			t.Errorf("after %d bytes, the first report leaves %d on their way", before, b.window.Flying)
		}
		if b.Hear([]Report{{1, far.Arrived()}}, 0); b.window.Flying != 0 {
			t.Errorf("after %d bytes, the last report leaves %d on their way", before, b.window.Flying)
		}
	}
}

func TestUnreportedBytesLeaveTheWindowThoughTheirFlowWritesOn(t *testing.T) {
	c := newChain()
	b, near, _ := c.bundled()
	near.Write(make([]byte, firstBundleWindow))
	for b.Full() {
		near.Write(make([]byte, 40))
		if c.loop.Advance(c.loop.Now() + time.Second); c.loop.Now() > reportsLostAfter {
			t.Fatal("the window is still full")
		}
	}
	if c.loop.Now() < reportsLostAfter {
		t.Errorf("they left after %v", c.loop.Now())
	}
}
