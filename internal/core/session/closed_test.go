package session

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAPortThatOneHolderLacksIsAskedForAtTheNext(t *testing.T) {
	for closed := 1; closed <= (picksEach + 1); closed++ {
		r, picks := newRig(), map[byte]bool{}
		r.picked = func(pick byte) { picks[pick] = true }
		r.server.Published = func(claim.Address, Service) bool { return len(picks) > closed }
		stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(second / 2)
		if everywhere := closed == (picksEach + 1); errors.Is(stream.Err(), ErrRefused) != everywhere || stream.Established() == everywhere {
			t.Errorf("with %d holders that lack the port, %d were asked, and the stream has %v", closed, len(picks), stream.Err())
		}
	}
}

func TestAClosedPortIsKnownWithinThreeRoundTrips(t *testing.T) {
	stepsUntil := func(r *rig, done func(*Stream) bool) (steps int) {
		for s := r.reader.Dial(claim.Link{}, Service{}, nil); !done(s) && steps < 10*second; steps++ {
			r.step(1)
		}
		return steps
	}
	trip := stepsUntil(newRig(), (*Stream).Established)
	for name, shut := range map[string]func(*Manager){
		"it is not published": func(m *Manager) { m.Published = func(claim.Address, Service) bool { return false } },
		"its program is down": func(m *Manager) { m.Accept = (*Stream).Refuse },
	} {
		r := newRig()
		shut(r.server)
		if took := stepsUntil(r, func(s *Stream) bool { return errors.Is(s.Err(), ErrRefused) }); took > 3*trip {
			t.Errorf("%s: that took %d steps, and a round trip takes %d", name, took, trip)
		}
	}
}

// dialClosedPort starts with a pick. The first holder has 0.
func dialClosedPort(r *rig, followers int, pick byte) *Stream {
	for i, m := range r.holders(1 + followers) {
		m.Published = func(claim.Address, Service) bool { return false }
		m.Elsewhere = func(claim.Address, Service) bool { return i > 0 }
	}
	s := r.reader.Dial(claim.Link{}, Service{}, nil)
	s.Prefer(pick)
	return s
}

func TestFollowersHardlyDelayTheNewsOfAClosedPort(t *testing.T) {
	for followers := range 8 {
		r := newRig()
		s := dialClosedPort(r, followers, 0)
		if r.step(15); !errors.Is(s.Err(), ErrRefused) {
			t.Errorf("with %d followers, it has %v after five round trips", followers, s.Err())
		}
	}
}

func TestTheLastOfEightHoldersIsFoundBehindARefusal(t *testing.T) {
	r := newRig()
	for i, m := range r.holders(8) {
		m.Published = func(claim.Address, Service) bool { return i == 7 }
		m.Elsewhere = func(claim.Address, Service) bool { return i%7 != 0 }
	}
	s := r.dialFirstHolder(Service{}, "")
	if r.step(second); !s.Established() {
		t.Error(s.Err())
	}
}

func TestAClosedPortBehindFollowersIsKnownWithinThreeRoundTrips(t *testing.T) {
	r := newRig()
	s := dialClosedPort(r, 7, 1)
	if r.step(10); !errors.Is(s.Err(), ErrRefused) {
		t.Errorf("the reader has %v", s.Err())
	}
}
