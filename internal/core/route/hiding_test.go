package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// transcript is all that a watching friend gets from a router, with the times,
// while doors come and go there. The router originates the doors that own
// picks, and hears the others from a hidden friend. Either way they arrive at
// another moment of the same tick.
func transcript(t *testing.T, own func(door int) bool) []string {
	const doors, cost = 300, 5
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
	step := func(first, count int, originate func(door int), forward func(door int) Message) {
		tick := subject.table.onTick(m.now)
		m.run(tick - m.now)
		defer func() { m.run(tick + time.Second - m.now) }()
		for door := first; door < first+count; door++ {
			if own(door) {
				m.run(30 * time.Microsecond)
				originate(door)
			} else if err := hidden.inject(forward(door)); err != nil {
				t.Fatal(err)
			}
		}
	}
	announce := func(first, count int, version uint64, sequence uint32) {
		step(first, count, func(door int) {
			o := fakeOrigin(door, version, sequence, 0)
			o.Metric, o.Token = o.Metric+cost, o.Beacon.Advance(o.Token, o.Metric, o.Metric+cost)
			subject.mustOriginate(o)
		}, func(door int) Message {
			return advertisement(door, fakeOrigin(door, version, sequence, 0), 0)
		})
	}

	announce(0, 1, 1, 1)
	announce(1, doors-1, 1, 1)
	announce(0, 10, 1, 2)
	announce(5, 10, 2, 1)
	m.run(time.Second)
	m.rand = rand.New(chacha(2)) // the links have drawn from it unequally
	m.routers[2].kill()
	m.routers[2].boot()
	m.run(3 * time.Second)

	// The hidden friend answers as a router without a route would.
	subject.ends[0].listen(func(sent Message) {
		if sent.Ask {
			address := subject.table.doors.at(slot(sent.ID)).address
			for door := range doors {
				if addressOf(fakeDoor(door)) == address {
					answer := Message{ID: uint32(door), Answer: true, AnswerRound: sent.AskRound}
					m.after(ms, func() { _ = hidden.inject(answer) })
				}
			}
		}
	})
	step(0, 50, func(door int) { subject.withdraw(addressOf(fakeDoor(door))) },
		func(door int) Message { return Message{ID: uint32(door)} })
	m.run(time.Minute)
	if stats := m.routers[2].table.Stats(); stats.Known != doors || stats.Doors != doors-50 {
		t.Fatalf("the watcher ends with %+v", stats)
	}
	return heard
}

func TestOriginatingAndForwardingSendTheSameBytes(t *testing.T) {
	forwarded := transcript(t, func(int) bool { return false })
	for name, own := range map[string]func(int) bool{
		"all":  func(int) bool { return true },
		"some": func(door int) bool { return door%3 == 0 },
	} {
		if got := transcript(t, own); !slices.Equal(got, forwarded) {
			i := 0
			for i < min(len(got), len(forwarded))-1 && got[i] == forwarded[i] {
				i++
			}
			t.Errorf("originating %s doors, batch %d is\n%.200s\nand not\n%.200s", name, i, got[i], forwarded[i])
		}
	}
}

func TestIDsDoNotTellWhichDoorCameFirst(t *testing.T) {
	var ids []slot
	for seed := range uint64(50) {
		table := New(Config{Rand: chacha(seed), Verifier: fakeVerifier{}})
		if err := table.Originate(0, fakeDoor(0)); err != nil {
			t.Fatal(err)
		}
		ids = append(ids, table.find(addressOf(fakeDoor(0))))
	}
	slices.Sort(ids)
	if median := ids[len(ids)/2]; median < pageSize/4 || median > 3*pageSize/4 {
		t.Errorf("the first door's IDs are %v", ids)
	}
}
