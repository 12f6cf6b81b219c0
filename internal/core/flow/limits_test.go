package flow

import (
	"runtime"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	mark "lanternwick.org/wick/internal/harness/long"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The heap itself is weighed, so this also finds memory that the limits do not know of.
func TestFloodsTowardsAStalledLinkPinLittleMemory(t *testing.T) {
	mark.Test(t)
	const friends, most = 8, 105 << 20
	for name, flood := range map[string]struct {
		flows, bytes    int
		closes, refused bool
	}{
		"a byte each":     {flows: maxPorts * 5 / 4, bytes: 1},
		"a hello each":    {flows: maxPorts, bytes: 600},
		"last words":      {flows: maxPorts / 2, bytes: lastWords, closes: true},
		"closes not read": {flows: 4 * maxPorts, refused: true},
	} {
		before, c := liveHeap(), newChain()
		honest, _ := c.open()
		middle, data := c.switches[1], make([]byte, flood.bytes)
		for f := range route.Friend(friends) {
			middle.Up(2+f, true)
		}
		c.refusing = flood.refused
		var frames []byte
		for i := range flood.flows {
			label := Label(2 * i)
			frames = (&Frame{Kind: KindOpen, Label: label, Address: claim.Address{2}}).Append(frames[:0])
			if frames = (&Frame{Kind: KindData, Label: label, Data: data}).Append(frames); flood.closes {
				frames = (&Frame{Kind: KindClose, Label: label}).Append(frames)
			}
			if err := middle.Receive(route.Friend(2+i%friends), frames); err != nil {
				t.Fatal(err)
			}
		}
		pinned := liveHeap() - before
		t.Logf("%s: %d MiB", name, pinned>>20)
		if c.step(3); pinned > most || honest.Closed() {
			t.Errorf("%s: %d MiB are pinned, and the other flow's closing is %v", name, pinned>>20, honest.Closed())
		}
	}
}
