package session

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAnswersTakeOneOfAFewSizes(t *testing.T) {
	long.Test(t)
	random, sizes := rand.New(rand.NewPCG(1, 1)), map[int]bool{}
	for i := range 300 {
		r, answer := newRig(), make([]byte, 1+random.IntN(1<<(8+i%11)))
		s := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(10)
		holder, carried := r.accepted[0], 0
		end := s.attachments[0].channel.End
		end.OnArrival = func(total int) { carried = total }
		holder.EndMessage(1)
		r.give(holder, []byte("x")) // an earlier answer
		before := carried
		byItsEnd := i%2 == 0
		if !byItsEnd {
			holder.EndMessage(uint64(len(answer)))
		}
		var got []byte
		for rest, buf := answer, make([]byte, 1<<20); len(got) <= len(answer) || byItsEnd && !s.inEnded; r.step(1) {
			n, _ := holder.Write(rest[:min(len(rest), 1+random.IntN(200<<10))])
			if rest = rest[n:]; len(rest) == 0 && byItsEnd && !holder.outEnded {
				holder.EndMessage(1)
				holder.CloseWrite()
			}
			n, _ = s.Read(buf)
			got = append(got, buf[:n]...)
		}
		if !bytes.Equal(got[1:], answer) {
			t.Fatalf("an answer of %d bytes has changed", len(answer))
		}
		size := (carried - before) &^ (1<<10 - 1) // acks come on top
		if sizes[size] = true; size < len(answer) || size > max(leastAnswer, len(answer)*102/100+mostFiller+2<<10) {
			t.Errorf("an answer of %d bytes took %d", len(answer), size)
		}
	}
	if len(sizes) > 9 {
		t.Errorf("answers of up to 256 KiB took these sizes: %v", sizes)
	}
}
