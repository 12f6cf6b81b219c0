package session

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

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
	long.Test(t)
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
