package tunnel

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAThriftyTunnelIsCheapAndNoticesFailureWhenUsed(t *testing.T) {
	long.Test(t)
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		most := 40 // bytes a second, or 0.1 GB a month
		if seed&4 != 0 {
			n.drop, most = func(d datagram) bool { return !d.carrier.Stream() }, 100
		}
		n.expect("up", 5*time.Second, bothUp(a, b))
		a.line.loss, b.line.loss = 0.02, 0.02
		thrifty := []*router{a, b}[seed&1]
		thrifty.SetThrifty(true)
		n.run(10 * time.Second)
		before := a.line.bytes + b.line.bytes
		n.run(20 * time.Minute)
		if rate := (a.line.bytes + b.line.bytes - before) / 1200; rate > most || a.friends[0].downs+b.friends[0].downs != 0 {
			t.Fatalf("%d B/s, and %d times down", rate, a.friends[0].downs)
		}
		n.transfer(a, b, 50<<10, 200*ms)

		n.run(time.Duration(seed) * time.Second)
		a.line.cut, b.line.cut = true, true
		a.send(100)
		n.expect("down at the sender", time.Second, func() bool { return !a.friends[0].up })
		n.expect("down at the idle side", thriftyRest+time.Second, bothDown(a, b))
		a.line.cut, b.line.cut = false, false
		n.expect("up", DialledWithin, bothUp(a, b))

		n.run(stallMemory)
		thrifty.SetThrifty(false)
		n.run(3 * time.Second)
		a.line.cut, b.line.cut = true, true
		n.expect("down", time.Second, bothDown(a, b))
	})
}
