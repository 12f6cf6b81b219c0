package session

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAnUnansweredRequestIsNotSentAgainOnceItsHolderMayHaveForgottenIt(t *testing.T) {
	for name, c := range map[string]struct {
		sleeps []time.Duration
		pause  time.Duration
		want   error
	}{
		"a short sleep": {sleeps: []time.Duration{time.Minute}},
		"a long sleep":  {sleeps: []time.Duration{8 * time.Minute}, want: ErrUnanswered},
		"two sleeps":    {sleeps: []time.Duration{2 * time.Minute, 2 * time.Minute}, want: ErrUnanswered},
		"a long pause":  {pause: 8 * time.Minute, want: ErrUnanswered},
	} {
		r := newRig()
		s := r.reader.Dial(claim.Link{}, Service{Port: 80}, []byte("GET /"))
		for len(r.accepted) == 0 {
			r.step(1)
		}
		s.detachAll() // with the reply
		unsent := r.reader.Dial(claim.Link{}, Service{Port: 80}, []byte("GET /"))
		r.loop.Advance(r.loop.Now() + c.pause)
		for _, sleep := range c.sleeps {
			r.reader.Slept(sleep)
		}
		if r.step(5 * second); !errors.Is(s.Err(), c.want) || (s.Attempts() > 1) != (c.want == nil) {
			t.Errorf("after %s it has sent %d hellos, and has %v", name, s.Attempts(), s.Err())
		}
		if errors.Is(unsent.Err(), ErrUnanswered) {
			t.Errorf("%s has ended a request that no holder had", name)
		}
	}
}
