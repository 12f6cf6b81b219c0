package leg

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/harness/long"
)

// listed is numbered with a key list, which ten tethers have in common.
func listed(n int) *Tether {
	t := numbered(n)
	t.KeyList = strings.Repeat(string(rune('a'+n/10)), 1<<10)
	return t
}

func TestShortPutsLeaveTheDoorWithJustTheWantedTethers(t *testing.T) {
	long.Test(t)
	for seed := range uint64(30) {
		r, chance := newRig(t), rand.New(rand.NewPCG(seed, 0))
		r.delay, r.room = 20*time.Millisecond, 20+chance.IntN(80)
		g, wanted := r.guest(1), map[ID]bool{}
		for range 300 {
			switch n := chance.IntN(40); chance.IntN(20) {
			case 0:
				g.HangUp()
			case 1, 2, 3, 4, 5, 6, 7, 8:
				g.Drop(listed(n).ID())
				delete(wanted, listed(n).ID())
			case 9, 10, 11, 12, 13, 14:
				r.pass(time.Duration(chance.IntN(100)) * time.Millisecond)
			default:
				for n := range chance.IntN(12) + n {
					g.Put(listed(n).ID(), listed(n))
					wanted[listed(n).ID()] = true
				}
			}
		}
		r.pass(time.Minute)
		for id := range wanted {
			if g.Refused(id) == r.held[id] {
				t.Fatalf("seed %d: the door has a tether: %v, and its guest thinks otherwise", seed, r.held[id])
			}
		}
		r.room = 1000
		if r.pass(time.Hour); !maps.Equal(r.held, wanted) {
			t.Fatalf("seed %d: the door has %d tethers, of %d", seed, len(r.held), len(wanted))
		}
	}
}

func shortPut(like *Tether, n int) []byte {
	t := numbered(n)
	t.KeyList = string(fixed.Append(nil, &shortList{Like: like.ID()}))
	return t.encode()
}

func TestOneKeyListPaysForFewShortPuts(t *testing.T) {
	r := newRig(t)
	g := r.guest(1)
	g.Put(listed(0).ID(), listed(0))
	r.pass(time.Second)
	for n := range 100 {
		g.end.send(opPutShort, shortPut(listed(0), n+1))
	}
	if r.pass(time.Second); len(r.held) != 1+shortsPerList {
		t.Errorf("the door has %d tethers", len(r.held))
	}
}

func FuzzShortPuts(f *testing.F) {
	f.Add(shortPut(listed(0), 1))
	f.Add(numbered(1).encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		r := newRig(t)
		g := r.guest(1)
		g.Put(listed(0).ID(), listed(0))
		r.pass(time.Second)
		g.end.send(opPutShort, slices.Clone(body[:min(len(body), channel.MaxPayload-1)]))
		if r.pass(time.Second); !r.held[listed(0).ID()] || r.host.tethers != len(r.held)+1 {
			t.Errorf("%d tethers take %d places", len(r.held), r.host.tethers)
		}
	})
}
