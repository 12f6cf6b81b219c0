package session

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAPortThatOneHolderLacksIsAskedForAtTheNext(t *testing.T) {
	for closed := 1; closed <= (picksEach + 2); closed++ {
		r, picks := newRig(), map[byte]bool{}
		r.picked = func(pick byte) { picks[pick] = true }
		r.server.Published = func(claim.Address, Service) bool { return len(picks) > closed }
		stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(second / 2)
		if everywhere := closed == (picksEach + 2); errors.Is(stream.Err(), ErrRefused) != everywhere || stream.Established() == everywhere {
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
	for name, shut := range refusers {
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

// refusers are the two ways in which a holder lacks a port.
var refusers = map[string]func(*Manager){
	"it is not published": func(m *Manager) { m.Published = func(claim.Address, Service) bool { return false } },
	"its program is down": func(m *Manager) { m.Accept = (*Stream).Refuse },
}

func TestAReaderThatIsRefusedReachesAHolderThatHeraldsPassOver(t *testing.T) {
	for name, shut := range refusers {
		r := newRig()
		all := r.holders(2)
		working := all[1]
		shut(all[0])
		r.blocked = func(p *path) bool { // which is asked before each hello arrives
			if all[1] = nil; p.try.Resumes {
				all[1] = working
			}
			return false
		}
		s := r.dialFirstHolder(Service{Port: 80}, "GET /")
		if r.step(10 * second); !s.Established() || s.Err() != nil {
			t.Errorf("%s: the reader has %v", name, s.Err())
		}
	}
}

func TestAReaderThatIsRefusedWaitsForAHolderThatIsSilent(t *testing.T) {
	for name, shut := range refusers {
		for _, lost := range []bool{false, true} {
			r, silent := newRig(), true
			shut(r.holders(2)[0])
			r.blocked = func(p *path) bool {
				held := silent && p.try.Pick%2 == 1
				p.stalled = held && lost
				return held
			}
			s := r.dialFirstHolder(Service{Port: 80}, "GET /")
			r.step(20 * second)
			silent = false
			if r.step(10 * second); !s.Established() || s.Err() != nil || r.reader.Counts.Hellos > 20 {
				t.Errorf("%s, hellos lost %v: the reader has %v after %d hellos", name, lost, s.Err(), r.reader.Counts.Hellos)
			}
		}
	}
}

// The first hello goes to a holder that lacks the port, whatever its pick, as it does if the other has just been late.
func TestEveryFirstPickLeadsToTheOneHolderWithThePort(t *testing.T) {
	long.Test(t)
	for holders := 2; holders <= picksEach+1; holders++ {
		for n := range 32 * holders {
			r, pick, working := newRig(), byte(n%32-24), n/32
			for i, m := range r.holders(holders) {
				m.Published = func(claim.Address, Service) bool { return i == working }
			}
			asPicked := r.picked
			r.picked = func(byte) { r.picked = asPicked; asPicked(byte(working + 1)) }
			s := r.reader.Dial(claim.Link{}, Service{}, nil)
			s.Prefer(pick)
			if r.step(15); !s.Established() {
				t.Errorf("from pick %d, holder %d of %d is not found: %v", pick, working, holders, s.Err())
			}
		}
	}
}

func TestAClosedPortIsKnownSoonAfterItsHolderReturns(t *testing.T) {
	for name, shut := range refusers {
		r := newRig()
		shut(r.server)
		r.blocked = func(p *path) bool { p.stalled = true; return true }
		s := r.reader.Dial(claim.Link{}, Service{}, nil)
		r.step(20 * second)
		for r.blocked = nil; len(s.dialer.attempt.picks.refusals) == 0 && s.Err() == nil; {
			r.step(1)
		}
		if r.step(second); !errors.Is(s.Err(), ErrRefused) {
			t.Errorf("%s: a second after the first refusal, the reader has %v", name, s.Err())
		}
	}
}
