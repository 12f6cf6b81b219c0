package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// transcript is all that a watching friend gets from a router, with the times,
// while blocks come and go there. The router originates the blocks that own
// picks, and hears the others from a hidden friend. Either way they arrive at
// another moment of the same tick.
func transcript(t *testing.T, own func(block int) bool) []string {
	const blocks, cost = 300, 5
	m := line(t, 3)
	hidden, subject := m.routers[0].ends[0], m.routers[1]
	hidden.silence()
	subject.table.SetCost(m.now, 0, cost)
	subject.flush()

	var heard []string
	subject.ends[1].tamper = func(batch []byte) []byte {
		heard = append(heard, fmt.Sprintf("%v %x", m.now, batch))
		return batch
	}
	step := func(first, count int, originate func(block int), forward func(block int) Message) {
		tick := subject.table.onTick(m.now)
		m.run(tick - m.now)
		defer func() { m.run(tick + time.Second - m.now) }()
		for block := first; block < first+count; block++ {
			if own(block) {
				m.run(30 * time.Microsecond)
				originate(block)
			} else if err := hidden.inject(forward(block)); err != nil {
				t.Fatal(err)
			}
		}
	}
	announce := func(first, count int, version uint64, sequence uint32) {
		step(first, count, func(block int) {
			o := fakeOrigin(block, version, sequence, 0)
			o.Metric, o.Token = o.Metric+cost, o.Beacon.Advance(o.Token, o.Metric, o.Metric+cost)
			subject.mustOriginate(o)
		}, func(block int) Message {
			return advertisement(block, fakeOrigin(block, version, sequence, 0), 0)
		})
	}

	announce(0, 1, 1, 1)        // pushed
	announce(1, blocks-1, 1, 1) // mostly pulled
	announce(0, 10, 1, 2)
	announce(5, 10, 2, 1)
	m.run(time.Second)
	m.rand = rand.New(chacha(2)) // the links have drawn from it unequally
	m.routers[2].kill()
	m.routers[2].archive = NewMemoryArchive()
	m.routers[2].boot()
	m.run(3 * time.Second)

	// The hidden friend answers as a router without a route would.
	subject.ends[0].listen(func(sent Message) {
		if sent.Ask {
			address := subject.table.blocks.at(slot(sent.ID)).address
			for block := range blocks {
				if addressOf(fakeBlock(block)) == address {
					answer := Message{ID: uint32(block), Named: true, Answer: true, AnswerRound: sent.AskRound}
					answer.Name = Name{Address: address, Edition: subject.route(address).Rank.Edition}
					m.after(ms, func() { _ = hidden.inject(answer) })
				}
			}
		}
	})
	step(0, 50, func(block int) { subject.withdraw(addressOf(fakeBlock(block))) },
		func(block int) Message { return Message{ID: uint32(block)} })
	m.run(time.Minute)
	if stats := m.routers[2].table.Stats(); stats.Claims != blocks || stats.Routes != blocks-50 {
		t.Fatalf("the watcher ends with %+v", stats)
	}
	return heard
}

func TestOriginatingAndForwardingSendTheSameBytes(t *testing.T) {
	forwarded := transcript(t, func(int) bool { return false })
	for name, own := range map[string]func(int) bool{
		"all":  func(int) bool { return true },
		"some": func(block int) bool { return block%3 == 0 },
	} {
		if got := transcript(t, own); !slices.Equal(got, forwarded) {
			i := 0
			for i < min(len(got), len(forwarded))-1 && got[i] == forwarded[i] {
				i++
			}
			t.Errorf("originating %s blocks, batch %d is\n%.200s\nand not\n%.200s", name, i, got[i], forwarded[i])
		}
	}
}

func TestIDsDoNotTellWhichBlocksCameFirst(t *testing.T) {
	archive := NewMemoryArchive()
	var first claim.Address
	for block := range 1000 {
		archive.Put(block, recordOf(fakeBlock(block)))
		first = addressOf(fakeBlock(0))
	}
	archive.Durable(func(int) {})
	var ids []slot
	for seed := range uint64(50) {
		ids = append(ids, New(Config{Archive: archive.Clone(), Rand: chacha(seed)}).find(first))
	}
	slices.Sort(ids)
	if median := ids[len(ids)/2]; median < 300 || median > 1000 {
		t.Errorf("the first block's IDs are %v", ids)
	}
}
