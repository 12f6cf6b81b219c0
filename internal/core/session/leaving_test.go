package session

import (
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
