package session

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAPortThatOneHolderLacksIsAskedForAtTheNext(t *testing.T) {
	for closed := 1; closed <= (picksEach + 1); closed++ {
		r, picks := newRig(), map[byte]bool{}
		r.server.Published = func(claim.Address, Service) bool {
			picks[r.paths[len(r.paths)-1].try.Pick] = true
			return len(picks) > closed
		}
		stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(second / 2)
		if everywhere := closed == (picksEach + 1); errors.Is(stream.Err(), ErrRefused) != everywhere || stream.Established() == everywhere {
			t.Errorf("with %d holders that lack the port, %d were asked, and the stream has %v", closed, len(picks), stream.Err())
		}
	}
}
