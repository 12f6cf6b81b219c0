package session

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// Two holders have the same answer, and each hello reaches either. Paths stall and break, and crowds come and go.
func TestNoMixOfHoldersBreaksAndCrowdsSpoilsAnAnswerOrLeavesAnythingBehind(t *testing.T) {
	long.Test(t)
	t.Parallel()
	answer := bulk(1)[:40<<10]
	for seed := range uint64(24) {
		r, random := newRig(), rand.New(rand.NewPCG(seed, 0))
		holders, secrets := []*Manager{r.server, r.manager(0)}, [][32]byte{{1}, {2}}
		send := r.reader.Send
		r.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
			if try.Retry < 0 {
				t.Fatalf("seed %d: a hello is retry %d", seed, try.Retry)
			}
			return send(link, try, seal)
		}
		clients, servers := map[*Stream]*side{}, map[*Stream]int{}
		var streams []*Stream
		stalls, breaks := random.IntN(60), random.IntN(60)
		for step := range 60 * second {
			if step < 20*second && random.IntN(10) == 0 {
				s := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
				streams, clients[s] = append(streams, s), &side{}
			}
			if step < 20*second && random.IntN(200) == 0 {
				for range 150 {
					r.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil)
				}
			}
			for _, s := range streams {
				if c := clients[s]; c.err == nil {
					c.work(s)
				}
			}
			for _, s := range r.accepted {
				n, _ := s.Write(answer[servers[s]:min(servers[s]+random.IntN(2000), len(answer))])
				if servers[s] += n; servers[s] == len(answer) || s.Err() != nil {
					s.Close()
				}
			}
			which := random.IntN(2)
			r.server, r.holder.Secret = holders[which], secrets[which]
			r.step(1)
			for _, p := range r.paths {
				switch chance := random.IntN(1000); {
				case p.stalled || step > 30*second:
					p.stalled = chance > 30 && step < 30*second
				case chance < stalls:
					p.stalled = true
				case chance < stalls+breaks:
					p.near.Close()
				}
			}
			for runs := 0; r.loop.Deadline() <= r.loop.Now(); runs++ {
				if r.loop.Run(); runs > 10 {
					t.Fatalf("seed %d: an alarm stays in the past", seed)
				}
			}
		}
		for _, s := range streams {
			c := clients[s]
			if c.err == nil || !bytes.HasPrefix(answer, c.in) || errors.Is(c.err, io.EOF) != (len(c.in) == len(answer)) && !errors.Is(c.err, ErrReset) {
				t.Fatalf("seed %d: a reader has %d bytes and %v", seed, len(c.in), c.err)
			}
			if errors.Is(c.err, io.EOF) && len(c.in) != len(answer) {
				t.Fatalf("seed %d: a part of %d bytes looks whole", seed, len(c.in))
			}
			s.Close()
		}
		r.step(10 * second)
		r.loop.Advance(r.loop.Now() + 2*maxSilence + time.Second)
		if r.loop.Run(); r.reader.Len()+r.reader.buffered+len(r.reader.windows) != 0 {
			t.Fatalf("seed %d: %d streams, %d bytes and %d windows are left", seed, r.reader.Len(), r.reader.buffered, len(r.reader.windows))
		}
	}
}
