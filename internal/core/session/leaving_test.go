package session

import (
	"bytes"
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// Nothing passes for 3 s after a router has begun to stop, and it may go only once the other end has heard.
func TestALeavingRouterStaysUntilTheOtherEndHasHeard(t *testing.T) {
	for name, c := range map[string]struct {
		holderLeaves bool
		underWay     int
	}{"an idle holder": {true, 0}, "a holder in mid-download": {true, 1 << 20}, "a reader": {false, 1 << 20}} {
		r := newRig()
		own := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		r.step(5)
		leaver, other := r.reader, r.accepted[0]
		if c.holderLeaves {
			leaver, own, other = r.server, other, own
		}
		r.blocked = func(*path) bool { return true }
		_, _ = own.Write(make([]byte, c.underWay))
		r.loop.Run()
		leaver.Leave()
		own.Abort()
		if r.step(3 * second); leaver.Left() || other.Err() != nil {
			t.Fatalf("%s left before it was heard, or was heard through the block: %v", name, other.Err())
		}
		r.blocked = nil
		for steps := 0; !leaver.Left(); steps++ {
			if r.step(1); steps > second {
				t.Fatalf("%s does not leave", name)
			}
		}
		if !errors.Is(other.Err(), ErrReset) {
			t.Errorf("%s has left, and the other end has %v", name, other.Err())
		}
	}
}

func TestALeavingHolderFirstDeliversWhatItsProgramHasFinished(t *testing.T) {
	w := newSite()
	v := w.ask(w.dial(), download)
	w.step(6)
	for w.server.Leave(); !w.server.Left(); {
		w.step(1)
	}
	v.expect(t, "a download", 4096, maxSilence)
}

func TestARouterWithNoStreamsLeavesAtOnce(t *testing.T) {
	r := newRig()
	if r.server.Leave(); !r.server.Left() {
		t.Error("it stays")
	}
}

func TestAReaderWithNoRoomHearsThatItsHolderStops(t *testing.T) {
	r := newRig()
	s := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	r.give(r.accepted[0], make([]byte, leastWindow))
	r.reader.buffered += readerStock // what other paused downloads hold
	r.server.Leave()
	r.accepted[0].Abort()
	r.step(5 * second)
	r.blocked = func(*path) bool { return true }
	r.breakPaths()
	if r.step(second); !errors.Is(s.Err(), ErrReset) {
		t.Errorf("the reader has %v", s.Err())
	}
}

// stopInMidAnswer stops the first of a block's two holders, with so many bytes on their way. It returns once that has left.
func stopInMidAnswer(t *testing.T, early string, underWay int, otherIsUp bool) (*rig, *Stream) {
	return stopHolder(t, func(*rig, *Manager) {}, early, underWay, otherIsUp)
}

// stopHolder is stopInMidAnswer, with a chance to change the rig and the other holder first.
func stopHolder(t *testing.T, prepare func(*rig, *Manager), early string, underWay int, otherIsUp bool) (*rig, *Stream) {
	r, answer := newRig(), webAnswer("10:00:00", 1)
	all := r.holders(2)
	r.holder.Shared = true
	prepare(r, all[1])
	s := r.dialFirstHolder(Service{Port: 80}, early)
	_, _ = s.Write([]byte("GET /"[len(early):]))
	r.step(5)
	r.give(r.accepted[0], answer[:200<<10])
	_, _ = r.accepted[0].Write(answer[200<<10:][:underWay])
	if !otherIsUp {
		all[1] = nil
	}
	all[0].Elsewhere = func(claim.Address, Service) bool { return true } // as a router that stops says
	all[0].Leave()
	r.accepted[0].Abort()
	for steps := 0; !all[0].Left(); steps++ {
		if r.step(1); steps > second {
			t.Fatalf("the holder does not leave, with %q early and %d bytes under way: %d streams, %d awaited", early, underWay, all[0].Len(), len(all[0].leaving.awaited))
		}
	}
	if otherIsUp {
		all[0] = nil
	} else {
		r.blocked = func(*path) bool { return true }
		r.breakPaths()
	}
	r.step(2 * second)
	return r, s
}

func TestAnotherHolderFinishesOnlyTheSameAnswerForOneThatStops(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	for _, underWay := range []int{0, 100, 80 << 10} {
		for seed, same := range map[byte]bool{1: true, 2: false} {
			r, s := stopInMidAnswer(t, "GET /", underWay, true)
			client, _ := r.finish(s, webAnswer("10:00:00", seed))
			if !bytes.HasPrefix(answer, client.in) || (len(client.in) == len(answer)) != same || errors.Is(client.err, ErrReset) == same || len(r.accepted) != 2 {
				t.Errorf("%d bytes under way, answer %d: the reader has %d and %v, and %d holders had its request", underWay, seed, len(client.in), client.err, len(r.accepted))
			}
		}
	}
}

func TestAStreamThatCannotMoveEndsWhenItsHolderStops(t *testing.T) {
	for _, underWay := range []int{0, 80 << 10} {
		if r, s := stopInMidAnswer(t, "", underWay, true); !errors.Is(s.Err(), ErrReset) || len(r.accepted) != 1 {
			t.Errorf("a request that is not safe to repeat has %v, and has reached %d holders", s.Err(), len(r.accepted))
		}
		r, s := stopInMidAnswer(t, "GET /", underWay, false)
		if r.step(3 * second); !errors.Is(s.Err(), ErrReset) {
			t.Errorf("5 s after the last holder has stopped, the reader has %v", s.Err())
		}
	}
}

func TestAFeedThatNeverCatchesUpEndsSoonAfterItsHolderStops(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	for each, wantsReset := range map[int]bool{0: true, 10: true, 2 * leastPace: false} {
		r, s := stopInMidAnswer(t, "GET /", 0, true)
		other, sent := r.accepted[1], 200
		_, _ = other.Write(answer[:sent])
		for range 30 {
			n, _ := other.Write(answer[sent:][:each])
			sent += n
			r.step(second)
		}
		if errors.Is(s.Err(), ErrReset) != wantsReset {
			t.Errorf("at %d bytes a second, the reader has %v after 30 s", each, s.Err())
		}
	}
}
