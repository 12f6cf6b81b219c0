package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestADownloadThatHasMovedCanMoveBack(t *testing.T) {
	r, all, s, _ := twoHolders(TCP)
	first, answer := all[0], webAnswer("10:00:00", 1)
	all[0] = nil
	r.breakPaths()
	r.step(2 * second)
	r.give(r.accepted[1], answer[:9000])
	all[0], all[1] = first, nil
	r.breakPaths()
	var breach error
	if r.step(30 * second); !s.attached() && len(r.accepted) == 2 {
		breach = fmt.Errorf("30 s after its second holder was lost, the stream still waits with %d bytes", s.in.Len())
	}
	knownbug.Expect(t, "second-outage-is-not-taken-over", breach)
}

func TestAnotherHolderFinishesTheSameAnswerInASecondOutage(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", answer, answer, 5000)
	c.servers[0].out = nil
	c.run(5*second, 0)
	_, _ = c.accepted[1].Read(make([]byte, 5))
	c.servers[1].out = answer[4:]
	_, _ = c.accepted[1].Write(answer[:4])
	c.run(second, 0)
	other, itsKey := c.server, c.holder
	c.back()
	if c.run(4*second, 0); !c.stream.attached() {
		t.Fatal("the stream did not return to its own holder")
	}
	c.server, c.holder = other, itsKey
	c.breakPaths()
	c.servers = append(c.servers, side{out: answer})
	var breach error
	if c.run(40*second, 3); len(c.client.in) != len(answer) {
		breach = fmt.Errorf("40 s after its holder was lost again, the reader has %d of %d bytes", len(c.client.in), len(answer))
	}
	knownbug.Expect(t, "second-outage-is-not-taken-over", breach)
}

func TestATakeoverThatIsUnderWayOutlastsARetirement(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", answer, answer, 5000)
	if c.run(5*second, 0); len(c.accepted) != 2 {
		t.Fatal("no other holder has been asked")
	}
	_, tell := c.rekey(2)
	c.holder.Secret = [32]byte{9} // it is still the other holder
	c.server.Carry(&c.holder, true)
	tell()
	c.servers = append(c.servers, side{out: answer})
	var breach error
	if c.run(40*second, 3); len(c.client.in) != len(answer) {
		breach = fmt.Errorf("40 s after the retirement, the reader has %d of %d bytes, and %w", len(c.client.in), len(answer), c.client.err)
	}
	knownbug.Expect(t, "retirement-ends-a-takeover-under-way", breach)
}

func TestABusyFeedEndsSoonAfterItsHolderStops(t *testing.T) {
	r, s := stopInMidAnswer(t, "GET /", 0, true)
	feed := webAnswer("10:00:00", 1)
	for range 60 {
		n, _ := r.accepted[1].Write(feed[:2*leastPace])
		feed = feed[n:]
		r.step(second)
	}
	var breach error
	if s.Err() == nil && s.lost() {
		breach = errors.New("a minute after its holder has stopped, the reader has neither a new byte nor an error")
	}
	knownbug.Expect(t, "stop-leaves-busy-feed-hanging", breach)
}

func TestAHolderThatTheFirstKnowsNothingOfFinishesItsAnswer(t *testing.T) {
	var breach error
	if _, s := stopHolder(t, func(r *rig, _ *Manager) { r.holder.Shared = false }, "GET /", 0, true); s.Err() != nil {
		breach = fmt.Errorf("another holder is up, and the reader has: %w", s.Err())
	}
	knownbug.Expect(t, "stopped-original-ignores-hand-holder", breach)
}

func TestAReaderWaitsForAFollowerThatStillLooksForOthers(t *testing.T) {
	r, s := stopHolder(t, func(_ *rig, follower *Manager) {
		ready := follower.Loop.Now() + 8*time.Second
		follower.Elsewhere = func(claim.Address, Service) bool { return follower.Loop.Now() < ready }
	}, "GET /", 0, true)
	var breach error
	if r.step(10 * second); s.Err() != nil {
		breach = fmt.Errorf("a follower serves after 8 s, and the reader has: %w", s.Err())
	}
	knownbug.Expect(t, "stop-outruns-a-busy-follower", breach)
}

// The router has passed all of the answer on, but the program may still have its end in a buffer that a reset empties.
func TestARestartSendsNoResetBehindAWholeAnswer(t *testing.T) {
	endAfterCrash := func(restarts bool) error {
		r, answer := newRig(), webAnswer("10:00:00", 1)[:9000]
		all := r.holders(2)
		s := r.dialFirstHolder(Service{}, "GET /")
		r.give(r.accepted[0], answer)
		got := make([]byte, len(answer))
		if n, err := s.Read(got); n != len(answer) {
			t.Fatalf("the router has %d of %d bytes, and %v", n, len(answer), err)
		}
		s.Answered()
		all[0] = nil
		r.breakPaths()
		if r.step(6 * second); restarts {
			all[0] = r.manager(0)
		}
		r.step(30 * second)
		_, err := s.Read(got)
		return err
	}
	if err := endAfterCrash(false); err != nil {
		t.Fatalf("with a holder that stays off, the reader has: %v", err)
	}
	var breach error
	if err := endAfterCrash(true); errors.Is(err, ErrReset) {
		breach = fmt.Errorf("another holder is up, and behind a whole answer the reader has: %w", err)
	}
	knownbug.Expect(t, "restart-resets-a-slowly-read-download", breach)
}
