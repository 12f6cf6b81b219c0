package session

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

func TestAFloodOfCapsulesWaitsBehindItself(t *testing.T) {
	long.Test(t)
	const lasts = 10 * time.Second
	reader := group{block: claim.Address{1}, herald: claim.Address{1}}
	for name, flood := range map[string]func(i int) group{
		"at another block, by ever new ways": func(i int) group { return group{block: claim.Address{2}, entry: claim.Address{byte(i)}} },
		"at three blocks, and most at the reader's": func(i int) group {
			return group{block: claim.Address{byte(max(i%4, 1))}, herald: claim.Address{2}, entry: claim.Address{byte(i)}}
		},
		"at the same block, by other heralds": func(i int) group {
			return group{block: reader.block, herald: claim.Address{byte(2 + i%2)}, entry: claim.Address{byte(i)}}
		},
	} {
		for _, cost := range []time.Duration{6 * time.Millisecond, 40 * time.Millisecond} {
			var loop sched.Loop
			var p pairer
			var busy, longest time.Duration
			p.init(&loop, func(_, done func()) {
				busy += cost
				virtual.At(&loop, loop.Now()+cost, done)
			})
			open := 0
			for i := 0; loop.Now() < lasts; i++ {
				open++
				p.add(&pairing{from: flood(i), done: func(bool) { open-- }})
				if began := loop.Now(); i%700 == 0 {
					p.add(&pairing{from: reader, done: func(ran bool) {
						if longest = max(longest, loop.Now()-began); !ran {
							t.Errorf("beside a flood %s, a reader does without", name)
						}
					}})
				}
				virtual.Pass(&loop, time.Millisecond)
			}
			virtual.Pass(&loop, time.Second)
			share := lasts/pairingShare + (pairingBurst+40)*cost
			limit := 2 * cost // the one under way, and its own
			if flood(0).block == reader.block {
				limit += pairingShare * cost
			}
			if flood(0).block != flood(3).block {
				limit, share = limit+2*cost, 2*share // three blocks take turns at twice the share of one
			}
			if longest > limit || busy > share || open != 0 {
				t.Errorf("beside a flood %s, a pairing of %v takes %v; all take %v, and %d never end", name, cost, longest, busy, open)
			}
		}
	}
}
