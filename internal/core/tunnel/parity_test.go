package tunnel

import (
	"encoding/binary"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/erasure"
	"lanternwick.org/wick/internal/harness/long"
)

func TestLossesSeldomHoldUpPagesOnALongLine(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		const pages, size = 40, 50 << 10
		l := line{mbit: 20, delay: 600 * ms, loss: 0.05}
		n, a, b := connect(t, seed, l, l.mbit)
		held := 0
		for range pages {
			if n.transfer(a, b, size, time.Minute) > 2*l.delay {
				held++
			}
			n.run(2 * time.Second)
		}
		if held > pages/4 {
			t.Errorf("%d of %d pages waited for a lost packet", held, pages)
		}
	})
}

func TestParitiesTakeNothingFromAFullLine(t *testing.T) {
	t.Parallel()
	l := line{mbit: 4, delay: 250 * ms, loss: 0.03}
	n, a, b := connect(t, 1, l, l.mbit)
	saturate(n, a, b, 20*time.Second)
	if used := saturate(n, a, b, 20*time.Second) / (1 - l.loss); used < 0.9 {
		t.Errorf("used %.2f", used)
	}
}

func TestSoundAndThriftyLinesGetNoParities(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 0.05} {
		const pages, size = 10, 50 << 10
		n, a, b := connect(t, 1, line{mbit: 20, delay: 600 * ms, loss: loss}, 20)
		b.SetThrifty(loss > 0)
		n.run(10 * time.Second)
		before := a.info().SentBytes
		for range pages {
			n.transfer(a, b, size, time.Minute)
		}
		if sent := a.info().SentBytes - before; sent > pages*size*5/4 {
			t.Errorf("with a loss of %g, %d bytes took %d", loss, pages*size, sent)
		}
	}
}

// longestOnTheWay sends a download, and returns the longest time that any of its payloads was on its way.
func longestOnTheWay(n *network, a, b *router, size int) (longest time.Duration) {
	var sentAt []time.Duration
	from, to := &a.friends[0], &b.friends[0]
	first := from.sent
	for a.send(size); from.backlog > 0 || to.delivered < from.sent; n.run(20 * ms) {
		for len(sentAt) < int(from.sent-first) {
			sentAt = append(sentAt, n.now)
		}
		if to.delivered < from.sent {
			longest = max(longest, n.now-sentAt[to.delivered-first])
		}
	}
	return longest
}

func TestADownloadSeldomHoldsUpALongLine(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const seeds, size = 12, 5 << 20
	l, held, heldTwice := line{mbit: 20, delay: 600 * ms, loss: 0.05}, 0, 0
	for seed := range uint64(seeds) {
		n, a, b := connect(t, seed, l, l.mbit)
		saturate(n, a, b, 5*time.Second)
		n.run(10 * time.Second)
		if longest := longestOnTheWay(n, a, b, size); longest > 4*l.delay {
			heldTwice++
		} else if longest > 2*l.delay {
			held++
		}
	}
	if t.Log(held, heldTwice); heldTwice > seeds/6 || held+heldTwice > seeds*3/4 {
		t.Errorf("of %d downloads, %d waited for one repair and %d for more", seeds, held, heldTwice)
	}
}

// A policer lets the first 40 ms of each flight through at any rate, and drops the rest with no queue to show for it.
func TestALongLineBehindAPolicerIsNotFlooded(t *testing.T) {
	long.Test(t)
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		l := line{mbit: 20, delay: 600 * ms, loss: 0.05, bucket: 600 * ms, queue: ms}
		n, a, b := connect(t, seed, l, 160)
		var longest time.Duration
		for range 6 {
			longest = max(longest, longestOnTheWay(n, a, b, 5<<20))
			n.run(time.Second)
		}
		if t.Log(a.line.overflows, a.line.packets, longest); a.line.overflows > a.line.packets/5 {
			t.Errorf("%d of %d packets overflowed, and a payload waited for %v", a.line.overflows, a.line.packets, longest)
		}
	})
}

func TestALongLineIsFilledHoweverWideItIs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	l := line{mbit: 100, delay: 300 * ms}
	n, a, b := connect(t, 1, l, l.mbit)
	saturate(n, a, b, 4*time.Second)
	if used := saturate(n, a, b, 5*time.Second); used < 0.9 {
		t.Errorf("used %.2f", used)
	}
}

// The routers check every payload's bytes and order.
func TestRestoredPayloadsAreRightThroughEveryFault(t *testing.T) {
	long.Test(t)
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 10, delay: 250 * ms, jitter: 20 * ms, loss: 0.08, reorder: 0.05, duplicate: 0.02}, 10)
		for range 30 {
			for _, r := range []*router{a, b} {
				r.friends[0].payloadSize = func(room int) int { return []int{room, 6 + n.rand.IntN(room-5)}[n.rand.IntN(2)] }
				r.line.cut, r.line.mtu = n.rand.IntN(12) == 0, []int{1500, 1500, 1280, 600}[n.rand.IntN(4)]
				r.send(n.rand.IntN(200_000))
			}
			n.run(time.Duration(n.rand.IntN(2000)) * ms)
		}
		a.line.cut, b.line.cut = false, false
		n.drain(a, b, 2*time.Minute)
		n.drain(b, a, 2*time.Minute)
	})
}

func TestAnIdleTunnelKeepsNoSymbols(t *testing.T) {
	t.Parallel()
	n, a, b := connect(t, 1, line{mbit: 20, delay: 600 * ms, loss: 0.05}, 20)
	n.transfer(a, b, 50<<10, time.Minute)
	kept := func() (sender, receiver bool) {
		return a.byID[0].protection.slots != nil, b.byID[0].restoration.slots != nil
	}
	if sender, receiver := kept(); !sender || !receiver {
		t.Fatal("the page had no parities")
	}
	n.run(shrinkAfter + 5*time.Second)
	if sender, receiver := kept(); sender || receiver {
		t.Errorf("the sender does: %v; the receiver: %v", sender, receiver)
	}
}

// Each forged parity is for the packets just before it, whose payloads are whatever the fuzzer says.
func FuzzFriendsParities(f *testing.F) {
	f.Add(byte(2), byte(2), byte(0), []byte{0, 1, 0, 0, 0, 0, 'x'}, []byte{0, 9, 0, 0, 0, 1, 'y'})
	f.Add(byte(9), byte(128), byte(23), []byte{255, 255, 255, 255, 255, 255, 'x'}, []byte{1})
	f.Fuzz(func(t *testing.T, back, count, index byte, first, second []byte) {
		n, a, b := connect(t, 1, line{mbit: 10, delay: 250 * ms}, 10)
		a.handler = ignoring{a}
		b.line.cut = true
		b.forge([]byte{0})
		b.line.cut = false
		b.forge(append([]byte{byte(flagData)}, second...))
		head := binary.BigEndian.AppendUint32([]byte{byte(flagData | flagPart)}, uint32(b.byID[0].sent.end)-uint32(back))
		for i, bytes := range [][]byte{first, second, first} {
			b.forge(append(append(head, parityBit>>8, count, index+byte(i/2)), bytes...))
		}
		n.run(time.Second)
		if p := a.byID[0]; p.incoming.len() > sequenceWindow || len(p.restoration.parities) > erasure.MaxParities {
			t.Errorf("%+v", a.info())
		}
	})
}
