package session

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// twoHolders starts a stream at the first of two holders, and returns a function that gives the second's visitors another answer.
func twoHolders(kind Kind) (r *rig, all []*Manager, s *Stream, run func(steps int)) {
	r = newRig()
	all = r.holders(2)
	s = r.dialFirstHolder(Service{Kind: kind}, map[Kind]string{TCP: "GET /"}[kind])
	r.give(r.accepted[0], webAnswer("10:00:00", 1)[:5000])
	other := side{out: webAnswer("10:00:00", 2)}
	return r, all, s, func(steps int) {
		for range steps {
			if len(r.accepted) > 1 && kind == TCP {
				other.work(r.accepted[1])
			}
			r.step(1)
		}
	}
}

func (r *rig) mustFinishAtTheFirstHolder(t *testing.T, name string, s *Stream) {
	t.Helper()
	if len(r.accepted) < 2 {
		t.Errorf("%s: the other holder was not asked", name)
	}
	r.accepted = r.accepted[:1]
	answer := webAnswer("10:00:00", 1)
	if client, _ := r.finish(s, answer[5000:]); !errors.Is(client.err, io.EOF) || !bytes.Equal(client.in, answer) {
		t.Errorf("%s, kind %d: the reader has %d bytes and %v", name, s.service.Kind, len(client.in), client.err)
	}
}

func TestAHolderThatIsOnlySlowKeepsItsStreamWhateverTheOtherAnswers(t *testing.T) {
	for _, kind := range []Kind{TCP, UDP} {
		for name, breaks := range map[string]bool{"its flow stands still": false, "its flow is closed": true} {
			r, _, s, run := twoHolders(kind)
			r.blocked = func(p *path) bool { return p.try.Pick%2 == 0 }
			if breaks {
				r.breakPaths()
			}
			run(120 * second)
			r.blocked = nil
			r.mustFinishAtTheFirstHolder(t, name, s)
		}
	}
}

func TestAfterASplitAStreamsOwnHolderMayBeTheLastToReturn(t *testing.T) {
	for _, kind := range []Kind{TCP, UDP} {
		r, all, s, run := twoHolders(kind)
		for range 36 * second {
			r.blocked = func(*path) bool { return true }
			r.breakPaths()
			run(1)
		}
		own := all[0]
		r.blocked, all[0] = nil, nil
		run(18 * second)
		all[0] = own
		r.mustFinishAtTheFirstHolder(t, "after a split", s)
	}
}

func TestDatagramsWaitForTheirHolderIfNoOtherWouldTakeThem(t *testing.T) {
	for name, decline := range map[string]func(*rig, *Manager){
		"not published": func(_ *rig, m *Manager) { m.Published = func(claim.Address, Service) bool { return false } },
		"no program":    func(_ *rig, m *Manager) { m.Accept = (*Stream).Refuse },
	} {
		r, all, s, run := twoHolders(UDP)
		willing := all[1].Config
		decline(r, all[1])
		all[0] = nil
		r.breakPaths()
		if run(100 * second); s.Err() != nil {
			t.Errorf("%s: the reader has %v", name, s.Err())
		}
		all[1].Config = willing
		if run(45 * second); !errors.Is(s.Err(), ErrReset) {
			t.Errorf("%s: the other holder would now take them, but the reader has %v", name, s.Err())
		}
		if run(2 * second); all[1].Len() != 0 {
			t.Errorf("%s: the stand-in is left over", name)
		}
	}
}

func TestAReaderThatIsPausedBehindItsHelloStartsAgain(t *testing.T) {
	for _, flowLasts := range []bool{true, false} {
		r := newRig()
		s := r.reader.Dial(claim.Link{}, Service{}, nil)
		_, _ = s.Write([]byte("POST /pay"))
		r.step(1)
		r.loop.Run()
		first := r.paths[0]
		first.far.Pass(first.near) // the reply comes, and its ack does not leave
		r.blocked = func(*path) bool { return true }
		if r.step(35 * second); !flowLasts {
			r.breakPaths()
		}
		r.blocked = nil
		if r.step(10 * second); len(r.accepted) != 1 {
			t.Fatalf("there have been %d visits, and the reader has %v", len(r.accepted), s.Err())
		}
		if client, server := r.finish(s, []byte("paid")); string(client.in) != "paid" || string(server.in) != "POST /pay" {
			t.Errorf("the program got %q, and the reader %q and %v", server.in, client.in, client.err)
		}
	}
}

// A stand-in that was kept would stall its program, which may then cut the answer short with an orderly end.
func TestAStandInEndsOnceTheStreamsOwnHolderIsBack(t *testing.T) {
	r, all, s, _ := twoHolders(TCP)
	own := all[0]
	all[0] = nil
	r.breakPaths()
	r.step(2 * second)
	r.give(r.accepted[1], webAnswer("10:00:00", 1)[:100])
	all[0] = own
	if r.step(5 * second); !s.attached() || all[1].Len() != 0 {
		t.Errorf("the other holder still has %d streams", all[1].Len())
	}
	r.mustFinishAtTheFirstHolder(t, "after a hiccup", s)
}

func TestALaterRequestMovesThoughTheFirstReachedBothHolders(t *testing.T) {
	for name, forgotten := range map[string]bool{"it is still there": false, "it has ended": true} {
		r := newRig()
		all := r.holders(2)
		s := r.dialFirstHolder(Service{}, "GET /")
		r.picked(1)
		r.serve(r.hellos[0])
		r.step(2)
		_, _ = r.accepted[1].Read(make([]byte, 5))
		if r.give(r.accepted[1], []byte("the first answer")); forgotten {
			r.accepted[1].Abort()
		}
		r.give(r.accepted[0], []byte("the first answer"))
		_, _ = s.Read(make([]byte, 100))
		s.Answered()
		all[0] = nil
		r.breakPaths()
		_, _ = s.Write([]byte("GET /next"))
		s.Repeatable([]byte("GET /next"))
		r.step(5 * second)
		if client, server := r.finish(s, []byte("page")); string(client.in) != "page" || string(server.in) != "GET /next" {
			t.Errorf("%s: the other holder got %q, and the reader %q and %v", name, server.in, client.in, client.err)
		}
	}
}

func TestAnIdleStreamDoesNotFetchItsLastAnswerAgain(t *testing.T) {
	r, all, s, _ := twoHolders(TCP)
	_, _ = s.Read(make([]byte, 5000))
	s.Answered()
	all[0] = nil
	r.breakPaths()
	if r.step(60 * second); len(r.accepted) != 1 || s.Err() != nil {
		t.Fatalf("%d holders have had the request, and the reader has %v", len(r.accepted), s.Err())
	}
	_, _ = s.Write([]byte("GET /next"))
	s.Repeatable([]byte("GET /next"))
	r.step(second)
	if client, server := r.finish(s, []byte("page")); string(client.in) != "page" || string(server.in) != "GET /next" {
		t.Errorf("the other holder got %q, and the reader %q and %v", server.in, client.in, client.err)
	}
}

func TestAHolderKnowsATicketThatItGaveInTheLastRelease(t *testing.T) {
	r := newRig()
	s := r.dialFirstHolder(Service{}, "")
	old := claim.Derive(r.holder.Secret, "wick ticket 1", s.id[:])
	s.ticket.Holder, r.server = [8]byte(old[:]), r.manager(0)
	r.breakPaths()
	if r.step(10 * second); !errors.Is(s.Err(), ErrReset) {
		t.Errorf("the reader has %v", s.Err())
	}
}

func TestAVisitorIsOutOfTouchDuringAnOutageAndRightAfterIt(t *testing.T) {
	r := newRig()
	_, visitor := r.establish()
	expect := func(when string, steps int, want bool) {
		for range steps {
			if r.step(1); visitor.OutOfTouch() != want {
				t.Fatalf("%s, at %v: out of touch is %v", when, r.loop.Now(), !want)
			}
		}
	}
	r.step(12 * second)
	expect("while idle", 60*second, false)
	r.blocked = func(*path) bool { return true }
	r.step(12 * second)
	expect("in an outage", 60*second, true)
	r.breakPaths()
	r.blocked = nil
	expect("right after it", 10*second, true)
	r.step(12 * second)
	expect("later", second, false)
}

func TestANewStreamSoonFindsTheOneHolderOfManyThatWouldServeIt(t *testing.T) {
	for absence := 10; absence < 40; absence += 2 {
		r := newRig()
		all := r.holders(8)
		first := all[0]
		for _, follower := range all[1:] {
			follower.Elsewhere = func(claim.Address, Service) bool { return true }
		}
		all[0] = nil
		s := r.dialFirstHolder(Service{}, "GET /")
		r.step(absence * second)
		all[0] = first
		if r.step(17 * second); !s.Established() {
			t.Errorf("17 s after an absence of %d s it has not been found", absence)
		}
	}
}
