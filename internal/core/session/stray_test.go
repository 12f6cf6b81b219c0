package session

import (
	"bytes"
	"testing"
)

const strayRequest = "GET /"

// withStray returns a stream whose request both of two holders have read. The reader has only heard from the second.
func withStray(t *testing.T) (r *rig, all []*Manager, s, stray *Stream) {
	r = newRig()
	all = r.holders(2)
	r.clock += 30 // or they would take no early data yet
	s = r.reader.Dial(readersLink, Service{Port: 80}, []byte(strayRequest))
	s.Prefer(0)
	r.blocked = func(p *path) bool { return p.far != nil && p.try.Pick == 0 }
	r.step(10 * second)
	r.breakPaths()
	r.blocked = nil
	if r.step(second); len(r.accepted) != 2 || r.accepted[0].Established() || !r.accepted[1].Established() {
		t.Fatalf("of %d visitors, none is a stray", len(r.accepted))
	}
	for _, visitor := range r.accepted {
		_, _ = visitor.Read(make([]byte, len(strayRequest)))
	}
	return r, all, s, r.accepted[0]
}

func TestATakeoverGetsTheAnswerThatAStrayHelloHasLeft(t *testing.T) {
	r, all, s, stray := withStray(t)
	answer, got := bulk(1)[:5000], make([]byte, 6000)
	_, _ = stray.Write(answer)
	stray.Close()
	all[1] = nil
	r.step(60 * second)
	other := s.DialAnother(s)
	other.Reopen([]byte(strayRequest))
	r.step(3 * second)
	if n, err := other.Read(got); !bytes.Equal(got[:n], answer) {
		t.Errorf("the reader has %d bytes and %v", n, err)
	}
	r.server = all[0]
	for _, hello := range r.hellos {
		r.serve(hello)
	}
	if r.step(second); len(r.accepted) != 2 || stray.spilt {
		t.Errorf("there are %d visitors; the request came twice: %v", len(r.accepted), stray.spilt)
	}
}

func TestAHolderKnowsWhenATakeoverWouldRepeatAStrayHello(t *testing.T) {
	for _, c := range []struct{ reopens, ended bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		r, _, s, stray := withStray(t)
		if c.ended {
			stray.Abort()
		}
		other := s.DialAnother(s)
		switch {
		case c.reopens && c.ended:
			other.Reopen([]byte(strayRequest))
		case c.reopens:
			other.Reopen([]byte(strayRequest + " with a range"))
		default:
			_, _ = other.Write([]byte(strayRequest)) // a later request
		}
		if r.step(second); (len(r.accepted) == 2) != c.reopens || c.reopens && len(other.dialer.attempt.picks.refusals) == 0 {
			t.Errorf("%+v: the programs have had %d visitors, and the takeover has %v", c, len(r.accepted), other.Err())
		}
	}
}

// The reader never learns which holder such a try has reached, so it cannot avoid that.
func TestAHolderRemembersATakeoverThatWasGivenUpBeforeItsReply(t *testing.T) {
	r, _, s, stray := withStray(t)
	first := s.DialAnother(s)
	first.Reopen([]byte(strayRequest))
	for stray.id != first.id && first.Err() == nil {
		r.step(1)
	}
	r.blocked = func(p *path) bool { return p.try.Service.Kind == Ping } // the reset comes before the farewell
	first.Abort()
	if r.step(second); first.Established() || stray.Err() == nil {
		t.Fatal("the reply did not come just after the try had ended")
	}
	other := s.DialAnother(s, first)
	other.Reopen([]byte(strayRequest))
	if r.step(second); len(r.accepted) != 2 || len(other.dialer.attempt.picks.refusals) == 0 {
		t.Errorf("the programs have had %d visitors, and the takeover has %v", len(r.accepted), other.Err())
	}
}

func TestATakeoverThatMeetsNoStrayIsServedAnew(t *testing.T) {
	r, _, s := twoHolders()
	s.DialAnother(s).Reopen([]byte(strayRequest))
	if r.step(second); len(r.accepted) != 2 || readAll(r.accepted[1]) != strayRequest {
		t.Errorf("of %d visitors, the last does not bring a new request", len(r.accepted))
	}
}

func TestATakeoverSparesTheReadersOwnStreamThoughItsHolderHasNotHeardFromIt(t *testing.T) {
	r := newRig()
	s := r.reader.Dial(readersLink, Service{Port: 80}, []byte(strayRequest))
	r.step(2)
	own := r.paths[0]
	r.blocked = func(p *path) bool { return p == own }
	r.step(1)
	s.DialAnother(s).Reopen([]byte(strayRequest))
	if r.step(second / 2); r.accepted[0].Established() || !s.Established() {
		t.Fatal("the reply alone has not got through")
	}
	r.blocked = nil
	if r.step(5 * second); s.Err() != nil || r.accepted[0].Err() != nil {
		t.Errorf("the reader has %v, and the holder %v", s.Err(), r.accepted[0].Err())
	}
}

// A long answer or a sleep can put any time between a stray hello and the takeover.
func TestAHolderRemembersAStrayHelloLongAfterItsStreamHasEnded(t *testing.T) {
	r, _, s, stray := withStray(t)
	stray.Abort()
	r.step(600 * second)
	other := s.DialAnother(s)
	other.Reopen([]byte(strayRequest))
	if r.step(5 * second); len(r.accepted) != 2 || len(other.dialer.attempt.picks.refusals) == 0 {
		t.Errorf("the programs have had %d visitors, and the takeover has %v", len(r.accepted), other.Err())
	}
}
