package tunnel

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// loop is an Endpoint on a perfect link that allocates nothing.
type loop struct {
	*Endpoint
	datagrams [512][MaxDatagram]byte
	sizes     []int
	backlog   int
	received  int
}

func (l *loop) Buffer() []byte                        { return l.datagrams[len(l.sizes)][:] }
func (l *loop) Send(_ netip.AddrPort, d []byte)       { l.sizes = append(l.sizes, len(d)) }
func (*loop) Up(time.Duration, PeerID, bool)          {}
func (*loop) Down(time.Duration, PeerID)              {}
func (l *loop) Deliver(time.Duration, PeerID, []byte) { l.received++ }
func (l *loop) Fill(_ time.Duration, _ PeerID, buf []byte) int {
	if l.backlog == 0 {
		return 0
	}
	l.backlog--
	return copy(buf, pattern)
}

var loopAddress = netip.MustParseAddrPort("192.0.2.1:1")

func (l *loop) passTo(now time.Duration, other *loop) {
	l.Flush(now)
	l.Deadline()
	for i, size := range l.sizes {
		other.Receive(now, loopAddress, l.datagrams[i][:size])
	}
	l.sizes = l.sizes[:0]
}

// newLoops returns a function that sends a batch of full packets from a to b.
func newLoops() (a, b *loop, send func(batch int)) {
	a, b = &loop{}, &loop{}
	for i, l := range []*loop{a, b} {
		seed := [32]byte{1: byte(i)}
		l.Endpoint = New(Config{Key: NewPrivateKey(seed), Rand: rand.NewChaCha8(seed), UplinkKbit: 10e6}, l, l)
	}
	a.SetPeer(0, 0, b.config.Key.Public(), []netip.AddrPort{loopAddress})
	b.SetPeer(0, 0, a.config.Key.Public(), nil)
	var now time.Duration
	send = func(batch int) {
		now += 100 * time.Microsecond
		a.backlog += batch
		a.Wake(0)
		a.passTo(now, b)
		b.passTo(now, a)
	}
	for range 3000 {
		send(0)
	}
	return a, b, send
}

func TestSteadyStateAllocatesNothing(t *testing.T) {
	if raceDetector {
		t.Skip("under the race detector, sync.Pool drops items at random")
	}
	_, b, send := newLoops()
	if allocations := testing.AllocsPerRun(1, func() {
		for i := range 10000 {
			send(i % 8)
		}
	}); allocations > 0 || b.received != 70000 {
		t.Errorf("%v allocations for %d payloads", allocations, b.received)
	}
}

// BenchmarkTransit costs what a transit router's tunnels do for one full
// packet: sealing it, opening it and acknowledging it.
func BenchmarkTransit(b *testing.B) {
	for _, c := range []struct {
		name  string
		batch int
	}{{"single", 1}, {"batched", 40}} {
		b.Run(c.name, func(b *testing.B) {
			_, to, send := newLoops()
			b.SetBytes(maxPayload)
			b.ReportAllocs()
			b.ResetTimer()
			for to.received < b.N {
				send(c.batch)
			}
		})
	}
}

func BenchmarkHandshake(b *testing.B) {
	for b.Loop() {
		connect(b, 1, homeLine, 10)
	}
}

func BenchmarkRejectStranger(b *testing.B) {
	r := newNetwork(b, 1).addRouter(homeLine, 10)
	for id := range PeerID(8) {
		r.SetPeer(0, id, NewPrivateKey([32]byte{1: byte(id)}).Public(), nil)
	}
	forged := make([]byte, helloOverhead+noiseMessageSize)
	forged[0] = typeHello
	for b.Loop() {
		r.Receive(0, loopAddress, forged)
	}
}

func BenchmarkIdleMemory(b *testing.B) {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pool
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	var kept []*peer
	before := heap()
	for b.Loop() {
		n, x, y := connect(b, 1, homeLine, 10)
		n.transfer(x, y, 200<<10, time.Second)
		n.run(2 * shrinkAfter)
		for _, r := range n.routers {
			r.byID[0].endpoint, r.byID[0].congestion = nil, rate.Controller{} // or they would keep the whole test network
			kept = append(kept, r.byID[0])
		}
	}
	b.ReportMetric((heap()-before)/float64(len(kept)), "B/friend")
	runtime.KeepAlive(kept)
}
